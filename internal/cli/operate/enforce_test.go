package operate

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Bypassing stands for switches that obey at once, but those of a service named "deaf".
func (c *cluster) Bypassing(_ context.Context, _ *plan.Plan, services []plan.Service) ([]plan.Service, error) {
	return slices.DeleteFunc(services, func(s plan.Service) bool { return s.Name != "deaf" }), nil
}

func TestApplySaysWhetherAPolicyIsInForce(t *testing.T) {
	s := founded(t)
	apply := func(flags string) string {
		out, err := s.run("cairnctl plan apply " + s.signed(flags))
		if err != nil {
			t.Fatal(err)
		}
		return out
	}
	if out := apply("--service web,10.0.0.0/8,e1,w1 --service deaf,11.0.0.0/8,e1,w1"); strings.Contains(out, "force") {
		t.Errorf("services under no policy give:\n%s", out)
	}
	if out := apply("--policy east,west,firewall"); !strings.Contains(out, "NOT YET IN FORCE: 1 of the 2 services that it binds still go round their waypoint (deaf)") {
		t.Errorf("a policy that one service does not obey gives:\n%s", out)
	}
	if out := apply("--service mail,12.0.0.0/8,e1,w1"); !strings.Contains(out, "It is in force: none of the services that it binds (1)") {
		t.Errorf("a new service under the policy gives:\n%s", out)
	}
}
