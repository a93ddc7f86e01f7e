package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Controllers of different epochs may have no connection: one has moved, or was removed while it was down, or knows none of the
// others' keys. After a recovery the removed ones may be a quorum, and keep their switches. So each controller asks for meetings.

const (
	meetEvery = time.Second
	// canvassEvery lets a controller ask several times before a recovered epoch's first vote.
	canvassEvery = replica.CanvassTime / 6
)

// acquaintances lists the other members, and those that any recovery order has removed or moved.
func (c *controller) acquaintances(known *cert.Lineage) []cert.Member {
	roster := known.Roster()
	all := slices.Clone(roster.Members)
	for later := range known.Rosters() {
		before := known.Until(later.Epoch).BeforeOrder()
		if before == nil || roster.WithKey(c.config.Key.Public().Array()) == nil {
			continue
		}
		for _, m := range before.Roster().Members {
			same := func(other cert.Member) bool {
				return other.Key.Public() == m.Key.Public() && other.PeerAddress == m.PeerAddress
			}
			if !slices.ContainsFunc(later.Members, same) && !slices.ContainsFunc(all, same) {
				all = append(all, m)
			}
		}
	}
	return slices.DeleteFunc(all, func(m cert.Member) bool { return m.Key.Public() == c.config.Key.Public() })
}

// meetOthers meets the acquaintances until ctx ends, afresh in each epoch and round. It tells the replica when each has been tried once.
func (c *controller) meetOthers(ctx context.Context) error {
	for ctx.Err() == nil {
		epoch, end := context.WithCancel(ctx)
		known, round := c.lineage.Load(), c.status.Load().Round
		var untried, meeting sync.WaitGroup
		for _, m := range c.acquaintances(known) {
			untried.Add(1)
			meeting.Go(func() { c.keepMeeting(epoch, m, known, untried.Done) })
		}
		meeting.Go(func() {
			if untried.Wait(); epoch.Err() == nil {
				c.post(replica.Met{Round: round})
			}
		})
		select {
		case <-ctx.Done():
		case <-c.newRound:
		}
		end()
		meeting.Wait()
	}
	return nil
}

// keepMeeting meets one controller, and again whenever that may lack something which no connection will tell it.
func (c *controller) keepMeeting(ctx context.Context, m cert.Member, known *cert.Lineage, tried func()) {
	member := known.Roster().WithKey(c.config.Key.Public().Array()) != nil
	told := c.status.Load().Lost
	heard := c.mesh.Meet(ctx, m, known).Heard
	tried()
	for {
		wait, unbegun := meetEvery, member && known.BeforeOrder() != nil && c.status.Load().Newest == nil
		if unbegun {
			wait = canvassEvery
		}
		if !elapsed.Pause(ctx, wait) {
			return
		}
		apart := member && !slices.ContainsFunc(c.mesh.Links(), func(l mesh.Link) bool { return l.Key == m.Key.Public().Array() && l.Connected })
		if lost := c.status.Load().Lost; !heard || unbegun || apart || lost != told {
			told = lost
			heard = c.mesh.Meet(ctx, m, known).Heard
		}
	}
}

// testified takes another controller's account of its history.
func (c *controller) testified(t *pb.Testimony) {
	if len(t.GetChanges()) > 0 {
		c.post(replica.Testified{Testimony: t})
	}
	for _, shown := range []*pb.Certificate{t.GetFirstLost(), t.GetNewest()} {
		if shown != nil {
			c.witnessed(shown)
		}
	}
}
