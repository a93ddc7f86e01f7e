package mirror

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAHistoryShowsWhenARaiseWaitsForRoom(t *testing.T) {
	unprotected := func(reason string) census.Standing {
		return census.Standing{Info: &pb.ServiceInfo{State: "unprotected", Reason: reason}}
	}
	for reasons, want := range map[[2]string]bool{
		{"no_backup", "not_raised"}: true, {"not_raised", "no_backup"}: true, {"not_raised", "not_raised"}: false, {"on_backup", "no_backup"}: false,
	} {
		if s := (step{was: unprotected(reasons[0]), is: unprotected(reasons[1])}); s.matters() != want {
			t.Errorf("a step from %s to %s matters: %v", reasons[0], reasons[1], !want)
		}
	}
}

func TestAHistoryTellsADisplacementFromANewDefinition(t *testing.T) {
	info := new(pb.ServiceInfo)
	s := step{was: census.Standing{Info: info, Service: plan.Service{ID: 7, Name: "web"}}, is: census.Standing{Info: info, Service: plan.Service{Name: "web"}}}
	if got := s.definition(); got != "it was displaced" {
		t.Errorf("got %q", got)
	}
}

func TestALinkThatIsUpAndOutOfUseIsCalledSo(t *testing.T) {
	got := linkCauses([]*pb.LinkInfo{{A: "a", APort: "1", B: "b", BPort: "2", Up: true, Why: "an end is revoked"}})
	if !slices.Equal(got, []string{"link a:1 to b:2 is now out of use (an end is revoked)"}) {
		t.Errorf("got %q", got)
	}
}
