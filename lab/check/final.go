package check

import (
	"github.com/cairn-sdn/cairn/lab/history"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// flowTables holds each switch's flows, with their out ports.
type flowTables map[uint32]map[flowKey]string

func (t flowTables) set(sw uint32, k flowKey, out string) {
	if t[sw] == nil {
		t[sw] = map[flowKey]string{}
	}
	t[sw][k] = out
}

// compareFlows compares tables with the model's, but for excused switches and for flows that CSV
// files cannot hold. It returns how many it compared.
func (c *checker) compareFlows(rule Rule, source string, tables flowTables, excused map[uint32]bool) (n int) {
	for i, s := range c.model.plan.switches {
		sw := uint32(i)
		if excused[sw] {
			continue
		}
		logged, listed := c.model.flows[sw], tables[sw]
		for k, out := range listed {
			if got, ok := logged[k]; !ok || got != out {
				c.violate(rule, "%s sends %v at priority %d out of %s, but the log does not", source, k.prefix, k.priority, c.model.plan.show(port{sw, out}))
			}
		}
		for k := range logged {
			if _, ok := listed[k]; !ok && k.rest == "" {
				c.violate(rule, "%s lacks the log's flow for %v at priority %d on %s", source, k.prefix, k.priority, s.name)
			}
		}
		n += len(listed)
	}
	return n
}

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
	})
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
	w, p := c.workload, c.model.plan
	if w == nil || !c.checkSettled(version) {
		return
	}
	for _, s := range w.Network.Switches {
		if _, enrolled := p.named[s.Name]; !enrolled {
			c.violate(FinalState, "the workload's switch %s is not in the plan", s.Name)
			return
		}
	}
	state, index := workload.NewState(w.Network), w.Network.Index()
	tables, excused := flowTables{}, map[uint32]bool{}
	for _, f := range w.Flows {
		tables.set(p.named[f.Switch], flowKey{priority: f.Priority, prefix: f.Prefix}, f.OutPort)
	}
	for _, e := range w.Events {
		state.Apply(e)
		sw, k := p.named[e.Switch], flowKey{priority: e.Priority, prefix: e.Prefix}
		switch {
		case !state.Alive(index[e.Switch]):
			continue
		case e.Kind == workload.FlowAdd:
			tables.set(sw, k, e.Port)
		case e.Kind == workload.FlowDel:
			delete(tables[sw], k)
		case e.Kind == workload.SwitchUp:
			delete(tables, sw)
		default:
			continue
		}
		excused[sw] = true
	}
	for sw := range excused {
		excused[sw] = !state.Alive(index[p.switches[sw].name])
	}
	c.count("flows as the workload leaves them", c.compareFlows(FinalState, "the workload", tables, excused))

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
