package change_test

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestARemovedOperatorStaysRemovedBesideItsOldCard(t *testing.T) {
	base := must.Get(bootstrap.New(line(2), bootstrap.Options{N: 4, Operators: 3})).Plan
	old, successor := base.Roster().Operators[0], keys.FromSeed[keys.Operator]([32]byte{7}).Public()
	d := change.NewDraft(base)
	d.RemoveKey(old.String())
	d.Add(bootstrap.Keys{Operators: append(slices.Clone(base.Roster().Operators), successor)})
	if got := must.Get(d.Finish("")).Next.Roster().Operators; slices.Contains(got, old) || !slices.Contains(got, successor) {
		t.Errorf("the operators are %v", got)
	}
}
