package replica

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/derive"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ban is what a peer has earned by an offence.
type ban struct {
	until time.Duration
	// pardon is the peer's at the time. A new one ends the ban.
	pardon uint64
	// forEntries is set if it has sent nothing worse than invalid entries. Its conviction then ends the ban.
	forEntries bool
}

// offence records something that no honest peer does, and stops listening to that peer for two promises.
// So a liar can make a controller do costly work in vain only about once a second. Getting no answers,
// it also turns stale, and its switches use other homes.
func (r *Replica) offence(member ident.Member, err error) {
	r.punish(Offence{Member: member, Err: err})
}

// punish is offence, but a contained one bans only until its sender is convicted. From then on its lane
// is too slow to cost anything, and its votes may be needed.
func (r *Replica) punish(o Offence) {
	if p := r.peer(o.Member); !r.banned(p) || p.ban.forEntries && !o.Contained {
		p.ban = ban{r.awake + 2*r.limits.Promise, r.head.View.Plan().Pardon(p.id), o.Contained}
	}
	r.out.Offences = append(r.out.Offences, o)
}

func (r *Replica) banned(p *peer) bool {
	return r.awake < p.ban.until && p.ban.pardon == r.head.View.Plan().Pardon(p.id) && (!p.ban.forEntries || !r.convicted(p.id))
}

// hear looks into a banned peer's batch, if there is one, so that a lesser offence is no shelter from conviction.
func (r *Replica) hear(p *peer, b *pb.Batch) {
	const length = sampleAllowance / 4
	if ident.Member(b.GetMember()) == p.id && p.sampled >= length && !r.convicted(p.id) && r.charges.named(b) != nil {
		p.sampled -= length
		r.chain.checker.Add(derive.Sample(b, length))
	}
}

// doubt records what may be a lie, once a heartbeat. Its sender may just be late, but nothing tells which.
func (r *Replica) doubt(member ident.Member, err error) {
	if p := r.peer(member); !p.doubted {
		p.doubted = true
		r.out.Offences = append(r.out.Offences, Offence{Member: member, Err: err, Doubtful: true})
	}
}

func (r *Replica) convicted(member ident.Member) bool { return r.head.View.Standing(member).Convicted }
