package paths_test

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The controllers 1 and 2 lie, and are every switch's homes. They hold decisions back, bring them late, twice and to the wrong switch, and sign their own.

// seal signs some changes.
func (t *trial) seal(version uint64, set *decision.Set, signers ...ident.Member) (seal *pb.DecisionSeal) {
	for _, m := range signers {
		if own := decision.Sign(t.Signer(m), t.View.Plan().Roster().Epoch, version, set.Root()); seal == nil {
			seal = own
		} else {
			seal.Signatures = append(seal.Signatures, own.Signatures...)
		}
	}
	return seal
}

// certify gives the letters of the newest round the proof that three honest controllers derived them.
func (t *trial) certify(changes map[ident.Switch]*pb.RuleChange) {
	if len(changes) == 0 {
		return
	}
	set := decision.NewSet(changes)
	seal := t.seal(t.View.Version(), set, 3, 4, 5)
	for _, d := range t.devices {
		if changes[d.id] != nil {
			l := d.inbox[len(d.inbox)-1]
			l.proof, t.seen = set.Prove(d.id, seal), append(t.seen, l)
		}
	}
}

// admits reports whether an agent lets a letter through. Its guard alone keeps the order, and knows whose decision it is.
func (t *trial) admits(d *device, l *letter) bool {
	if d.dead || d.deaf || d.booting {
		return false
	}
	change, _ := d.guard.Admit(&t.checker, t.View.Plan().Roster(), d.id, t.S[d.id].At.Boot, l.proof)
	return change != nil
}

// lie offers a switch any decision of the past, and one of the liars' own by which its services skip their filters.
func (t *trial) lie(d *device) {
	if len(t.seen) == 0 {
		return
	}
	past := pick(t.rng, t.seen[max(0, len(t.seen)-40):]...)
	t.install(d, past)

	var steps []segment.Step
	for _, r := range d.table.Rules {
		expect := r.Entry().Fingerprint()
		r.Filter = nil
		steps = append(steps, segment.Step{Entry: r.Entry(), Expect: expect})
	}
	change, version := segment.Change(t.S[d.id].At.Boot, steps), t.View.Version()+1
	set := decision.NewSet(map[ident.Switch]*pb.RuleChange{d.id: change})
	seal := t.seal(version, set, 1, 2)
	if seal.Signatures = append(seal.Signatures, pick(t.rng, slices.Concat(past.proof.Seal.Signatures, seal.Signatures)...)); t.defect == heedsThreeLiars {
		seal = t.seal(version, set, 1, 2, 3)
	}
	t.tally["forged decisions"]++
	t.install(d, &letter{version: version, change: change, proof: set.Prove(d.id, seal)})
}
