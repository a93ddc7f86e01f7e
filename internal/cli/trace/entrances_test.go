package trace_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// doubts returns errClean if an audit finds no bypass and counts nothing as unfollowed.
func doubts(t *testing.T, flows ...string) error {
	fence := []string{"hub 65533 labels", "hub 65534 labels,in=w admit", "hub 65534 labels,in=fw admit", "e 65533 labels", "e 65534 labels,in=hub admit"}
	findings, coverage := audit(t, append(fence, flows...)...)
	if coverage.Unfollowed > 0 || slices.ContainsFunc(findings, func(f string) bool { return strings.Contains(f, "bypass") }) {
		return nil
	}
	return errClean
}

// The link at hub's port dark is down, so anything may be plugged in there.
func TestAuditDoubtsWhatEntersWhereALinkIsDown(t *testing.T) {
	const onward = "e 5 dst=10.9.0.0/16,in=hub host"
	if err := doubts(t, "hub 5 dst=10.9.0.0/16,in=host e", onward); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, "audit-host-at-dark-link", doubts(t, "hub 5 dst=10.9.0.0/16,in=dark e", onward))
}

// 12800 is the MPLS part of the service's label at hub after the firewall. The rest is in the destination address, which w leaves as the host wrote it.
func TestAuditDoubtsAPushedLabelThatAHostCanComplete(t *testing.T) {
	known.Bug(t, "pushed-label-takes-host-address", doubts(t,
		"w 5 dst=10.9.0.0/16,in=host push=12800 hub", "hub 5 label=12800,in=w fw", "fw 5 label=12800,in=hub host", "e 1 table=1,dst=10.0.0.0/8 host"))
}
