package trace_test

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/segment"
)

func TestAPortThatIsOpenToTheSwitchsLinuxIsALeak(t *testing.T) {
	found, _ := star(t, tenant, allMoved...).has("w", segment.Condition{Kind: segment.HostOpen, Port: "in"}).audit()
	if !slices.Contains(found, "leak invalid IP [w]") {
		t.Errorf("audit finds %q", found)
	}
}
