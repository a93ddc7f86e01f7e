package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// objectionTimeout is how long the controllers have to show that they have gone on without a recovery.
const objectionTimeout = 2 * time.Second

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
	if next.Begun(epoch, nil) || next.Begun(epoch, from.newest(ctx, epoch).GetCertificate()) || c.unopposed(known, next) {
		c.enter(next)
	}
}

// unopposed reports whether nobody in reach can show a version that a recovery would lose without its signers' consent. An order that has yet
// to be carried out is then followed, since its version is the newest that there is to read.
func (c *Client) unopposed(known, next *cert.Lineage) bool {
	if seen := c.seen(); !known.GivenUp(seen) && next.Spares(seen) != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(c.ctx, objectionTimeout)
	defer cancel()
	servers := c.members.Load().peers
	if c.mirror != nil {
		servers = []*peer{c.mirror}
	}
	var asking sync.WaitGroup
	var opposed atomic.Bool
	for _, p := range servers {
		asking.Go(func() {
			reply := p.newest(ctx, next.Roster().Epoch-1)
			proofs := []*pb.Certificate{reply.GetCertificate()}
			if changes := reply.GetChanges(); len(changes) > 0 { // The cluster may have gone on into a rival of the order's epoch.
				proofs = append(proofs, changes[0].GetCertificate())
			}
			if slices.ContainsFunc(proofs, next.Overtaken) {
				opposed.Store(true)
				cancel()
			}
		})
	}
	asking.Wait()
	return !opposed.Load() && c.ctx.Err() == nil
}

// newest returns the server's newest certificate, and the changes since an epoch, unchecked. It is nil if there is no answer.
func (p *peer) newest(ctx context.Context, since uint64) *pb.HeadResponse {
	reply, _ := p.api.Head(ctx, &pb.HeadRequest{Epoch: since, Certificate: true})
	return reply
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
