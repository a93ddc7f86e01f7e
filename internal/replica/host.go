package replica

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A watermark knows only of the votes that were cast under it. If an incarnation voted on a second machine, the first one's
// watermark would still pass the folder that was left there. So the folder names its machine and its own time of birth. On any other
// machine, or on a copy, the controller votes only as a new incarnation, or after a recovery that the old folders cannot miss.
//
// Until then the folder keeps its memory: it can be moved back, and counts as a survivor.

const movedWhy = "its data folder is a copy, or comes from another machine"

// rebooted reports whether the incarnation last voted in another boot. One boot is of one machine, whatever its names.
func (s *restart) rebooted() bool {
	was := s.host
	return was != nil && (len(was.Boot) == 0 || !bytes.Equal(was.Boot, s.here.GetBoot()))
}

// moved reports whether the incarnation may have left a folder on another machine that can still vote.
func (s *restart) moved() bool {
	was := s.host
	copied := was.GetBorn() != 0 && was.Born != s.here.GetBorn()
	elsewhere := s.rebooted() && (copied || !bytes.Equal(was.Machine, s.here.GetMachine()))
	if was.GetRecovery() >= s.roster().LastRecovery || !elsewhere && !s.unplaced() {
		return elsewhere
	}
	order := s.lineage.Until(s.roster().LastRecovery)
	if order.BeforeOrder() == nil || order.Roster().Terms.LossUntil != 0 { // Its signers have accepted that the old folders may have a quorum.
		return false
	}
	return (elsewhere || !s.confirmed(order)) && !s.fenced(order)
}

// unplaced reports whether a machine with no id has rebooted. Its volume may then be a clone on another machine, so no voucher counts.
func (s *restart) unplaced() bool { return s.rebooted() && len(s.here.GetMachine()) == 0 }

// fenced reports whether an order leaves the old folders no quorum. Only members that have not moved count, as only those
// answer a probe with their memory.
func (s *restart) fenced(order *cert.Lineage) bool {
	old := order.BeforeOrder().Roster()
	return s.entrants(order, s.remembering) > old.N()-old.Quorum()
}

// confirmed reports whether as many old members as a reboot takes have answered from the order's epoch, or were removed by it.
// So a recovery is no way round those that are only down.
func (s *restart) confirmed(order *cert.Lineage) bool {
	old := order.BeforeOrder().Roster()
	removed := slices.DeleteFunc(slices.Clone(old.Members), func(m cert.Member) bool { return order.Roster().Member(m.ID) != nil })
	return s.entrants(order, s.answered)+len(removed) >= answersAfterReboot(old)
}

// entrants counts those of some peers that were members before an order, and have entered it.
func (s *restart) entrants(order *cert.Lineage, among []ident.Member) int {
	old := order.BeforeOrder().Roster()
	return len(s.peers.that(func(p *peer) bool {
		return old.Member(p.id) != nil && p.stored.Epoch >= order.Roster().Epoch && slices.Contains(among, p.id)
	}))
}

// settleHere stores where the incarnation is about to vote.
func (s *restart) settleHere() {
	if s.here == nil {
		return
	}
	here := &pb.Host{Machine: s.here.Machine, Boot: s.here.Boot, Born: s.here.Born, Watermark: s.here.Watermark, Recovery: s.roster().LastRecovery}
	if !proto.Equal(here, s.host) {
		s.host = here
		s.disk.storeMemory()
	}
}
