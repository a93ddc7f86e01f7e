package result

import (
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/check/convergence"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Services says how the plan's services fared. docs/forwarding-drills.md defines each figure.
type Services struct {
	Planned     int    `json:"planned"`
	CutToPath   Spread `json:"cut_to_path_ms"`
	Mended      int    `json:"mended"`
	Repaired    int    `json:"repaired"`
	RestartOut  Spread `json:"restart_out_ms"`
	Restarted   int    `json:"restarted"`
	Unprovoked  int    `json:"unprovoked"`
	OutAtEnd    int    `json:"out_at_end"`
	RuleChanges int    `json:"rule_changes"`
}

func (s *Services) headline() string {
	return fmt.Sprintf("services     %d; cut to new path p50 %.1f ms, p99 %.1f ms, over %d cuts; %d breaks with no cut, %d out at the end",
		s.Planned, s.CutToPath.P50, s.CutToPath.P99, s.Mended, s.Unprovoked, s.OutAtEnd)
}

func (r *Result) measureServices(rec *records, w *workload.Workload) {
	if len(w.Network.Services) == 0 {
		return
	}
	var reports []convergence.Report
	for i, sw := range w.Network.Switches {
		id, known := rec.plan.Named(sw.Name)
		if !known {
			continue
		}
		for _, s := range rec.switches[id] {
			e, _ := evidence.Parse(s.entry) // checked on loading
			if boot := s.position.Seq == 0; boot || slices.ContainsFunc(e.Report.Observations(), aboutRule) {
				reports = append(reports, convergence.Report{At: rec.at(s.signed), Switch: i, Boot: boot, Observations: e.Report.Observations()})
			}
		}
	}
	m := convergence.Measure(w.Network, w.Events, reports)
	r.Violations = append(r.Violations, m.Violations...)
	r.Services = &Services{
		Planned: len(w.Network.Services), CutToPath: spread(m.Mended), Mended: len(m.Mended), Repaired: len(m.Repaired),
		RestartOut: spread(m.Restarted), Restarted: len(m.Restarted), Unprovoked: len(m.Unprovoked), OutAtEnd: m.Out, RuleChanges: m.Changes,
	}
}

func aboutRule(o *pb.Observation) bool {
	return max(o.GetFlowSet().GetPriority(), o.GetFlowDelete().GetPriority()) >= rule.IngressPriority
}
