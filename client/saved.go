package client

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/backoff"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/vouch"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// No receipt and no fresh tag is given for a version before a vouch.Tally has called it saved.

// savedPolls spaces the polls that wait for a version to be saved.
var savedPolls = backoff.Doubling{First: 4 * time.Millisecond, Longest: 200 * time.Millisecond}

// tallyOf counts the replies to a poll that began at some time.
func tallyOf(replies []*pb.HeadResponse, began time.Time, f, quorum int) *vouch.Tally {
	t := &vouch.Tally{F: f, Quorum: quorum}
	for _, r := range replies {
		w := new(vouch.Word)
		if t.Words = append(t.Words, w); r.Stale {
			w.Shows(r.Version)
		} else {
			w.Grants(vouch.Lease{Version: r.Version, Until: began.Add(r.FreshFor.AsDuration())})
		}
	}
	return t
}

// IsSaved reports whether a quorum is known to have the version of an answer on disk. That holds for every fresh one. It asks
// the controllers that certified the version, who may since have been replaced.
func (c *Client) IsSaved(ctx context.Context, version uint64) bool {
	now := c.members.Load()
	then := now.lineage
	for anchor, known := then.Anchor(); known && version <= anchor.Height; anchor, known = then.Anchor() {
		then = then.Until(anchor.Epoch - 1)
	}
	m := c.connect(then, now.peers)
	for _, p := range m.peers {
		if !slices.Contains(now.peers, p) {
			defer p.api.Close()
		}
	}
	h, err := c.ownHead(ctx, "", func(*members, int, int) (head, error) {
		h, err := c.poll(0)(m, then.Roster().F(), then.Roster().Quorum())
		h.backed = min(h.backed, version) // They have no say in later ones.
		return h, err
	})
	return err == nil && c.isSaved(ctx, head{members: h.members}, version)
}

// isSaved reports whether a version that was certified under h's members is known to be saved. It polls once at most.
func (c *Client) isSaved(ctx context.Context, h head, version uint64) bool {
	backed := h.backed
	if backed >= version {
		return true
	}
	if h.from != "" {
		now, _ := c.ownHead(ctx, h.from, c.poll(0))
		backed = now.backed
	} else if backed = c.backed.Load(); backed < version {
		now, _ := c.headSince(ctx, time.Now().Add(-savedPolls.First))
		backed = now.backed
	}
	// The versions after a recovery say nothing of those that it gave up.
	return version <= min(backed, c.members.Load().lineage.LastKept(h.lineage.Roster().Epoch))
}

// awaitSaved polls until isSaved holds. It gives false once ctx ends, or a recovery has come between.
func (c *Client) awaitSaved(ctx context.Context, h head, version uint64) bool {
	for pause := savedPolls.First; !c.isSaved(ctx, h, version); pause = savedPolls.Next(pause) {
		if version > c.members.Load().lineage.LastKept(h.lineage.Roster().Epoch) || !elapsed.Pause(ctx, pause) {
			return false
		}
	}
	return true
}

// savedSoon is awaitSaved for a limited time.
func (c *Client) savedSoon(ctx context.Context, h head, version uint64, within time.Duration) bool {
	if version <= h.backed { // Nearly every read ends here, and needs no timer.
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return c.awaitSaved(ctx, h, version)
}
