package replica

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// A watermark knows only of the votes that were cast under it. If an incarnation voted on a second machine, the first one's
// watermark would still pass the folder that was left there. So the folder names its machine, and on any other the controller
// votes only as a new incarnation, or after a recovery that the old folders cannot miss.
//
// Until then the folder keeps its memory: it can be moved back, and counts as a survivor.

const movedWhy = "its data folder comes from another machine"

// rebooted reports whether the incarnation last voted in another boot. One boot is of one machine, whatever its names.
func (r *Replica) rebooted() bool {
	was := r.restart.host
	return was != nil && (len(was.Boot) == 0 || !bytes.Equal(was.Boot, r.host.GetBoot()))
}

// moved reports whether the incarnation may have left a folder on another machine that can still vote.
func (r *Replica) moved() bool {
	elsewhere := r.rebooted() && !bytes.Equal(r.restart.host.Machine, r.host.GetMachine())
	if r.restart.host.GetRecovery() >= r.roster().LastRecovery {
		return elsewhere
	}
	return (elsewhere || r.renamed()) && !r.fenced()
}

// renamed reports whether a machine with no id has another name. That may be a move or only a new container, so no voucher counts.
func (r *Replica) renamed() bool {
	return r.rebooted() && len(r.host.GetMachine()) == 0 && !bytes.Equal(r.restart.host.Name, r.host.GetName())
}

// fenced reports whether the last recovery leaves the old folders no quorum, or its signers have accepted that it may.
// Only members that have not moved count, as only those answer a probe with their memory.
func (r *Replica) fenced() bool {
	order := r.lineage.Until(r.roster().LastRecovery)
	if order.BeforeOrder() == nil || order.Roster().Terms.LossUntil != 0 {
		return true
	}
	old := order.BeforeOrder().Roster()
	return len(r.peersThat(func(p *peer) bool {
		return old.Member(p.id) != nil && p.stored.Epoch >= order.Roster().Epoch && slices.Contains(r.restart.remembering, p.id)
	})) > old.N()-old.Quorum()
}

// settleHere stores where the incarnation is about to vote.
func (r *Replica) settleHere() {
	if r.host == nil {
		return
	}
	here := &pb.Host{Machine: r.host.Machine, Boot: r.host.Boot, Name: r.host.Name, Watermark: r.host.Watermark, Recovery: r.roster().LastRecovery}
	if !proto.Equal(here, r.restart.host) {
		r.restart.host = here
		r.storeMemory()
	}
}
