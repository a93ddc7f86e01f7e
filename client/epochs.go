package client

import (
	"context"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/query/follow"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// follow takes in the changes of membership that a server offers as leading on from known.
func (c *Client) follow(ctx context.Context, known *cert.Lineage, from *peer, changes []*pb.EpochChange) {
	next, epoch := known, known.Roster().Epoch
	for _, change := range changes {
		var err error
		if next, err = next.FollowFrom(c.seen(), change); err != nil {
			_ = c.caught(from, fmt.Errorf("change of membership: %w", err))
			return
		}
	}
	begun := func(certificate *pb.Certificate) bool { return next.Begun(epoch, certificate) }
	if begun(nil) || follow.Inquire(ctx, []*remote.Server{from.api}, next.Roster().Epoch, follow.Shows(begun)) {
		c.enter(next)
		return
	}
	if !from.mayInquire() {
		return
	}
	if c.unopposed(known, next) || c.mirror == nil && follow.HasBegun(c.ctx, c.identity, c.dial, next) {
		c.enter(next)
	}
}

// mayInquire reports whether the server's offer of a recovery may have the client ask all the others about it.
func (p *peer) mayInquire() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.inquired) < follow.InquireEvery {
		return false
	}
	p.inquired = time.Now()
	return true
}

// unopposed reports whether nobody in reach can show a version that a recovery would lose without its signers' consent. An order that has yet
// to be carried out is then followed, since its version is the newest that there is to read.
func (c *Client) unopposed(known, next *cert.Lineage) bool {
	if seen := c.seen(); !known.GivenUp(seen) && next.Spares(seen) != nil {
		return false
	}
	peers := c.members.Load().peers
	if c.mirror != nil {
		peers = []*peer{c.mirror}
	}
	var servers []*remote.Server
	for _, p := range peers {
		servers = append(servers, p.api)
	}
	opposes := func(r *pb.HeadResponse) bool {
		starting := r.Certificate == nil && len(r.Changes) == 0 // Its disk may hold anything.
		return starting || follow.Shows(next.Overtaken)(r)
	}
	return !follow.Inquire(c.ctx, servers, next.Roster().Epoch-1, opposes) && c.ctx.Err() == nil
}

// enter takes up a lineage that has been verified, if it is newer.
func (c *Client) enter(lineage *cert.Lineage) {
	c.following.Lock()
	defer c.following.Unlock()
	old := c.members.Load()
	if lineage.Roster().Epoch <= old.lineage.Roster().Epoch {
		return
	}
	c.members.Store(c.connect(lineage, old.peers))
	if err := c.saveTrust(lineage); err != nil {
		c.alarm(fmt.Errorf("saving the new list of controllers: %w", err))
	}
}
