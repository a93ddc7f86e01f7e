package replica

import (
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/replica/derive"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/replica/police"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// sampleLength is the most that is searched of one batch of a shunned peer.
const sampleLength = lanes.BatchLength / 4

var errUseless = errors.New("it sends more than can be read")

// admit is the one place that decides whether a peer's message is used. What the peer cannot pay for is dropped, and is no
// offence: the network can hold back any amount of an honest peer's messages, and deliver them at once.
func (r *Replica) admit(p *peer, m *pb.PeerMessage) bool {
	switch price, reserve := police.Price(m); {
	case r.standing(p) == police.CutOff:
	case r.standing(p) == police.Shunned:
		p.budget.Charge(r.awake, price)
		r.search(p, m.GetLane().GetBatch().GetBatch())
	case p.budget.Affords(r.awake, price+reserve):
		p.budget.Charge(r.awake, price)
		return true
	case reserve == 0:
		r.doubt(p.id, errUseless)
	}
	return false
}

// standing gives a peer a new budget once it is convicted. Its lane is too slow to cost
// anything, and its votes may be needed.
func (r *Replica) standing(p *peer) police.Standing {
	s := p.budget.Standing(r.awake)
	if s != police.Heard && !p.finedConvicted && r.convicted(p.id) {
		p.budget = police.NewBudget(r.roster().F())
		return police.Heard
	}
	return s
}

// banned reports whether a peer is in debt, and so shunned or cut off.
func (r *Replica) banned(p *peer) bool { return r.standing(p) != police.Heard }

func (r *Replica) convicted(member ident.Member) bool { return r.head.View.Standing(member).Convicted }

// search looks into a shunned peer's batch, if there is one, so that a lesser offence is no shelter from conviction.
func (r *Replica) search(p *peer, b *pb.Batch) {
	if ident.Member(b.GetMember()) == p.id && !r.convicted(p.id) && r.charges.named(b) != nil {
		length := min(evidence.Work(len(b.Entries))*2*evidence.ReportWork, sampleLength)
		p.budget.Charge(r.awake, police.Checking(length))
		r.chain.checker.Add(r.arrived(derive.Sample(b, length)))
	}
}

// arrived dates a peer's batch.
func (r *Replica) arrived(p *derive.Parcel) *derive.Parcel {
	p.Epoch = r.roster().Epoch
	return p
}

// account returns a peer's budget, for a charge that may put it in debt. A debt from before a conviction is not added to.
func (r *Replica) account(member ident.Member) *police.Budget {
	p := r.peer(member)
	r.standing(p)
	p.finedConvicted = r.convicted(member)
	return p.budget
}

// offence records something that no honest peer does, and fines that peer.
func (r *Replica) offence(member ident.Member, err error) {
	r.account(member).Punish(r.awake)
	r.out.Offences = append(r.out.Offences, Offence{Member: member, Err: err})
}

// invalidEntry is the offence of a batch with a flaw, whose owner also pays for the check.
func (r *Replica) invalidEntry(owner ident.Member, f derive.Flaw) {
	err := fmt.Errorf("it sent an invalid entry: %w", f.Err)
	if r.convicted(owner) {
		r.out.Offences = append(r.out.Offences, Offence{Member: owner, Err: err})
		return
	}
	r.offence(owner, err)
	r.account(owner).Charge(r.awake, police.Refusing(f.Length))
}

// doubt records what may be a lie. There is no fine: its sender may just be late, and nothing tells which.
func (r *Replica) doubt(member ident.Member, err error) {
	r.out.Offences = append(r.out.Offences, Offence{Member: member, Err: err, Doubtful: true})
}

// reviewBudgets returns the peers that the driver need not read. The controller may need one that has mended its ways, and no pardon can
// commit without it. So if the others that talk are no quorum, each debtor starts afresh, once in the time of the longest debt. And without a quorum
// none owes more than a fine.
func (r *Replica) reviewBudgets() (cutOff []ident.Member) {
	h := r.hearing()
	needed := 1+len(r.peersThat(func(p *peer) bool { return !r.banned(p) && !h.Silent(&p.Contact) })) < r.roster().Quorum()
	for _, id := range r.core.Others() {
		p, limit := r.peer(id), police.MostDebt
		if needed && r.banned(p) && r.awake >= p.nextAmnesty {
			p.budget, p.nextAmnesty = police.NewBudget(r.roster().F()), r.awake+police.MostDebt
		}
		if !r.now.Before(r.status.FreshUntil) {
			limit = police.Fine
		}
		if p.budget.Limit(r.awake, limit); r.standing(p) == police.CutOff {
			cutOff = append(cutOff, id)
		}
	}
	return cutOff
}
