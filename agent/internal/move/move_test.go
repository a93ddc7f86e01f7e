package move_test

import (
	"cmp"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/move"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/setup/movefile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

func TestADryRunChangesNothingAndSaysWhatTheMoveThenDoes(t *testing.T) {
	testbed.Require(t)
	ctx, log := t.Context(), must.Get(os.Create(filepath.Join(t.TempDir(), "log")))
	b := must.Get(testbed.NewBridge(ctx, log))
	defer func() { must.Pass(t, errors.Join(b.Close(), log.Close())) }()
	for _, name := range []string{"east", "red", "own"} {
		must.Pass(t, cmp.Or(testbed.Wire(ctx, b.Space, name, b.Space, name+"-far"), b.Plug(ctx, name)))
	}
	for _, flow := range []string{"cookie=0xca12000200000000,priority=65000,actions=drop", "priority=1,in_port=own,actions=output:east"} {
		must.Pass(t, b.AddFlow(ctx, "%s", flow))
	}
	// The ingress filter has lost its flows, and only the old agent's record tells of it.
	must.Pass(t, b.Configure(ctx, "set Bridge br0 external_ids:cairn-had-ingress-filter=true"))
	prefix := netip.MustParsePrefix("10.0.0.0/8")
	sw := move.Switch{Switch: layout.At(b.Folder(), "br0"), File: movefile.File{
		Links:   []string{"east", "unplugged"},
		Ingress: []movefile.Service{{Name: "in", Prefix: prefix, Port: "red"}, {Name: "bare", Prefix: prefix}},
		Egress:  []movefile.Service{{Name: "out", Prefix: prefix, Port: "red"}, {Name: "gone", Prefix: prefix, Port: "blue"}},
	}}
	flows := func() string { return must.Get(b.Output(ctx, "ovs-ofctl --no-stats --names --rsort dump-flows br0")) }
	state := func() string { return must.Get(b.Output(ctx, "ovs-vsctl list Open_vSwitch -- show")) + flows() }
	before := state()
	m := must.Get(move.Prepare(ctx, sw))
	var stranded []string
	for _, s := range m.Stranded {
		stranded = append(stranded, s.Service.Name+": "+string(s.Needs))
	}
	want := []string{"in: " + string(move.NeedsFilter), "bare: " + string(move.NeedsHandover), "bare: " + string(move.NeedsFilter), "gone: " + string(move.NeedsPort)}
	if !slices.Equal(stranded, want) || m.OldFlows != 1 || len(m.Ports) != 2 || state() != before {
		t.Fatalf("the dry run gives %+v, and leaves\n%s", m, state())
	}
	if !slices.Equal(m.Parted, []string{"red"}) {
		t.Errorf("the operator's flows are said to lose %v", m.Parted)
	}
	for flow, exposed := range map[string]int{
		"in_port=red,actions=drop": 0, "in_port=77,actions=drop": 0, "ip,actions=goto_table:251": 0,
		"in_port=own,actions=drop": 1, "in_port=east,actions=drop": 1, "in_port=local,actions=drop": 1, "tcp,actions=drop": 1, "ip,actions=goto_table:252": 1,
	} {
		must.Pass(t, b.AddFlow(ctx, "table=250,%s", flow))
		if got := must.Get(move.Prepare(ctx, sw)).Exposed; got != exposed {
			t.Errorf("with the filter %s, %d flows are said to guard the operator's traffic", flow, got)
		}
		must.Pass(t, b.Exec(ctx, "ovs-ofctl del-flows br0 table=250"))
	}
	withAppliance := sw
	withAppliance.Appliance = move.Appliance{ToAppliance: "own", FromAppliance: "unplugged"}
	if _, err := move.Prepare(ctx, withAppliance); err == nil {
		t.Error("a waypoint would be moved without its appliance")
	}

	for range 2 {
		must.Pass(t, must.Get(move.Prepare(ctx, sw)).Apply(ctx))
		found := must.Get(sw.Mend(ctx, nil))
		if red, east := found.Ports["red"], found.Ports["east"]; red.Number == 0 || !red.Filtered || !found.HandoverFiltered || east.TwinNumber == 0 {
			t.Errorf("the layout is %+v", found)
		}
		if left := strings.Fields(strings.ReplaceAll(flows(), `"`, "")); !slices.Equal(left, strings.Fields("priority=60008,ip,nw_dst=10.0.0.0/8 actions=drop priority=1,in_port=own actions=output:east-twin")) {
			t.Errorf("the operator's bridge has %q", left)
		}
	}
}

func TestAMoveLeavesNoServicesPacketsToTheOperatorsFlows(t *testing.T) {
	testbed.Require(t)
	ctx, log := t.Context(), must.Get(os.Create(filepath.Join(t.TempDir(), "log")))
	b := must.Get(testbed.NewBridge(ctx, log))
	defer func() { must.Pass(t, errors.Join(b.Close(), log.Close())) }()
	for _, name := range []string{"east", "red"} {
		must.Pass(t, cmp.Or(testbed.Wire(ctx, b.Space, name, b.Space, name+"-far"), b.Plug(ctx, name)))
	}
	must.Pass(t, b.Configure(ctx, "add-port br0 stopped"))
	prefix := netip.MustParsePrefix("10.0.0.0/8")
	sw := move.Switch{Switch: layout.At(b.Folder(), "br0"), File: movefile.File{
		Links:  []string{"east"},
		Egress: []movefile.Service{{Name: "slip", Prefix: prefix, Port: "br0"}},
	}}
	for _, port := range []string{"red", "stopped", "gone", "east"} {
		sw.File.Ingress = append(sw.File.Ingress, movefile.Service{Name: port, Prefix: prefix, Port: port})
		must.Get(sw.Database.Transact(ctx, ovsdb.Mutate("Open_vSwitch", "external_ids", "insert", ovsdb.Pair(`cairn-shuts-br0/10.0.0.0/8 1 "`+port+`"`, ""))))
	}
	must.Pass(t, cmp.Or(b.AddFlow(ctx, "in_port=red,dl_vlan=99,actions=local"), b.AddFlow(ctx, "table=250,in_port=red,dl_vlan=99,actions=drop")))

	m := must.Get(move.Prepare(ctx, sw))
	var stranded []string
	for _, s := range m.Stranded {
		if s.Needs != move.NeedsFilter {
			stranded = append(stranded, s.Service.Name)
		}
	}
	if m.Exposed != 1 || !slices.Equal(stranded, []string{"gone", "east", "slip"}) {
		t.Errorf("%d flows are said to guard the operator's traffic, and %v to be stranded", m.Exposed, stranded)
	}
	must.Pass(t, m.Apply(ctx))
	if bridges := must.Get(sw.Layout(ctx)).Bridges; bridges["stopped"] != layout.Bridge || bridges["gone"] != layout.Bridge {
		t.Errorf("the ports are in %v", bridges)
	}
	if flows := must.Get(b.Output(ctx, "ovs-ofctl --names dump-flows br0 in_port=east-twin")); !strings.Contains(flows, "nw_dst=10.0.0.0/8 actions=drop") {
		t.Errorf("the service that starts at a link has %q", flows)
	}
}

func TestARebootedSwitchIsKnownByTheOldAgentsBFD(t *testing.T) {
	testbed.Require(t)
	ctx, log := t.Context(), must.Get(os.Create(filepath.Join(t.TempDir(), "log")))
	b := must.Get(testbed.NewBridge(ctx, log))
	defer func() { must.Pass(t, errors.Join(b.Close(), log.Close())) }()
	must.Pass(t, cmp.Or(testbed.Wire(ctx, b.Space, "east", b.Space, "far"), b.Plug(ctx, "east"), b.Configure(ctx, "set Interface east bfd:enable=true bfd:cairn=true")))
	sw := move.Switch{Switch: layout.At(b.Folder(), "br0"), File: movefile.File{Links: []string{"east"}}}
	if move.RefuseUnmoved(ctx, sw.Switch, must.Get(sw.Layout(ctx))) == nil {
		t.Error("it passes for a new switch")
	}
	must.Pass(t, must.Get(move.Prepare(ctx, sw)).Apply(ctx))
	if !must.Get(move.Prepare(ctx, sw)).Done {
		t.Error("it does not count as moved")
	}
}
