package forwarding

import (
	"github.com/cairn-sdn/cairn/internal/controller/forwarding/bypass"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// protect has the planner of bypasses decide a round.
func (x *index) protect(tick uint64, out *changes) {
	x.bypasses.Derive(tick, surroundings{x}, out)
	for from, link := range x.bypasses.Changed() {
		if w := x.wires.byEnd[end{from, x.plan.Link(link).From(from).Port}]; w != nil {
			x.doubted = append(x.doubted, w)
		}
	}
}

// lacks returns why a sound wire is not protected, if it is not.
func (x *index) lacks(w *wire) Reason {
	switch {
	case x.bypasses.Protected(w.sw, w.link):
		return None
	case x.bypasses.Spur(w.link):
		return Spur
	}
	return NoBypass
}

// bypassOf returns the state of a wire whose link carries nothing.
func (x *index) bypassOf(w *wire) carriage {
	return [...]carriage{bypass.None: cut, bypass.Mendable: mending, bypass.Delivers: bypassed}[x.bypasses.State(w.sw, w.link)]
}

// surroundings is a bypass.Env.
type surroundings struct{ *index }

func (x surroundings) Deaf(sw ident.Switch) bool { return x.deaf(sw) }

func (x surroundings) Narrow(link uint32) bool {
	l := x.plan.Link(link)
	return rule.Traits(x.switches[l.A].traits).Has(l.APort, rule.OneLabel) || rule.Traits(x.switches[l.B].traits).Has(l.BPort, rule.OneLabel)
}

func (x surroundings) Storm() bool {
	now := x.view.Time()
	return x.weather.storm(now) || x.pathless > manyNew || x.severed > rejoinWork/8 && x.weather.aftermath(now)
}

func (x surroundings) Forwards(from ident.Switch, link uint32) bool {
	if x.view.Costs().At(link) != costs.Unusable {
		return !x.shut(from, link)
	}
	far := x.farEnd(from, link)
	if _, down := x.statedAt(link); down {
		return x.admits(x.farEnd(far.sw, link)) && x.admits(far)
	}
	return !x.shut(from, link) && !x.plan.Switch(from).Revoked && !x.plan.Switch(far.sw).Revoked
}

// Set implements bypass.Out.
func (c *changes) Set(awaited bool, sw ident.Switch, flow, replaces *pb.Flow) {
	c.add(urgencyOf(awaited), sw, step{flow: flow, expect: decision.Fingerprint(replaces)})
}

// Protect implements bypass.Out.
func (c *changes) Protect(awaited bool, sw ident.Switch, p rule.Protection, replaces *pb.Flow, way []uint32) {
	c.add(urgencyOf(awaited), sw, step{flow: p.Flow(), expect: decision.Fingerprint(replaces), port: p.Port, way: way})
}

func urgencyOf(awaited bool) urgency {
	if awaited {
		return repair
	}
	return routine
}

// Remove implements bypass.Out.
func (c *changes) Remove(sw ident.Switch, flow *pb.Flow) {
	flow.Actions = nil // They may be wrong.
	c.add(routine, sw, step{flow: flow, remove: true})
}

// Barrier has a switch acknowledge a block time.
func (c *changes) Barrier(sw ident.Switch, barrier int64) {
	o := c.of(sw)
	if c.barriers++; o.barrier == 0 {
		c.steps++
	}
	o.barrier = max(o.barrier, barrier)
}
