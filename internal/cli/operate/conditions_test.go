package operate

import (
	"testing"

	"github.com/cairn-sdn/cairn/client"
)

// The change moves a service's only way from the link between w2 and e2 to one through fw.
func TestAPreviewKnowsWhatASwitchCannotCarry(t *testing.T) {
	faulty := func(kind, port string) client.Conditions {
		return client.Conditions{Forwards: true, Faults: []client.Fault{{Kind: kind, Port: port}}}
	}
	for name, c := range map[string]struct {
		fw   client.Conditions
		want string
	}{
		"sound":                         {client.Conditions{Forwards: true}, "services: 1; moved 1, lost 0"},
		"not moved":                     {client.Conditions{}, "services: 1; moved 0, lost 1"},
		"no room":                       {faulty("no_room", "2"), "services: 1; moved 0, lost 1"},
		"shut until the link's planned": {faulty("gate_shut", "2"), "services: 1; moved 1, lost 0"},
		"no filter":                     {faulty("filter_lost", ""), "STOPPED, for want of a path: web"},
	} {
		t.Run(name, func(t *testing.T) {
			s := founded(t)
			s.change("--service web,10.0.0.0/8,e1,w1 --unwire fw,1 --unwire fw,2")
			s.cluster.conditions = map[string]client.Conditions{"fw": c.fw}
			s.cluster.cabled = []*client.Link{{A: "fw", APort: "1", B: "w2", BPort: "2", Up: true, PlanCost: true}, {A: "fw", APort: "2", B: "e2", BPort: "2", Up: true, PlanCost: true}}
			s.says("cairnctl plan draft x --unwire w2,3 --wire fw,1,w2,2,10 --wire fw,2,e2,2,10", c.want)
		})
	}
}

// The first service has a way when the change is signed, and then its last switch turns to only reporting.
func TestApplyReadsTheConditionsForAFirstService(t *testing.T) {
	s := founded(t)
	file := s.signed("--service web,10.0.0.0/8,e1,w1")
	s.cluster.conditions = map[string]client.Conditions{"w1": {}}
	s.refuses("cairnctl plan apply "+file, "would stop web")
}

func TestAPreviewCountsALostServiceAmongSwitchesThatAllOnlyReport(t *testing.T) {
	s := founded(t)
	s.change("--service web,10.0.0.0/8,e1,w1 --unwire fw,1 --unwire fw,2")
	s.cluster.conditions = map[string]client.Conditions{}
	for _, sw := range s.cluster.plan.Network().Switches {
		s.cluster.conditions[sw.Name] = client.Conditions{}
	}
	s.says("cairnctl plan draft x --unwire w2,3 --force", "services: 1; moved 0, lost 1")
}
