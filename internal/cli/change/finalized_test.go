package change_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// finalizing returns a cluster under rules version 3, and the change that ends its upgrade.
func finalizing() (*bootstrap.Cluster, *change.Proposal) {
	f := must.Get(bootstrap.New(line(3), bootstrap.Options{Seed: 1, Rules: evidence.BaseRules}))
	d := change.NewDraft(f.Plan)
	d.Finalize()
	return f, must.Get(d.Finish(""))
}

func TestHistorySaysThatAChangeFinalizedAnUpgrade(t *testing.T) {
	_, p := finalizing()
	if told := must.Get(lookup.PlanChange(p.Change.Bytes(), p.Next)).Edits; !slices.Equal(told, []string{"finalize the upgrade to rules version 5"}) {
		t.Errorf("history says %q", told)
	}
}

// headed is a cluster that shows another head than its plan's.
type headed struct {
	*cluster
	head plan.Head
}

func (h headed) PlanHead(context.Context, ...client.ReadOption) (*plan.Head, client.AsOf, error) {
	return &h.head, client.AsOf{Version: 1}, nil
}

// An earlier cairnctl reads a finalized plan whole, but for its rules.
func TestADraftThatLacksTheClustersRulesIsRefusedUnsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, final := finalizing()
		c := headed{&cluster{plan: f.Plan, submit: func([]byte) {}}, *final.Next.Head()}
		c.head.Base = f.Plan.Head().Base
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := change.Apply(ctx, c, setRate(f, f.Plan, 1000))
		if err == nil || errors.Is(err, change.ErrUnknown) || !strings.Contains(err.Error(), "an earlier cairnctl") || c.submitted > 0 {
			t.Errorf("%v after %d sendings", err, c.submitted)
		}
	})
}
