package plan_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestTheRulesOnlyRiseAndOnlyByTheOperators(t *testing.T) {
	found := func(rules evidence.Rules) *plan.Plan {
		return must.Get(bootstrap.New(viewtest.Ring(2, 1), bootstrap.Options{Seed: 1, Rules: rules})).Plan
	}
	old, current, finalize := found(evidence.Rules3), found(0), &pb.PlanEdit{Rules: uint32(evidence.CurrentRules)}
	next := must.Get(old.After(must.Get(old.NewChange(finalize, ""))))
	if stored := must.Get(plan.FromRecords(next.Records())); old.Rules() != evidence.Rules3 || stored.Rules() != evidence.CurrentRules || current.Rules() != evidence.CurrentRules {
		t.Errorf("the plans name rules %d, %d and %d", old.Rules(), stored.Rules(), current.Rules())
	}
	refusal := func(_ *plan.Change, err error) error { return err }
	for want, err := range map[string]error{
		"cannot move to version 5": refusal(next.NewChange(finalize, "")),
		"cannot move to version 3": refusal(next.NewChange(&pb.PlanEdit{Rules: 3}, "")),
		"knows only up to":         refusal(old.NewChange(&pb.PlanEdit{Rules: 256 + finalize.Rules}, "")),
		"may only drain":           refusal(old.NewOnCallChange(finalize, "")),
		"must come by itself":      refusal(old.NewChange(&pb.PlanEdit{Rules: finalize.Rules, Promise: plan.WirePromise(plan.DefaultLatency, 1)}, "")),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	if err := refusal(next.NewChange(&pb.PlanEdit{Rules: finalize.Rules + 1}, "")); !errors.As(err, new(evidence.TooOldError)) {
		t.Errorf("a change to a later release's rules gives %v", err)
	}
}
