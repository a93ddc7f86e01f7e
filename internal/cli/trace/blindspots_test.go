package trace_test

import (
	"fmt"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// bridgeAtTheEnd makes e a real bridge, with its trap and its fence.
var bridgeAtTheEnd = []string{"e 65535 frames", "e 65533 labels", "e 65534 labels,in=hub admit"}

// unnoticed returns an error if an audit with those flows neither finds a fault nor admits to a gap.
func unnoticed(t *testing.T, flows ...string) error {
	all := append([]string{"hub 65533 labels"}, bridgeAtTheEnd...)
	for _, port := range []string{"w", "fw", "e"} {
		all = append(all, "hub 65534 labels,in="+port+" admit")
	}
	if found, coverage := audit(t, append(all, flows...)...); len(found) > 0 || coverage.Unfollowed > 0 {
		return nil
	}
	return fmt.Errorf("the audit is clean with the flows %q", flows)
}

const toTheHosts = "e 1 table=1,dst=10.1.0.0/16 host"

func TestAuditFindsABridgeWithNoFlowForAServicesHosts(t *testing.T) {
	if unnoticed(t, toTheHosts) == nil {
		t.Fatal("the audit of a sound network is not clean")
	}
	known.Bug(t, "trace-delivers-into-empty-table", unnoticed(t))
}

func TestAuditFindsAHostsOwnLabelThatMissesTheFirewall(t *testing.T) {
	if unnoticed(t, toTheHosts) == nil {
		t.Fatal("the audit of a sound network is not clean")
	}
	known.Bug(t, "audit-skips-other-frames", unnoticed(t, toTheHosts, "w 5 label=100,in=host hub", "hub 5 label=100,in=w e", "e 5 label=100,in=hub host"))
}
