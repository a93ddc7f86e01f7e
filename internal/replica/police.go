package replica

import (
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/replica/derive"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/replica/police"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// sampleLength is the most that is searched of one batch of a shunned peer.
const sampleLength = lanes.BatchLength / 4

var errUseless = errors.New("it sends more than can be read")

// standing gives a peer a new budget once it is convicted. Its lane is too slow to cost
// anything, and its votes may be needed.
func (ps *peers) standing(p *peer) police.Standing {
	s := p.budget.Standing(ps.awake)
	if s != police.Heard && !p.finedConvicted && ps.convicted(p.id) {
		p.budget = police.NewBudget(ps.roster().F())
		return police.Heard
	}
	return s
}

// banned reports whether a peer is in debt, and so shunned or cut off.
func (ps *peers) banned(p *peer) bool { return ps.standing(p) != police.Heard }

// account returns a peer's budget, for a charge that may put it in debt. A debt from before a conviction is not added to.
func (ps *peers) account(member ident.Member) *police.Budget {
	p := ps.of(member)
	ps.standing(p)
	p.finedConvicted = ps.convicted(member)
	return p.budget
}

// offence records something that no honest peer does, and fines that peer.
func (ps *peers) offence(member ident.Member, err error) {
	ps.account(member).Punish(ps.awake)
	ps.out.Offences = append(ps.out.Offences, Offence{Member: member, Err: err})
}

// invalidEntry is the offence of a batch with a flaw, whose owner also pays for the check.
func (ps *peers) invalidEntry(owner ident.Member, f derive.Flaw) {
	err := fmt.Errorf("it sent an invalid entry: %w", f.Err)
	if ps.convicted(owner) {
		ps.out.Offences = append(ps.out.Offences, Offence{Member: owner, Err: err})
		return
	}
	ps.offence(owner, err)
	ps.account(owner).Charge(ps.awake, police.Refusing(f.Length))
}

// chargeFor has a peer pay for a certificate of another epoch, which is no offence if it proves nothing.
func (ps *peers) chargeFor(p *peer, c *certified) {
	p.budget.Charge(ps.awake, police.Checking(evidence.Work(len(c.Votes))*2*evidence.ReportWork))
}
