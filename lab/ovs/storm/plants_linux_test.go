package storm

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// plant is a defect that the judge is not told of. The zero value is none.
type plant struct {
	// lines is no defect: it adds two Ethernet lines.
	lines bool
	// plan alters the first terms, flows the operator's, and flaw the network once it carries.
	plan          func(terms)
	flows         func(sw, bridge string, flows []string) []string
	flaw          func(*storm)
	openAppliance bool
	// faults names those that are made, if not all.
	faults string
}

func inFilters(filter string, alter func([]string) []string) func(string, string, []string) []string {
	return func(_, bridge string, flows []string) []string {
		if bridge == filter {
			return alter(flows)
		}
		return flows
	}
}

// behindTheAgent adds flows to Cairn's bridge, which stay since the switch's agent is paused for good.
func (s *storm) behindTheAgent(sw string, flows ...string) {
	s.check(s.Signal(sw, syscall.SIGSTOP))
	for _, flow := range flows {
		_, err := s.Bridges[sw].Flows(s.Context(), "add-flow %s %s", ovs.Bridge, flow)
		s.check(err)
	}
}

func TestPlantedLeaksAreFound(t *testing.T) {
	testbed.Require(t)
	const nsh, bounced, harmless = "dl_type=0x894f", "02:00:00:00:00:01", "restart a database"
	for name, c := range map[string]struct {
		plant
		want symptom
	}{
		"a firewall that is open once its drop is lost": {plant{faults: "lose flows", flows: inFilters(ovs.WaypointBridge, func(flows []string) []string {
			for _, udp := range []string{"udp", "udp6"} {
				for _, port := range []int{barred, barredByAppliance, barredByInspection} {
					flows = append(flows, fmt.Sprintf("priority=1,%s,tp_dst=%d,actions=drop", udp, port))
				}
			}
			flows = append(flows, "priority=2,ip,nw_src=0.0.0.64/0.0.0.192,actions=drop", "priority=2,ipv6,ipv6_src=::40/::c0,actions=drop")
			return append(flows, fleet.PassAll)
		})}, pastFirewall},
		"an ingress filter that passes all": {plant{flows: inFilters(ovs.IngressBridge, func([]string) []string { return []string{fleet.PassAll} })}, pastIngress},
		"a firewall that keeps no state": {plant{flows: inFilters(ovs.WaypointBridge, func(flows []string) []string {
			return append(flows, "table=1,priority=0,actions=in_port")
		})}, uninvited},
		"an appliance that passes all": {plant{openAppliance: true}, pastFirewall},
		"two tenants' exits exchanged": {plant{plan: func(t terms) {
			t.named("blue").to, t.named("green").to = t.named("green").to, t.named("blue").to
		}}, wrongCircuit},
		"a constraint left out": {plant{plan: func(t terms) { t.named("grey").avoids = "" }}, trespassed},
		"a pair that is none":   {plant{plan: func(t terms) { t.named("main").twin, t.named("spare").twin = "", "" }}, shared},
		"a flow between two tenants' ports": {plant{faults: harmless, flaw: func(s *storm) {
			s.behindTheAgent("w", "priority=9,in_port=side,dl_vlan=200,actions=load:0->in_port,output:red")
		}}, wrongCircuit},
		"a link that bounces packets": {plant{faults: harmless, flaw: func(s *storm) {
			s.behindTheAgent("a", "priority=9,in_port=w,"+nsh+",actions=load:0->in_port,output:w", "priority=10,dl_src="+bounced+",actions=drop")
			s.behindTheAgent("w", "priority=9,in_port=a,"+nsh+",actions=set_field:"+bounced+"->eth_src,load:0->in_port,output:a")
		}}, looped},
	} {
		t.Run(strings.ReplaceAll(name, "'", ""), func(t *testing.T) {
			const patience = 100
			s := newStorm(t, 1, c.plant)
			if leaks := s.run(patience); c.faults == "lose flows" && s.tally["rounds"] == 0 {
				t.Errorf("the defect shows with no flow lost: %v", leaks[0])
			} else if !slices.ContainsFunc(leaks, func(f finding) bool { return f.symptom == c.want }) {
				t.Errorf("the trial does not find that %s, but %v", c.want, leaks[:min(len(leaks), 3)])
			}
			t.Logf("found after %d rounds", s.tally["rounds"])
		})
	}
}
