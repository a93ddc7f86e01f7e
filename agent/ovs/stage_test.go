package ovs_test

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAPortThatLeavesItsFlowsBehindIsShutAtBothFiltersThoughTheirTablesAreFull(t *testing.T) {
	t.Parallel()
	b, ctx := newBridge(t), t.Context()
	b.cable(t, "red", "to", "from")
	must.Pass(t, errors.Join(b.AddFlow(ctx, "table=250,in_port=red,tcp,actions=drop"), b.AddFlow(ctx, "table=1,reg13=1,in_port=red,tcp,actions=drop")))
	a := attach(t, ovs.Config{Socket: b.Socket(), Filter: ovs.Filter{ToAppliance: "to", FromAppliance: "from"}})
	must.Pass(t, b.AddFlow(ctx, "priority=1,ip,actions=output:to"))
	b.sends(t, "in_port=red,udp", taken)
	must.Pass(t, b.Configure(ctx, "-- --id=@t create Flow_Table flow_limit=1 overflow_policy=refuse -- set Bridge br0 flow_tables=1=@t,250=@t"))
	must.Pass(t, errors.Join(b.Configure(ctx, "del-port br0 red"), b.Configure(ctx, "add-port br0 red -- set Interface red ofport_request=77")))
	a.await(t, rule.TraitCookie, string(rule.Appliance)+":0", string(rule.ShutAtIngress)+":0", string(rule.ShutAtWaypoint)+":0")
	b.sends(t, "in_port=77,udp", dropped)
	must.Pass(t, b.Exec(ctx, "ovs-ofctl del-flows br0 table=1"))
	a.await(t, rule.TraitCookie, string(rule.Appliance)+":0", string(rule.ShutAtIngress)+":0")
}

func TestAFilterThatTranslatesAddressesGetsNoFragment(t *testing.T) {
	t.Parallel()
	const fragment, tracked = "in_port=LOCAL,udp,nw_frag=later", `Datapath actions: [^\n]*ct\(`
	b := newBridge(t)
	must.Pass(t, b.AddFlow(t.Context(), "table=250,ip,actions=goto_table:251"))
	must.Pass(t, b.AddFlow(t.Context(), "table=250,priority=40000,udp,actions=resubmit(,5)"))
	attach(t, ovs.Config{Socket: b.Socket()})
	for _, c := range []struct{ nested, want string }{{"", tracked}, {",nat(src=192.0.2.1)", dropped}, {"", tracked}} {
		must.Pass(t, b.AddFlow(t.Context(), "table=5,ip,actions=ct(commit%s),goto_table:251", c.nested))
		b.sends(t, fragment, c.want)
		b.sends(t, "in_port=LOCAL,udp", tracked)
	}
}

func TestAFlowThatIsAlteredAndMendedLeavesNothingInTheView(t *testing.T) {
	t.Parallel()
	b := newBridge(t)
	a, placeholder := attach(t, ovs.Config{Socket: b.Socket()}), rule.NotScreened+":1"
	a.await(t, rule.FilterCookie, placeholder, placeholder)
	must.Pass(t, b.Exec(t.Context(), "ovs-ofctl -O OpenFlow14 mod-flows br0 table=0,ip,actions=drop"))
	must.Pass(t, b.AddFlow(t.Context(), "cookie=7,priority=1,actions=drop"))
	a.await(t, 7, ":0")
	a.await(t, rule.FilterCookie, placeholder, placeholder)
}
