package ovs_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// If a run renews the lease for a gate that it has only inherited, a row of short runs keeps that gate for ever.
func TestAGateThatIsOnlyInheritedGetsNoNewLease(t *testing.T) {
	b := gatedBridge(t)
	flows := b.monitor.Flows()
	lease := flows[slices.IndexFunc(flows, func(f openflow.Flow) bool { return f.Cookie == rule.LeaseCookie && len(f.Actions) > 0 })]
	lease.HardTimeout = 3600 // This tells it from the next run's.
	must.Pass(t, b.control.Apply([]openflow.Change{{Flow: lease}}))

	a := attach(t, ovs.Config{Socket: b.Socket()})
	a.Fence([]string{"east"}) // An agent's first list is the gates that it has found. No neighbour has been heard.
	// A decision is written after the fence and the lease.
	a.Install([]*pb.Flow{rule.Rule{Service: 1, Match: rule.Match{Label: 1 << 40}}.Flow()}, nil)
	var listing string
	must.Pass(t, testbed.Until(t.Context(), func() (err error) {
		listing, err = b.Output(t.Context(), "ovs-ofctl -O OpenFlow14 dump-flows br0")
		if err == nil && !strings.Contains(listing, fmt.Sprint("priority=", rule.LabelPriority)) {
			err = errors.New("the rule is not installed")
		}
		return err
	}))
	var symptom error
	if !strings.Contains(listing, "hard_timeout=3600") {
		symptom = errors.New("the lease was renewed for a port on which nothing has been heard")
	}
	known.Bug(t, "crash-loop-renews-gate", symptom)
}
