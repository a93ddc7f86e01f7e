package change_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestUnderRules4NoDrainNamesADuctAndAnUndrainObjectsToDoubtfulOnes(t *testing.T) {
	founded := must.Get(bootstrap.New(inDucts("bridge;north", "north", "road"), bootstrap.Options{Seed: 1, Rules: evidence.Rules4})).Plan
	now := time.UnixMicro(founded.Founded())
	if _, err := founded.NewOnCallChange(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Port: "r", Duct: "north"}, Until: 1}}}, ""); err == nil {
		t.Error("a drain names its duct, which a controller of rules 4 would not understand")
	}
	for _, trial := range []struct {
		drained   []string
		undrained string
		objected  bool
	}{
		{[]string{"bridge"}, "bridge", false},
		{[]string{"road", "bridge"}, "road", false},
		{[]string{"bridge"}, "north", true},
		{[]string{"bridge", "north"}, "bridge", true},
		{[]string{"north", "bridge"}, "north", true},
	} {
		p := founded
		for i, duct := range trial.drained {
			p = must.Get(change.DrainDuct(p, now, duct, time.Duration(i+1)*time.Hour, "")).Next
		}
		if err := change.CheckUndrain(must.Get(change.UndrainDuct(p, now, trial.undrained)), now, trial.undrained); change.IsObjection(err) != trial.objected {
			t.Errorf("%+v gives %v", trial, err)
		}
	}
}

func TestAnUndrainThatWouldEndNothingIsRefused(t *testing.T) {
	founded := must.Get(bootstrap.New(inDucts("bridge"), bootstrap.Options{Seed: 1})).Plan
	p := must.Get(change.DrainDuct(founded, time.UnixMicro(founded.Founded()), "bridge", time.Hour, "")).Next
	for duct, taken := range map[string]bool{"bridge": true, "": false} {
		c := must.Get(p.NewOnCallChange(&pb.PlanEdit{Undrain: []*pb.PlanPort{{Port: "r", Duct: duct}}}, ""))
		if err := p.Admit(c.Bytes(), p.Founded()); (err == nil) != taken {
			t.Errorf("for the duct %q: %v", duct, err)
		}
	}
}
