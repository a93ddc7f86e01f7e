package controller

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxSubmitted holds a storm's burst of reports while the loop is busy.
	maxSubmitted = 32 << 10
	// turnSubmitted is how many of them one turn takes, so that votes do not wait behind a burst.
	turnSubmitted = 512
	// maxSleep bounds the wait between turns, which the health check relies on.
	maxSleep = time.Second

	// A loop that is late by pause has been stopped or starved, and its peers' messages are still in
	// the sockets. It reads until none has come for settleQuiet, or for settleLimit at most, before
	// it lets the replica judge anyone late.
	pause       = 50 * time.Millisecond
	settleQuiet = 2 * time.Millisecond
	settleLimit = 15 * time.Millisecond
)

// pacing is what one turn must know of the last.
type pacing struct {
	// The replica is due for a turn at due, and the mesh at mesh, unless that is zero.
	due, mesh time.Time
	// After a pause, settled is when the replica is flushed at the latest, and quiet when it is if no more input comes.
	settled, quiet time.Time
}

// runLoop returns when ctx ends or the controller fails. The writer's slow work goes to background.
// Only the loop reads the peers' datagrams, so their socket at that address is open only while it runs.
func (c *controller) runLoop(ctx context.Context, background *errgroup.Group, network transport.Network, peers net.Addr) error {
	d := duties{turn: c.turn, sync: func() error { return c.writer.flush(background) }, done: c.events.post, width: workers()}
	socket, err := network.PollUDP(peers.String())
	if err != nil {
		return fmt.Errorf("cannot listen for peers: %w", err)
	}
	defer socket.Close()
	c.mesh.UseDatagrams(socket)
	defer c.mesh.UseDatagrams(nil)
	return c.loop.run(ctx, d, socket.Descriptor())
}

// workers returns how many jobs of one priority run at once.
func workers() int {
	const most = 16 // A replica has jobs for no more.
	return min(cores.Count(), most)
}

// turn passes in what is ready, carries out the effects, and returns when the next turn is due.
func (c *controller) turn() (time.Time, error) {
	began, p := time.Now(), &c.pacing
	if c.writer.behind() {
		return began.Add(settleQuiet), nil
	}
	taken := c.gather(began)
	if !p.due.IsZero() && began.Sub(p.due) > pause {
		c.metrics.pauses.Inc()
		p.due, p.settled, p.quiet = time.Time{}, began.Add(settleLimit), began.Add(settleQuiet)
	}
	if began.Before(p.settled) && (taken > 0 || began.Before(p.quiet)) {
		if taken > 0 {
			p.quiet = began.Add(settleQuiet)
		}
		c.pacing.mesh = c.mesh.Flush()
		return c.nextTurn(began, min(p.quiet.Sub(began), p.settled.Sub(began))), nil
	}

	now := time.Now()
	c.effects = c.machine.Flush(now)
	defer func() { c.effects = replica.Effects{} }()
	if err := c.carryOut(now, &c.effects); err != nil {
		return now, err
	}
	c.metrics.turn.Observe(time.Since(began).Seconds())
	sleep := maxSleep
	if !c.effects.Wake.IsZero() {
		sleep = min(max(c.effects.Wake.Sub(now), 0), maxSleep)
	}
	*p = pacing{due: now.Add(sleep), mesh: p.mesh}
	return c.nextTurn(now, sleep), nil
}

func (c *controller) nextTurn(now time.Time, sleep time.Duration) time.Time {
	if c.mesh.Waiting() || len(c.submitted) > 0 {
		return now
	}
	if due := c.pacing.mesh; !due.IsZero() && due.Sub(now) < sleep {
		return due
	}
	return now.Add(sleep)
}

// gather passes in the finished jobs and syncs, and a bounded share of each other source. It
// returns how many events that was.
func (c *controller) gather(now time.Time) int {
	events := c.events.take()
	for _, event := range events {
		c.machine.Step(now, event)
	}
	c.tellOfBulk(now)
	messages := c.mesh.Drain(func(from ident.Member, message *pb.PeerMessage) {
		if message == nil {
			c.machine.Step(now, replica.HungUp{From: from})
			return
		}
		if share := message.GetDecisionSeal(); share != nil {
			c.rules.Receive(from, share)
			return
		}
		if kept := message.GetKept(); kept != nil {
			c.keeper.Receive(from, kept)
			return
		}
		c.machine.Step(now, replica.Received{From: from, Message: message})
	})
	entries := min(len(c.submitted), turnSubmitted)
	for range entries {
		c.machine.Step(now, <-c.submitted)
	}
	return len(events) + messages + entries
}

// tellOfBulk tells the replica of any change in the peers that it can send no bulk.
func (c *controller) tellOfBulk(now time.Time) {
	if down := c.mesh.WithoutBulk(make([]ident.Member, 0, cert.MaxMembers)); !slices.Equal(down, c.bulkDown) {
		c.bulkDown = slices.Clone(down)
		c.machine.Step(now, replica.BulkDown{Peers: c.bulkDown})
	}
}

// offence takes the mesh's word of bad input. What it costs a peer is for the replica to say.
func (c *controller) offence(who string, err error) {
	if abuse, ok := errors.AsType[mesh.Abuse](err); ok {
		c.post(replica.Abused{From: abuse.From, Err: err})
	} else {
		c.tally.record(who, err)
	}
}

// post queues an event, from any goroutine.
func (c *controller) post(e replica.Event) {
	c.events.post(e)
	c.loop.wake()
}

// carryOut does first what others are waiting for.
func (c *controller) carryOut(now time.Time, e *replica.Effects) error {
	known, round := c.lineage.Load(), c.status.Load().Round
	if err := c.follow(e.Status.Lineage); err != nil {
		return err
	}
	for _, commit := range e.Commits { // A checkpoint among these effects must find them queued.
		c.blocks.Add(commit.Kept)
	}
	c.loop.ask(c.writer.add(e), e.Jobs)
	for _, envelope := range e.Send {
		channel := mesh.Normal
		if envelope.Bulk {
			channel = mesh.Bulk
		}
		c.mesh.Send(now, envelope.To, channel, envelope.Message)
	}
	c.pacing.mesh = c.mesh.Flush()
	c.publish(now, e)
	c.ring.Confirm(e.Status.Confirmed)
	for _, r := range e.Refusals {
		c.countRefusal(r)
	}
	for _, o := range e.Offences {
		if o.Doubtful {
			o.Err = fmt.Errorf("%w: %w", errDoubtful, o.Err)
		}
		c.tally.record(c.nameOf(o.Member), o.Err)
	}
	c.mesh.CutOff(e.Status.CutOff)
	c.setStatus(now, e.Status)
	if c.lineage.Load() != known || e.Status.Round != round {
		wake.Signal(c.newRound)
	}
	return nil
}
