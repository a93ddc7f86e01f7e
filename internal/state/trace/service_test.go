package trace_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/trace"
)

var allMoved = []string{"w moved", "hub moved", "fw moved", "e moved"}

const passAll = "fw 0 waypoint output:in_port"

func TestAPacketIsFollowedThroughItsFilter(t *testing.T) {
	type facts = []foreign.Fact
	type fates = []trace.Fate
	appliance := facts{on("wall", foreign.Appliance)}
	for name, c := range map[string]struct {
		flows []string
		facts facts
		want  fates
	}{
		"all passes":                   {[]string{passAll}, nil, fates{trace.Delivered}},
		"no filter":                    {nil, nil, fates{trace.NoFilter}},
		"the other bridges' flows":     {[]string{"fw 5 any output:in_port", "fw 5 ingress output:in_port"}, nil, fates{trace.NoFilter}},
		"a drop":                       {[]string{passAll, "fw 5 waypoint,dst=10.1.0.0/24"}, nil, fates{trace.Filtered}},
		"a miss":                       {[]string{"fw 5 waypoint,dst=10.9.0.0/16 output:in_port"}, nil, fates{trace.Filtered}},
		"a miss that goes on":          {[]string{"fw 5 waypoint,table=1 output:in_port"}, facts{{Trait: foreign.Continues, Bridge: foreign.WaypointFilter}}, fates{trace.Delivered}},
		"another bridge's that does":   {[]string{"fw 5 waypoint,table=1 output:in_port"}, facts{{Trait: foreign.Continues}}, fates{trace.Filtered}},
		"a rule on ports":              {[]string{passAll, "fw 5 waypoint,tcp=22"}, nil, fates{trace.Filtered, trace.Delivered}},
		"its port by name":             {[]string{"fw 5 waypoint,in=cairn-filter-in clear_in_port cairn-filter-in"}, nil, fates{trace.Delivered}},
		"an output to the in-port":     {[]string{"fw 5 waypoint cairn-filter-in"}, nil, fates{trace.TurnedBack}},
		"another port":                 {[]string{"fw 5 waypoint output:2"}, nil, fates{trace.Unknown}},
		"a new destination address":    {[]string{"fw 5 waypoint set_field:eth_dst=06:00:00:00:00:09 output:in_port"}, nil, fates{trace.Dropped}},
		"a new tag":                    {[]string{"fw 5 waypoint push_vlan:0x8100 output:in_port"}, nil, fates{trace.Unknown}},
		"state":                        {[]string{"fw 5 waypoint ct:table=1:0x00", "fw 5 waypoint,table=1,ct_state=0x00000022/0x00000022 output:in_port"}, nil, fates{trace.Delivered, trace.Filtered}},
		"a loop":                       {[]string{"fw 5 waypoint ct:table=0:0x00"}, nil, fates{trace.Looped}},
		"a filter that is shut":        {[]string{passAll}, facts{{Trait: foreign.Shut, Bridge: foreign.WaypointFilter}}, fates{trace.FilterShut}},
		"the other is":                 {[]string{passAll}, facts{{Trait: foreign.Shut, Bridge: foreign.IngressFilter}}, fates{trace.Delivered}},
		"a mirror":                     {[]string{passAll}, facts{{Trait: foreign.Mirrors, Bridge: foreign.WaypointFilter}}, fates{trace.Unknown, trace.Delivered}},
		"an appliance":                 {nil, appliance, fates{trace.UpToAppliance}},
		"and a filter that drops":      {[]string{"fw 5 waypoint"}, append(appliance, on("wall", foreign.Filtered)), fates{trace.Filtered}},
		"an ingress filter not in use": {[]string{passAll, "w 5 ingress"}, nil, fates{trace.Delivered}},
	} {
		w := star(t, tenant, append(c.flows, allMoved...)...)
		for _, f := range c.facts {
			w.has("fw", f)
		}
		wantOutcomes(t, name, w.snapshot(false), c.want...)
	}
	for flow, want := range map[string]trace.Fate{"w 5 ingress output:in_port": trace.Delivered, "w 5 ingress": trace.Filtered, "w 5 waypoint output:in_port": trace.NoFilter} {
		wantOutcomes(t, flow, star(t, tenant, append(allMoved, passAll, flow)...).has("w", on("in", foreign.Filtered)).snapshot(false), want)
	}
}

func TestAuditFollowsAServiceAcrossTheHandOver(t *testing.T) {
	const handOver, toTheHosts = "w 5 dst=10.1.0.0/16,in=host to-cairn", "e 5 in=to-cairn set_field:eth_dst=06:00:00:00:00:02 host"
	const lost = "web black hole 10.1.0.0 [w hub fw hub e]"
	sound := []string{handOver, toTheHosts, passAll}
	round := append([]string{"hub 1 dst=10.1.0.0/16,in=w-twin e-twin", "e 1 dst=10.1.0.0/16,in=hub-twin host"}, sound...)
	for name, c := range map[string]struct{ flows, want []string }{
		"a sound network":       {flows: sound},
		"all is handed over":    {flows: []string{"w 5 any to-cairn", toTheHosts, passAll}},
		"nothing is":            {[]string{"w 5 dst=10.1.0.0/16", "w 5 dst=10.2.0.0/16 to-cairn", toTheHosts, passAll}, []string{"web black hole 10.1.0.0 [w]"}},
		"no flow for the hosts": {[]string{handOver, passAll}, []string{lost}},
		"a local drop":          {append(sound, "e 9 in=to-cairn,dst=10.1.9.0/24"), []string{"web black hole 10.1.9.0 [w hub fw hub e]"}},
		"handed over again":     {append(sound, "e 9 in=to-cairn output:in_port"), []string{lost}},
		"no filter":             {[]string{handOver, toTheHosts}, []string{"web black hole 10.1.0.0 [w hub fw]"}},
		"a drop is no fault":    {flows: []string{handOver, "fw 5 waypoint"}},
		"a part is passed":      {[]string{handOver, "fw 5 waypoint,dst=10.1.7.0/24 output:in_port"}, []string{"web black hole 10.1.7.0 [w hub fw hub e]"}},
		"part of a service":     {append(round, "w 9 dst=10.1.7.0/24 hub-twin"), []string{"web bypass 10.1.7.0 [w hub e]"}},
		"one TCP port":          {append(round, "w 9 dst=10.1.0.0/16,tcp=22 hub-twin"), []string{"web bypass 10.1.0.0 [w hub e]"}},
		"one host":              {append(round, "w 9 dst=10.1.0.0/16,in=guest hub-twin"), []string{"web bypass 10.1.0.0 [w hub e]"}},
		"Cairn's own address":   {append(round, "w 9 dst=10.1.7.0/24 set_field:eth_dst=07:00:00:00:00:00 hub-twin"), nil},
		"from another switch":   {flows: append(sound, "hub 5 dst=10.1.0.0/16,in=host w-twin", "w 5 dst=10.1.0.0/16,in=hub-twin to-cairn")},
		"and no service's":      {append(sound, "hub 5 dst=10.9.0.0/16,in=host w-twin", "w 5 in=hub-twin to-cairn"), []string{"black hole 10.9.0.0 [hub w]"}},
		"flooded back": {
			[]string{"w 5 dst=10.1.0.0/16 to-cairn", passAll, "e 5 in=to-cairn hub-twin", "hub 5 dst=10.1.0.0/16,in=e-twin w-twin"},
			[]string{"web black hole 10.1.0.0 [hub w hub fw hub e hub w]", "web black hole 10.1.0.0 [w hub fw hub e hub w]"},
		},
		"a loop of both kinds": {
			[]string{"w 5 dst=10.1.0.0/16 to-cairn", passAll, "e 5 in=to-cairn set_field:eth_src=06:00:00:00:00:01 hub-twin", "hub 5 dst=10.1.0.0/16,in=e-twin w-twin"},
			[]string{"web loop 10.1.0.0 [hub w hub fw hub e hub w hub fw]", "web loop 10.1.0.0 [w hub fw hub e hub w hub fw]"},
		},
	} {
		star(t, web, slices.Concat(c.flows, allMoved)...).wantAudit(t, name, c.want)
	}
}

func TestOnlyAWaypointsFilterCountsForAService(t *testing.T) {
	network := netfile.Network{Policies: westEastFirewall, Services: []netfile.Service{web}}
	newWorld(t, network, "w-fw fw-e").lay("w fw e").wantAudit(t, "crossed", []string{"web bypass 10.1.0.0 [w fw e]"})
	network.Services[0].From = "fw"
	flows := []string{"fw moved", "fw 5 dst=10.1.0.0/16,in=host to-cairn"}
	newWorld(t, network, "w-fw fw-e").lay("fw e").flows(flows...).wantAudit(t, "handed over", []string{"web bypass 10.1.0.0 [fw e]"})
}

func TestWhatAConditionSaysIsLost(t *testing.T) {
	for _, c := range []struct {
		sw string
		segment.Condition
		want trace.Fate
	}{
		{"w", segment.Condition{Kind: segment.PortDark, Port: "in"}, trace.NotTaken},
		{"e", segment.Condition{Kind: segment.PortMissing, Port: "out"}, trace.PortDown},
		{"e", segment.Condition{Kind: segment.PortDark, Port: "in"}, trace.Delivered},
		{"e", segment.Condition{Kind: segment.GateShut, Port: "hub"}, trace.LinkShut},
		{"fw", segment.Condition{Kind: segment.FilterLost}, trace.NoFilter},
		{"fw", segment.Condition{Kind: segment.ApplianceCutOff, Port: "wall"}, trace.PortDown},
	} {
		wantOutcomes(t, c, star(t, tenant).has(c.sw, c.Condition).snapshot(false), c.want)
	}
}

func TestAnApplianceIsNeitherBlamedNorTrusted(t *testing.T) {
	got, coverage := star(t, tenant, allMoved...).has("fw", on("wall", foreign.Appliance), on("wall", foreign.Adopted)).audit()
	if got != nil || coverage.Unfollowed != 1 || coverage.PastAppliances != 1 {
		t.Errorf("audit finds %v with %+v", got, coverage)
	}
}

func TestABroadcastIsNoDelivery(t *testing.T) {
	service := tenant
	service.ToMAC = ""
	wantOutcomes(t, "at a port", pair(t, service, "e moved").lay("w e").snapshot(false), trace.Broadcast)
	service.ToPort = ""
	const address = "set_field:eth_dst=06:00:00:00:00:02"
	for actions, want := range map[string]trace.Fate{"host " + address: trace.Broadcast, address + " host": trace.Delivered} {
		wantOutcomes(t, actions, pair(t, service, "e moved", "e 5 any "+actions).lay("w e").snapshot(false), want)
	}
}

func TestAMissingRuleWidensNoOther(t *testing.T) {
	nested := segment.Claim{Circuit: segment.Circuit{Port: "in"}, Payload: segment.Payload{Prefix: netip.MustParsePrefix("10.1.0.0/24")}}
	wantOutcomes(t, "nested", pair(t, tenant, "w moved").lay("w e").has("w", nested).snapshot(false), trace.NoRule)
	wantOutcomes(t, "not laid", pair(t, tenant, "w moved", "w 5 any host").snapshot(false), trace.NoRule)
	w := pair(t, tenant).lay("w e")
	w.reported["e"] = w.reported["e"][:1]
	w.wantAudit(t, "no last rule", []string{"web black hole 10.1.0.0 [w e]"})
}

func TestOnlyWhatIsSharedReachesTheOperatorsBridge(t *testing.T) {
	shares := func(port string, vlan uint16) foreign.Fact {
		return foreign.Fact{Trait: foreign.Shares, Port: port, Number: vlan}
	}
	flows := []string{"w moved", "w 5 in=in-twin e-twin", "e 5 any out-twin"}
	for name, c := range map[string]struct {
		in, out uint16
		twin    foreign.Trait
		want    trace.Fate
	}{
		"both":                {0, 0, foreign.Twinned, trace.Delivered},
		"not the first port":  {7, 0, foreign.Twinned, trace.NoRule},
		"not the last port":   {0, 7, foreign.Twinned, trace.NoTwin},
		"a link with no twin": {0, 0, foreign.Adopted, trace.NoTwin},
	} {
		w := pair(t, web, flows...).has("w", shares("in", c.in)).has("e", shares("out", c.out), on("w", foreign.Adopted), on("w", c.twin))
		wantOutcomes(t, name, w.snapshot(false), c.want)
	}
}

func TestAuditHoldsAPathAgainstItsConstraints(t *testing.T) {
	for most, want := range map[uint64][]string{4: {"web broken constraint 10.1.0.0 [w e]"}, 5: nil} {
		service := web
		service.MaxCost = most
		pair(t, service).lay("w e").wantAudit(t, "a limit on cost", want)
	}
}

func TestAuditFindsALinkThatIsNotShutToARevokedNeighbour(t *testing.T) {
	for want, policies := range map[string][]netfile.Policy{"bypass invalid IP [e]": westEastFirewall, "leak invalid IP [e]": nil} {
		w := newWorld(t, netfile.Network{Policies: policies}, "w-fw fw-e e-x").flows("e moved", "x moved")
		w.wantAudit(t, "trusted", nil)
		w.Revoke(w.S[w.id("x")])
		w.wantAudit(t, "revoked", []string{want})
		w.has("e", segment.Condition{Kind: segment.GateShut, Port: "x"}).wantAudit(t, "shut", nil)
	}
}

// The controllers count such a link as lost, but packets cross it until an end shuts it.
func TestAServiceIsFollowedThroughARevokedWaypoint(t *testing.T) {
	w := star(t, web)
	w.Revoke(w.S[w.id("fw")])
	w.wantAudit(t, "open", []string{"bypass invalid IP [hub]", "web bypass 10.1.0.0 [w hub fw hub e]"})
	w.has("hub", segment.Condition{Kind: segment.GateShut, Port: "fw"}).wantAudit(t, "shut", []string{"web black hole 10.1.0.0 [w hub]"})
}
