package result

import (
	"fmt"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/check/delivery"
	"github.com/cairn-sdn/cairn/lab/check/ledger"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Services says how the plan's services fared. lab/docs/forwarding-drills.md defines each figure.
type Services struct {
	Planned    int      `json:"planned"`
	Restored   Spread   `json:"restored_ms"`
	FailedOver int      `json:"bypassed"`
	Rerouted   Spread   `json:"unbypassed_ms"`
	Outages    int      `json:"unbypassed"`
	Relapses   int      `json:"relapses"`
	Slowest    []string `json:"slowest,omitempty"`

	HarmlessAtS      float64 `json:"harmless_at_s"`
	HarmlessServices int     `json:"harmless_services"`

	CutToPath  Spread `json:"cut_to_path_ms"`
	Mended     int    `json:"mended"`
	Repaired   int    `json:"repaired"`
	RestartOut Spread `json:"restart_out_ms"`
	Restarted  int    `json:"restarted"`

	Unprovoked      int      `json:"unprovoked"`
	FirstUnprovoked []string `json:"first_unprovoked,omitempty"`
	Healed          int      `json:"unprovoked_healed"`
	NoRoom          int      `json:"unprovoked_no_room"`
	Overtaken       int      `json:"overtaken"`

	RuleChanges      int     `json:"rule_changes"`
	ChangesPerUpdate float64 `json:"rule_changes_per_update"`

	SettledS    *float64 `json:"settled_s"`
	OutAtEnd    int      `json:"out_at_end"`
	LeftOut     int      `json:"left_out"`
	OffRoute    int      `json:"off_route"`
	Overbooked  int      `json:"overbooked"`
	Protected   int      `json:"protected"`
	Unprotected int      `json:"unprotected"`

	Recovery *Recovery `json:"recovery,omitempty"`
}

// Recovery says how they stood when they had to have recovered from a storm.
type Recovery struct {
	RepairedS   float64 `json:"repaired_s"`
	DueS        float64 `json:"due_s"`
	Out         int     `json:"out"`
	LeftOut     int     `json:"left_out"`
	OffRoute    int     `json:"off_route"`
	Overbooked  int     `json:"overbooked"`
	Unprotected int     `json:"unprotected"`
	Stopped     int     `json:"stopped_later"`
}

func (s *Services) headline() string {
	end := fmt.Sprintf("not settled: %d left out, %d off their routes, %d unprotected", s.LeftOut, s.OffRoute, s.Unprotected)
	if s.Overbooked > 0 {
		end += fmt.Sprintf(", %d links overbooked", s.Overbooked)
	}
	if s.SettledS != nil {
		end = fmt.Sprintf("settled %.1f s after the storm", *s.SettledS)
	}
	return fmt.Sprintf("services     %d; restored p50 %.1f ms, p99 %.1f ms; %d hits failed over, and %d others with p99 %.1f ms\n"+
		"rules        %.2f changes an update, which broke %d working paths; %s",
		s.Planned, s.Restored.P50, s.Restored.P99, s.FailedOver, s.Outages, s.Rerouted.P99, s.ChangesPerUpdate, s.Unprovoked, end)
}

func noServices() *delivery.Record { return nil }

// judgeServices starts the judge, and returns a function that waits for its record.
func (r *Result) judgeServices(rec *records, w *workload.Workload) func() *delivery.Record {
	r.ending = ending{unsaved: ledger.Never, unknown: map[string]bool{}, unheard: map[string]bool{workload.Stolen(w.Faults): true}}
	written := r.measureWrites(rec)
	if len(w.Network.Services)+len(written) == 0 {
		return noServices
	}
	for _, e := range w.Events {
		if e.Kind == workload.SwitchDown || e.Kind == workload.SwitchUp {
			r.ending.unheard[e.Switch] = e.Kind == workload.SwitchDown || e.Switch == workload.Stolen(w.Faults)
		}
	}
	span := w.Span()
	var reports []delivery.Report
	for i, sw := range w.Network.Switches {
		id, known := rec.plan.Named(sw.Name)
		if !known {
			continue
		}
		for _, s := range rec.switches[id] {
			entry := s.entry
			if at := rec.at(s.signed); at > span && s.receipt == 0 && !r.ending.unheard[sw.Name] {
				r.ending.unsaved = min(r.ending.unsaved, at)
			}
			reports = append(reports, delivery.Report{At: rec.at(s.signed), Switch: i, Boot: s.position.Seq == 0, Observations: func() []*pb.Observation {
				e, _ := evidence.Parse(entry) // checked on loading
				return e.Report.Observations()
			}})
		}
	}
	judged := sync.OnceValue(func() *delivery.Record { return new(delivery.Measure(w, reports, written...)) })
	go judged()
	return judged
}

func (r *Result) measureServices(m *delivery.Record, w *workload.Workload) {
	if m == nil {
		return
	}
	if r.Writes != nil {
		r.Writes.ToCarrying = spread(m.Laid)
	}
	r.Violations, r.ending.paths, r.ending.followed = append(r.Violations, m.Violations...), m.Paths, m.Followed
	if len(m.Needless) > 0 {
		r.Violations = append(r.Violations, fmt.Sprintf("changes of rules broke %d working paths where nothing had failed, such as %s", len(m.Needless), m.Needless[0]))
	}
	r.Services = &Services{
		Planned:  len(w.Network.Services),
		Restored: spread(append(make([]time.Duration, m.FailedOver), m.Waits...)), FailedOver: m.FailedOver, Rerouted: spread(m.Waits), Outages: len(m.Waits), Relapses: m.Relapses, Slowest: m.Slowest,
		HarmlessAtS: seconds(m.Harmless.At), HarmlessServices: m.Harmless.Services,
		CutToPath: spread(m.Mended), Mended: len(m.Mended), Repaired: len(m.Repaired), RestartOut: spread(m.Restarted), Restarted: len(m.Restarted),
		Unprovoked: len(m.Unprovoked), FirstUnprovoked: m.Unprovoked[:min(len(m.Unprovoked), 10)], Healed: m.Healed, NoRoom: m.NoRoom, Overtaken: m.Overtaken,
		RuleChanges: m.Changes, ChangesPerUpdate: float64(m.StormChanges) / float64(max(1, r.Updates.Offered)),
		OutAtEnd: m.Out, LeftOut: m.LeftOut, OffRoute: m.OffRoute, Overbooked: m.Overbooked, Protected: m.Protected, Unprotected: m.Unprotected,
	}
	if then := m.Recovery; then != nil {
		r.Services.Recovery = &Recovery{seconds(then.Repaired), seconds(then.Due), then.Out, then.LeftOut, then.OffRoute, then.Overbooked, then.Unprotected, then.Stopped}
	}
	if m.Settled != nil {
		r.Services.SettledS = new(seconds(*m.Settled))
	}
}
