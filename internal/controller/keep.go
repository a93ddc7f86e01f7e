package controller

import (
	"slices"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/keeper"
	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (c *controller) newKeeper() *keeper.Keeper {
	return keeper.New(keeper.Config{
		Self: c.signer.ID, Blocks: c.blocks, Ring: c.ring, Offence: c.tally.record, Log: c.log,
		Free: func() (int64, error) {
			var disk syscall.Statfs_t
			err := syscall.Statfs(c.config.DataDir, &disk)
			return int64(disk.Bavail * uint64(disk.Bsize)), err
		},
		Peers: func() []cert.Member {
			links := c.mesh.Links()
			return slices.DeleteFunc(slices.Clone(c.ring.Lineage().Roster().Members), func(m cert.Member) bool {
				return !slices.ContainsFunc(links, func(l mesh.Link) bool { return l.Name == m.Name && l.Connected && !l.Banned })
			})
		},
		Send: func(to ident.Member, m *pb.KeptMessage) {
			c.mesh.Send(time.Now(), []ident.Member{to}, mesh.Bulk, &pb.PeerMessage{Kind: &pb.PeerMessage_Kept{Kept: m}})
			c.mesh.Flush()
		},
	})
}
