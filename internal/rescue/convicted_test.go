package rescue

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// A mirror shows the version with the conviction, and no evidence holds its block.
func TestAConvictionOutlastsARecoveryThatLosesItsVersion(t *testing.T) {
	s := newSite(t)
	head := s.Commit(s.DoubleVote(7)).Head
	if !head.View.Standing(7).Convicted {
		t.Fatal("c7 is not convicted")
	}
	shown := desk.Receipt{Lineage: s.Lineage, Certificate: head.Certificate, Header: head.Header}
	salvage := must.Get(Gather(recovery, s.Lineage, s.evidence(6, 7), shown))
	_, start, err := salvage.Draft(s.keeping(salvage, 6, 7), true, now)
	must.Pass(t, err)
	known.Wrong(t, "recovery-hides-lost-writes", start.Head.View.Standing(7).Convicted, true, false)
}
