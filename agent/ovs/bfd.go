package ovs

import (
	"context"
	"maps"

	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

const (
	// DefaultBFD is the time between BFD packets unless another is set.
	DefaultBFD = wire.DefaultBFD
	// NoBFD leaves a silent cut to the keep-alives.
	NoBFD = wire.NoBFD
)

func hasOperatorsBFD(r ovsdb.Row) bool { return len(r.BFD) > 0 && r.BFD[wire.BFDOwner] == "" }

// runBFD keeps a session on just the ports whose gates are open, where both ends will have one. So even a
// neighbour whose agent is dead stays on its bypass while the gate is shut.
func (s *session) runBFD(ctx context.Context, db ovsdb.Database, interfaces []ovsdb.Row) error {
	var updates []ovsdb.Operation
	s.mu.Lock()
	for _, r := range interfaces {
		n, want := openflow.FromShort(uint16(r.Ofport)), ovsdb.TextMap{}
		if l := s.links[n]; s.bfd != NoBFD && l.far&frame.RefusesBFD == 0 && s.isOpen(s.ports.numbered[n]) {
			want = wire.BFDSettings(s.bfd)
		}
		if told := s.gates != nil || s.bfd == NoBFD; told && !hasOperatorsBFD(r) && !maps.Equal(r.BFD, want) {
			updates = append(updates, updateInterface(r.Name, "bfd", want))
		}
	}
	s.mu.Unlock()
	if len(updates) == 0 {
		return nil
	}
	_, err := db.Transact(ctx, updates...)
	return err
}
