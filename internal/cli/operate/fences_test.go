package operate

import (
	"testing"

	"github.com/cairn-sdn/cairn/client"
)

// The change moves a service's only way from the link between w2 and e2 to one through fw.
func TestALinkThatIsPlannedToASwitchThatOnlyReportsCarriesNoService(t *testing.T) {
	for want, reportOnly := range map[string]bool{"services: 1; moved 1, lost 0": false, "services: 1; moved 0, lost 1": true} {
		t.Run(want, func(t *testing.T) {
			s := founded(t)
			s.change("--service web,10.0.0.0/8,e1,w1 --unwire fw,1 --unwire fw,2")
			s.cluster.fences.ReportOnly = map[string]bool{"fw": reportOnly}
			s.cluster.cabled = []*client.Link{{A: "fw", APort: "1", B: "w2", BPort: "2", Up: true, PlanCost: true}, {A: "fw", APort: "2", B: "e2", BPort: "2", Up: true, PlanCost: true}}
			s.says("cairnctl plan draft x --unwire w2,3 --wire fw,1,w2,2,10 --wire fw,2,e2,2,10", want)
		})
	}
}

// The first service has a way when the change is signed, and then its last switch turns to only reporting.
func TestApplyReadsTheFencesForAFirstService(t *testing.T) {
	s := founded(t)
	file := s.signed("--service web,10.0.0.0/8,e1,w1")
	s.cluster.fences.ReportOnly = map[string]bool{"w1": true}
	s.refuses("cairnctl plan apply "+file, "would stop web")
}
