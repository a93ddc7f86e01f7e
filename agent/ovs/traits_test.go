package ovs_test

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestWhatKeepsAPortFromPassingPacketsIsReported(t *testing.T) {
	t.Parallel()
	b := newBridge(t)
	b.cable(t, "host", "to", "from", "spare")
	must.Pass(t, errors.Join(b.AddFlow(t.Context(), "actions=output:host"), b.Exec(t.Context(), "ip link set dev far-spare down")))
	a := attach(t, ovs.Config{Socket: b.Socket(), Filter: ovs.Filter{ToAppliance: "to", FromAppliance: "from"}})
	for _, c := range []struct {
		do, undo string
		traits   []rule.Trait
	}{
		{"ip link set dev far-host down", "ip link set dev far-host up", []rule.Trait{rule.Dark}},
		{"ovs-ofctl mod-port br0 to no-receive", "ovs-ofctl mod-port br0 to receive", []rule.Trait{rule.Deaf}},
		{"ovs-ofctl mod-port br0 to no-forward", "ovs-ofctl mod-port br0 to forward", []rule.Trait{rule.Mute, rule.CutOff}},
		{"ovs-vsctl del-port br0 from", "ovs-vsctl add-port br0 from", []rule.Trait{rule.CutOff}},
		{"ovs-vsctl set Port host protected=true", "ovs-vsctl set Port host protected=false", []rule.Trait{rule.Protected}},
		{"ovs-vsctl set Bridge br0 stp_enable=true", "ovs-vsctl set Bridge br0 stp_enable=false", []rule.Trait{rule.Dark, rule.Dark, rule.Dark, rule.CutOff, rule.CutOff}},
	} {
		always := string(rule.Appliance) + ":0"
		want := []string{always}
		for _, trait := range c.traits {
			want = append(want, string(trait)+":0")
		}
		must.Pass(t, b.Exec(t.Context(), "%s", c.do))
		a.await(t, rule.TraitCookie, want...)
		must.Pass(t, b.Exec(t.Context(), "%s", c.undo))
		a.await(t, rule.TraitCookie, always)
	}
}
