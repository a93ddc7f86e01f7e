package client

import (
	"context"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// follow takes in the changes of membership that a server sends.
func (c *Client) follow(from *peer, changes []*pb.EpochChange) {
	next, err := c.members.Load().lineage.Advance(c.floor.Load(), changes)
	if c.enter(next); cert.Blameless(err) {
		c.alarm(from.failed(fmt.Errorf("change of membership: %w", err)))
	} else if err != nil {
		_ = c.caught(from, fmt.Errorf("change of membership: %w", err))
	}
}

// straighten has a client that crossed from a rival history learn the mirror's rosters, without which it cannot check the past that was kept.
func (c *Client) straighten(ctx context.Context) {
	if way := c.mirror.api.Straighter(ctx, c.members.Load().lineage); way != nil {
		c.enter(way)
	}
}

// enter takes up a lineage that is in effect, if it is newer or straighter.
func (c *Client) enter(lineage *cert.Lineage) {
	c.following.Lock()
	defer c.following.Unlock()
	old := c.members.Load()
	if lineage.Roster().Epoch <= old.lineage.Roster().Epoch && !lineage.Straightens(old.lineage) {
		return
	}
	c.members.Store(c.connect(lineage, old.peers))
	if err := c.saveTrust(lineage); err != nil {
		c.alarm(fmt.Errorf("saving the new list of controllers: %w", err))
	}
}
