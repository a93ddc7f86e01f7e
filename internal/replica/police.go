package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/derive"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/replica/police"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// sampleLength is the most that is searched of one batch of a shunned peer.
const sampleLength = lanes.BatchLength / 4

// pardonGrace covers a new connection, and the second for which a peer keeps what it could not send.
const pardonGrace = 3 * time.Second

var errUseless = errors.New("it sends more than can be read")

// conduct is what the log holds for and against a controller.
type conduct struct {
	pardon    uint64
	convicted bool
}

// admit is the one place that decides whether a peer's message is used. What the peer cannot pay for is dropped, and is no
// offence: the network can hold back any amount of an honest peer's messages, and deliver them at once.
func (r *Replica) admit(p *peer, m *pb.PeerMessage) bool {
	r.renew(p, m.GetPong())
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

// renew gives a peer a full budget when it first answers a ping from after its pardon. All that it had sent before has then
// arrived, and whatever that cost is forgiven too.
func (r *Replica) renew(p *peer, pong *pb.Pong) {
	if pong != nil && p.renewed != p.pardon && r.peers.freshness.AskedSince(pong.Nonce, p.pardonedAt) {
		p.budget, p.renewed = police.NewBudget(r.roster().F()), p.pardon
	}
}

// standing gives a peer a new budget once it is pardoned or convicted. A convicted one's lane is too slow to cost
// anything, and its votes may be needed.
func (r *Replica) standing(p *peer) police.Standing {
	s := p.budget.Standing(r.awake)
	if s != police.Heard && p.finedUnder != r.conduct(p.id) {
		p.budget = police.NewBudget(r.roster().F())
		return police.Heard
	}
	return s
}

func (r *Replica) conduct(id ident.Member) conduct {
	return conduct{r.head.View.Plan().Pardon(id), r.convicted(id)}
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

func (r *Replica) era(member ident.Member) derive.Era {
	return derive.Era{Epoch: r.roster().Epoch, Pardon: r.peer(member).renewed}
}

// arrived dates a peer's batch.
func (r *Replica) arrived(p *derive.Parcel) *derive.Parcel {
	p.Era = r.era(ident.Member(p.Batch.Member))
	return p
}

// account returns a peer's budget, for a charge that may put it in debt. A debt from before a pardon is not added to.
func (r *Replica) account(member ident.Member) *police.Budget {
	p := r.peer(member)
	r.standing(p)
	p.finedUnder = r.conduct(member)
	return p.budget
}

// offence records something that no honest peer does, and fines that peer.
func (r *Replica) offence(member ident.Member, err error) {
	r.account(member).Punish(r.awake)
	r.out.Offences = append(r.out.Offences, Offence{Member: member, Err: err})
}

// invalidEntry is the offence of a batch with a flaw, whose owner also pays for the check. A batch may wait in its lane
// for any time, so a pardon covers all that had arrived when it renewed the budget.
func (r *Replica) invalidEntry(owner ident.Member, f derive.Flaw) {
	err := fmt.Errorf("it sent an invalid entry: %w", f.Err)
	if r.convicted(owner) || f.Era != r.era(owner) {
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

// reviewBudgets returns the peers that the driver need not read. Without a quorum none owes more than a fine, since the controller
// may need one that has mended its ways, and no pardon can commit. Nor does one that has just been pardoned. What it sent before
// is still on its way, and is soonest got rid of by reading it.
func (r *Replica) reviewBudgets() (cutOff []ident.Member) {
	for _, id := range r.core.Others() {
		p, limit := r.peer(id), police.MostDebt
		if pardon := r.conduct(id).pardon; pardon != p.pardon {
			p.pardon, p.pardonedAt = pardon, r.awake
		}
		excused := p.pardon != 0 && r.awake < p.pardonedAt+pardonGrace
		if excused || !r.now.Before(r.status.FreshUntil) {
			limit = police.Fine
		}
		if p.budget.Limit(r.awake, limit); r.standing(p) == police.CutOff && !excused {
			cutOff = append(cutOff, id)
		}
	}
	return cutOff
}
