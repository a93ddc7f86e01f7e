package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Application puts and removes a few services, and holds each new version to what its outcomes say.
type Application struct {
	// Saved and Refused count its final writes, and Slowest is the longest that one took.
	Saved, Refused int
	Slowest        time.Duration

	world *World
	name  string
	key   keys.Private[keys.Application]
	// pending has the writes whose numbers are still free.
	pending []pendingWrite
	// final is the number of its newest final write, and services what it must then have.
	final    uint64
	services map[string]revised
	recovery uint64
}

type revised struct {
	spec     string
	revision uint64
}

func specText(s *pb.ServiceSpec) string { return s.Prefix + " " + s.From.Switch + " " + s.To.Switch }

type pendingWrite struct {
	*evidence.Entry
	since time.Duration
}

// Grant has the operators, who must not be busy, grant applications these rates.
func (op *Operators) Grant(rates ...uint32) {
	w, edit := op.world, new(pb.PlanEdit)
	for _, rate := range rates {
		a := &Application{world: w, name: fmt.Sprint("a", len(w.Applications)), key: keys.FromSeed[keys.Application](op.seed()), services: map[string]revised{}}
		w.Applications, edit.Grants = append(w.Applications, a), append(edit.Grants, &pb.PlanGrant{Name: a.name, Key: a.key.Public().Bytes(), Rate: rate})
	}
	op.Change(edit)
}

// Write signs so many random operations, and sends them to some homes until their number is taken. A rival
// takes the number of the write before, as another holder of the key might.
func (a *Application) Write(operations int, rival bool, homes func() []*Node) {
	w, write := a.world, &pb.Write{Application: a.name, Generation: 1, Number: a.final + 1}
	if n := len(a.pending); n > 0 {
		if write.Number = a.pending[n-1].Write.Number; !rival {
			write.Number++
		}
	}
	for range operations {
		name := fmt.Sprint(w.Rand.IntN(16))
		op := viewtest.Put(name, fmt.Sprintf("10.%d.0.0/16", w.Rand.IntN(16)), pick(w, w.Switches).name, pick(w, w.Switches).name)
		if w.oneIn(3) {
			op = viewtest.Remove(name)
		}
		if revision := a.services[name].revision; w.oneIn(4) {
			op.IfRevision = &revision
		}
		write.Operations = append(write.Operations, op)
	}
	e, err := evidence.Parse(evidence.SignWrite(w.Cluster.Plan.Cluster(), a.key, write))
	if !w.must(err) {
		return
	}
	a.pending = append(a.pending, pendingWrite{e, w.now})
	var send func()
	send = func() {
		if len(a.pending) > 0 && write.Number > a.final {
			for _, n := range homes() {
				n.Deliver(replica.Submitted{Entry: e})
			}
			w.After(resendEvery, send)
		}
	}
	send()
}

// Done reports whether the numbers of all its writes are taken.
func (a *Application) Done() bool { return len(a.pending) == 0 }

// follow checks a new final version: each number went to a write that was signed for it, in order, and the services are what those left.
func (a *Application) follow(v *view.View) {
	g, services := v.Plan().GrantNamed(a.name), map[string]revised{}
	for s := range v.Services() {
		if g != nil && s.Owner == g.ID {
			services[s.Name] = revised{specText(v.Plan().Spec(s)), s.Revision}
		}
	}
	if recovery := v.Plan().Roster().LastRecovery; recovery != a.recovery {
		a.recovery, a.final, a.services, a.pending = recovery, v.Writer(0).Position, maps.Clone(services), nil
	}
	for g != nil && a.final < v.Writer(g.ID).Position && a.world.err == nil {
		a.final++
		a.take(fact.Read(v.Tree(), func(r *fact.Reader) fact.Outcome { o, _ := r.Outcome(g.ID, a.final); return o }))
	}
	if !maps.Equal(services, a.services) {
		a.world.Fail("version %d gives %s the services %v, and its writes %v", v.Version(), a.name, services, a.services)
	}
}

func (a *Application) take(o fact.Outcome) {
	i := slices.IndexFunc(a.pending, func(p pendingWrite) bool { return p.ID == o.Entry && p.Write.Number == a.final })
	if i < 0 {
		a.world.Fail("write %d of %s is %v, which it did not sign for that number", a.final, a.name, o.Entry)
		return
	}
	write := a.pending[i]
	a.Saved, a.Slowest = a.Saved+1, max(a.Slowest, a.world.now-write.since)
	a.pending = slices.DeleteFunc(a.pending, func(p pendingWrite) bool { return p.Write.Number == a.final })
	if o.Refusal != 0 {
		a.Refused++
		return
	}
	for _, op := range write.Write.Operations {
		name := op.Put.GetName() + op.Remove
		if op.IfRevision != nil && *op.IfRevision != a.services[name].revision {
			a.world.Fail("write %d of %s was applied against its condition", a.final, a.name)
		}
		if op.Put == nil {
			delete(a.services, name)
		} else if spec := specText(op.Put); a.services[name].spec != spec {
			a.services[name] = revised{spec, a.final}
		}
	}
}
