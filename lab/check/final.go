package check

import (
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// checkSettled checks that the switches had nothing left to certify at a version. Until then the
// log lags the workload, and each difference would only repeat that one cause.
func (c *checker) checkSettled(version uint64) bool {
	unsettled, needed := map[*file]bool{}, uint64(0)
	c.record.each(history.Switches, func(f *file, rec *history.Record) {
		switch stage := rec.GetMilestone().GetStage(); {
		case stage == history.Stage_STAGE_STARTED:
			unsettled[f] = true
		case stage == history.Stage_STAGE_SETTLED:
			delete(unsettled, f)
		case unsettled[f]:
			needed = max(needed, rec.GetReceipt().GetVersion())
		}
	}, history.OfMilestone, history.OfReceipt)
	switch {
	case len(unsettled) > 0:
		c.violate(FinalState, "it is not checked, since %d of the switches' processes had not settled when the drill ended", len(unsettled))
	case needed > version:
		c.violate(FinalState, "it is not checked, since the export is of version %d, and the switches settled only at version %d", version, needed)
	}
	return len(unsettled) == 0 && needed <= version
}

// checkWorkload checks that the model is the network as the workload leaves it. A switch that ends
// dead may have died with changes unreported, so its changed flows are excused, and so is a link
// between two such switches.
func (c *checker) checkWorkload(version uint64) {
	w, p := c.workload(), c.model.plan
	if w == nil {
		return
	}
	for _, s := range p.switches {
		if s.contested != 0 && s.name != workload.Stolen(w.Faults) {
			c.violate(Blame, "the key of %s has been contested, but nobody had stolen it", s.name)
		}
	}
	if !c.checkSettled(version) {
		return
	}
	for _, s := range w.Network.Switches {
		if _, enrolled := p.named[s.Name]; !enrolled {
			c.violate(FinalState, "the workload's switch %s is not in the plan", s.Name)
			return
		}
	}
	state := workload.NewState(w.Network)
	c.count("flows as the workload leaves them", c.compareFlows(FinalState, "the workload", c.playWorkload(state)))

	links := 0
	for i, l := range w.Network.Links {
		if ends := state.Ends(i); l.A == l.B || !state.Alive(ends[0]) && !state.Alive(ends[1]) {
			continue
		}
		var want uint32
		if links++; state.Up(i) {
			want = state.Cost(i)
		}
		a, b := port{p.named[l.A], l.APort}, port{p.named[l.B], l.BPort}
		if got := c.model.upCost(a, b); got != want {
			c.violate(FinalState, "the link at %s ends %s, but by the log it is %s", p.show(a), linkState(want), linkState(got))
		}
	}
	c.count("links as the workload leaves them", links)
}

// playWorkload plays the events on state, and returns what gives the table that they leave a switch with.
func (c *checker) playWorkload(state *workload.State) func(sw uint32) flowTable {
	w, p, index := c.workload(), c.model.plan, c.workload().Network.Index()
	// These hold places in the workload's lists.
	first, changes := make([][]uint32, len(p.switches)), make([][]uint32, len(p.switches))
	for i, f := range w.Flows {
		sw := p.named[f.Switch]
		first[sw] = append(first[sw], uint32(i))
	}
	for i, e := range w.Events {
		if state.Apply(e); (e.Kind.IsFlow() || e.Kind == workload.SwitchUp) && state.Alive(index[e.Switch]) {
			sw := p.named[e.Switch]
			changes[sw] = append(changes[sw], uint32(i))
		}
	}
	return func(sw uint32) flowTable {
		if len(changes[sw]) > 0 && !state.Alive(index[p.switches[sw].name]) {
			return nil
		}
		table := make(flowTable, len(first[sw]))
		for _, i := range first[sw] {
			table[flowKey{priority: w.Flows[i].Priority, prefix: w.Flows[i].Prefix}] = w.Flows[i].OutPort
		}
		for _, i := range changes[sw] {
			e := &w.Events[i]
			if k := (flowKey{priority: e.Priority, prefix: e.Prefix}); e.Kind == workload.FlowAdd {
				table[k] = e.Port
			} else if delete(table, k); e.Kind == workload.SwitchUp {
				clear(table)
			}
		}
		return table
	}
}
