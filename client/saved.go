package client

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/backoff"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// This file has the one test of "saved". A certificate does not pass it: that may be on one disk alone, from which a stale
// or lying controller shows it. A version is saved once f+1 controllers, and so an honest one, have called it or a later one
// fresh, since an honest one does that only when a quorum has it on disk. Where none is fresh, it is saved once a quorum show it, since each
// shows only what its own disk has. No receipt and no fresh tag is given before.

// savedPolls spaces the polls that wait for a version to be saved.
var savedPolls = backoff.Doubling{First: 4 * time.Millisecond, Longest: 200 * time.Millisecond}

// claimedBy returns the newest version that so many replies have reached, or 0. Stale ones count only if asked for.
func claimedBy(replies []*pb.HeadResponse, many int, staleToo bool) uint64 {
	var versions []uint64
	for _, r := range replies {
		if staleToo || !r.Stale {
			versions = append(versions, r.Version)
		}
	}
	if slices.Sort(versions); len(versions) < many {
		return 0
	}
	return versions[len(versions)-many]
}

// backedBy returns the newest version that some replies show to be saved, if f of them may be lies. A lone server is no quorum.
func backedBy(replies []*pb.HeadResponse, f, quorum int) uint64 {
	return max(claimedBy(replies, f+1, false), claimedBy(replies, quorum, quorum > 1))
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
