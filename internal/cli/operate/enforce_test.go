package operate

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Bypassing stands for switches that obey at once, but those of the services named "deaf" and "mute".
func (c *cluster) Bypassing(_ context.Context, _ *plan.Plan, services, _ []plan.Service) (bypassing, doubtful []plan.Service, _ error) {
	named := func(name string) []plan.Service {
		return slices.DeleteFunc(slices.Clone(services), func(s plan.Service) bool { return s.Name != name })
	}
	return named("deaf"), named("mute"), nil
}

func TestApplySaysWhetherAPolicyIsInForce(t *testing.T) {
	s := founded(t)
	apply := func(flags string) string {
		out, err := s.run("cairnctl plan apply " + s.signed(flags))
		if pending := strings.Contains(out, "NOT YET IN FORCE"); pending != errors.Is(err, ErrNotInForce) || !pending && err != nil {
			t.Fatalf("it said %q, and then %v", out, err)
		}
		return out
	}
	if out := apply("--service web,10.0.0.0/8,e1,w1 --service deaf,11.0.0.0/8,e1,w1 --service mute,13.0.0.0/8,e1,w1"); strings.Contains(out, "force") {
		t.Errorf("services under no policy give:\n%s", out)
	}
	if out := apply("--policy east,west,firewall"); !strings.Contains(out, "NOT YET IN FORCE: 1 of the 3 services that it binds still go round their waypoint (deaf)") ||
		!strings.Contains(out, "NOT YET KNOWN TO BE IN FORCE for 1 of the 3 services that it binds (mute)") || strings.Contains(out, "is in force") {
		t.Errorf("a policy that one service does not obey gives:\n%s", out)
	}
	if out := apply("--service mail,12.0.0.0/8,e1,w1"); !strings.Contains(out, "It is in force: none of the services that it binds (1)") {
		t.Errorf("a new service under the policy gives:\n%s", out)
	}
	if out := apply("--revoke fw"); !strings.Contains(out, "NOT YET IN FORCE: 1 of the 4 services") {
		t.Errorf("revoking the firewall gives:\n%s", out)
	}
}
