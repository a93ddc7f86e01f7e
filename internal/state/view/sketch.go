package view

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Sketch makes the version that would follow if some things happened, which nobody has signed. It is for forecasts.
type Sketch struct {
	ed      *Editor
	version uint64
	time    int64
}

// Sketch starts the next version, at a block time.
func (v *View) Sketch(time int64) Sketch { return Sketch{v.Edit(), v.version + 1, time} }

// Finish returns that version.
func (s Sketch) Finish() *View { return s.ed.Finish(s.version, s.time) }

// Replan puts a later plan in force.
func (s Sketch) Replan(next *plan.Plan) {
	old := s.ed.plan
	s.ed.replan(next)
	s.ed.keepNumbers(old)
	s.ed.followPlan(old, s.time)
}

// Down has a switch say that a port is down.
func (s Sketch) Down(sw ident.Switch, port string) {
	old := s.ed.Port(sw, port)
	if !old.SaysUp() {
		return
	}
	down := fact.Port{End: old.End, Time: s.time}
	down.N++
	down.Follow(&old)
	s.ed.store(portKey(down.End), down.Append(nil))
	s.ed.settle([]statement{{port: down, old: old, stored: true, wire: s.ed.wireAt(&old)}})
}

// Report has a switch report the steps that it has taken.
func (s Sketch) Report(sw ident.Switch, taken []segment.Step) {
	var rules []ingress
	for _, step := range taken {
		var record []byte
		if !step.Remove {
			record = fact.AppendDate(fact.AppendFlow(nil, step.Flow()), s.time)
			rules = appendIngress(rules, []byte(step.Key), []byte(step.Value), s.time)
		}
		s.ed.store(fact.AppendEntryKey(nil, sw, step.Key), record)
	}
	if s.ed.rules >= evidence.Rules5 {
		s.ed.noteIngresses(sw, rules)
	}
}
