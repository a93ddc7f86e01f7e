package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	ms = time.Millisecond
	// Every message takes hop, every sync syncTime, and every job jobTime.
	hop, syncTime, jobTime = 5 * ms, ms, 100 * time.Microsecond
)

// cluster runs replicas in step, on a network with no surprises but those that a test arranges.
type cluster struct {
	tb testing.TB
	*viewtest.Net
	members []*member
	now     time.Duration
	agenda  []appointment
	// intercept, if set, returns what arrives in place of a message, or nil.
	intercept func(from, to ident.Member, m *pb.PeerMessage) *pb.PeerMessage
	// script takes the lines of the transcript, whose times count from zero.
	script *strings.Builder
	zero   time.Duration
}

type appointment struct {
	at time.Duration
	do func()
}

// member is one controller and its disk. Its Replica is nil while it is down.
type member struct {
	*Replica
	id ident.Member
	// stored is what its disk held at first, and log what it has added, of which so many records are durable.
	stored   durable.State
	log      []*pb.Record
	durable  int
	mark     durable.Watermark
	host     *pb.Host
	meets    bool
	wake     time.Duration
	last     Status
	offences []Offence
	refusals []Refusal
	// checkpoint is the last that it has asked for.
	checkpoint *durable.State
	// inLoop is the real time that it has spent in Step and Flush.
	inLoop time.Duration
}

// foundCluster returns n controllers that have not been started, with founding disks.
func foundCluster(tb testing.TB, n, switches int, earlier bool) *cluster {
	c := &cluster{tb: tb, Net: viewtest.Of(tb, must.Get(bootstrap.New(viewtest.Ring(switches, 1), bootstrap.Options{N: n, Seed: 1, Earlier: earlier})))}
	head, lineage := durable.Founding(c.Plan)
	for _, m := range c.Plan.Roster().Members {
		c.members = append(c.members, &member{
			id: m.ID, mark: durable.Watermark{Incarnation: m.FirstIncarnation},
			stored: durable.State{Head: head, Lineage: lineage, Memory: &pb.Memory{Incarnation: m.FirstIncarnation}},
		})
	}
	return c
}

// newCluster starts n controllers, and runs them until their switches have booted.
func newCluster(tb testing.TB, n, switches int) *cluster {
	c := foundCluster(tb, n, switches, false)
	for _, m := range c.members {
		c.start(m.id)
	}
	c.run(300 * ms)
	for i, boot := range c.Boots() {
		c.submit(ident.Member(i%n+1), boot)
	}
	c.run(200 * ms)
	return c
}

func (c *cluster) member(id ident.Member) *member { return c.members[id-1] }

func (c *cluster) clock() time.Time { return time.UnixMicro(c.Plan.Founded()).Add(c.now) }

// start starts a controller from what it had synced.
func (c *cluster) start(id ident.Member) {
	m := c.member(id)
	m.log = m.log[:m.durable]
	m.Replica = New(c.clock(), Config{Signer: c.Signer(id), Workers: 4, Seed: ident.Sum(fmt.Append(nil, id, c.now)), Watermark: m.mark, Host: m.host, Meets: m.meets},
		must.Get(durable.Fold(m.stored, m.log)))
	c.flush(m)
}

func (c *cluster) submit(home ident.Member, entries ...*evidence.Entry) {
	events := make([]Event, len(entries))
	for i, e := range entries {
		events[i] = Submitted{e}
	}
	c.step(c.member(home), events...)
}

func (c *cluster) after(d time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(c.agenda, c.now+d+1, func(a appointment, at time.Duration) int { return cmp.Compare(a.at, at) })
	c.agenda = slices.Insert(c.agenda, i, appointment{c.now + d, do})
}

// later passes a member an event, unless it has been restarted by then.
func (c *cluster) later(m *member, d time.Duration, event func() Event) {
	process := m.Replica
	c.after(d, func() {
		if m.Replica == process {
			c.step(m, event())
		}
	})
}

func (c *cluster) step(m *member, events ...Event) {
	if m.Replica == nil {
		return
	}
	began := time.Now()
	for _, e := range events {
		m.Step(c.clock(), e)
	}
	m.inLoop += time.Since(began)
	c.wakeAfter(m, 0)
}

func (c *cluster) wakeAfter(m *member, d time.Duration) {
	if at := c.now + d; m.wake < 0 || at < m.wake {
		m.wake = at
		c.after(d, func() {
			if m.wake == at && m.Replica != nil {
				c.flush(m)
			}
		})
	}
}

func (c *cluster) flush(m *member) {
	began := time.Now()
	e := m.Flush(c.clock())
	m.inLoop += time.Since(began)
	c.narrate(m, &e)
	m.last, m.offences, m.refusals = e.Status, append(m.offences, e.Offences...), append(m.refusals, e.Refusals...)
	m.checkpoint = cmp.Or(e.Checkpoint, m.checkpoint)
	for _, envelope := range e.Send {
		c.send(m.id, envelope)
	}
	if m.log = append(m.log, e.Store...); e.Sync != 0 {
		length := len(m.log)
		c.later(m, syncTime, func() Event {
			if m.durable = length; e.Watermark != nil {
				m.mark = *e.Watermark
			}
			return Synced{e.Sync}
		})
	}
	for _, job := range e.Jobs {
		c.later(m, jobTime, job.Run)
	}
	m.wake = -1
	c.wakeAfter(m, max(e.Wake.Sub(c.clock()), 0))
}

func (c *cluster) send(from ident.Member, e Envelope) {
	for _, to := range e.To {
		message := e.Message
		if c.intercept != nil {
			message = c.intercept(from, to, message)
		}
		if message != nil && int(to) <= len(c.members) {
			c.after(hop, func() { c.step(c.member(to), Received{from, message}) })
		}
	}
}

func (c *cluster) run(d time.Duration) {
	end := c.now + d
	c.runUntil(d, func() bool { return false })
	c.now = end
}

func (c *cluster) runUntil(limit time.Duration, done func() bool) bool {
	for end := c.now + limit; !done(); {
		if len(c.agenda) == 0 || c.agenda[0].at > end {
			return false
		}
		next := c.agenda[0]
		c.now, c.agenda = next.at, c.agenda[1:]
		next.do()
	}
	return true
}

// await runs until something is so.
func (c *cluster) await(what string, done func() bool) {
	c.tb.Helper()
	const limit = time.Second
	if !c.runUntil(limit, done) {
		c.tb.Fatalf("not within %v: %s", limit, what)
	}
}

// saved reports whether every running controller holds every switch's newest report.
func (c *cluster) saved() bool {
	return !slices.ContainsFunc(c.members, func(m *member) bool {
		return m.Replica != nil && slices.ContainsFunc(c.S, func(s *viewtest.Switch) bool { return m.head.View.Position(s.ID) != s.At })
	})
}
