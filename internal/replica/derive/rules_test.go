package derive

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func underRules3(t *testing.T) *vt.Net {
	return vt.Of(t, must.Get(bootstrap.New(vt.Ring(2, 1), bootstrap.Options{Seed: 1, Rules: evidence.Rules3}))).Boot()
}

// whole makes a block again from its entries, as a controller does that has fetched it.
func whole(n *vt.Net, entries ...[]byte) Content {
	parcels := Split(entries, false)
	check(known{head: n.View}, parcels...)
	return Block(n.View, parcels, 2, n.View.Time())
}

func TestTheBlockThatFinalizesBeginsWithTheMove(t *testing.T) {
	n := underRules3(t)
	report, finalize := n.S[0].Report(), n.Change(&pb.PlanEdit{Rules: uint32(evidence.Rules4)})
	cut := func(entries ...*evidence.Entry) Content {
		p := parcelOf(entries...)
		check(known{head: n.View}, p)
		return Cut(n.View, []*Parcel{p}, 2, n.View.Time())
	}
	if made := cut(report); made.View.Rules() != evidence.Rules3 || len(made.Entries) != 1 {
		t.Errorf("with no change, a block of %d entries leads to rules %d", len(made.Entries), made.View.Rules())
	}
	made := cut(report, finalize)
	if want := [][]byte{evidence.Rules4.Entry().Raw, report.Raw, finalize.Raw}; !slices.EqualFunc(made.Entries, want, slices.Equal) || made.View.Rules() != evidence.Rules4 {
		t.Errorf("a block of %d entries leads to rules %d", len(made.Entries), made.View.Rules())
	}
	if again := whole(n, made.Entries...); again.View.Root() != made.View.Root() || again.Hash != made.Hash {
		t.Error("the block does not give its own root")
	}
}

func TestNoBlockMovesToRulesThatNobodySignedFor(t *testing.T) {
	n := underRules3(t)
	if made := whole(n, evidence.Rules4.Entry().Raw, n.S[0].Report().Raw); made.View.Rules() != evidence.Rules3 {
		t.Errorf("a liar's block leads to rules %d", made.View.Rules())
	}
}
