package check

import (
	"cmp"
	"fmt"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// serviceCookie is the upper half of the cookie of a service's rule.
const serviceCookie = 0xca120000

// flowKey identifies a flow in its switch. The flows of workloads and exports have no rest.
type flowKey struct {
	priority uint32
	prefix   netip.Prefix
	rest     string
}

func keyOf(f *pb.Flow) flowKey {
	match := f.GetMatch()
	k := flowKey{priority: f.GetPriority()}
	err := k.prefix.UnmarshalBinary(match.GetPrefix())
	if err != nil || f.GetTable() != 0 || match.GetInPort() != "" || match.GetLabel() != 0 || match.GetOther() != "" {
		k.rest = fmt.Sprintf("%d %x %q %d %q", f.GetTable(), match.GetPrefix(), match.GetInPort(), match.GetLabel(), match.GetOther())
	}
	return k
}

// flowReport is the body of a report, its block's time, and whether the rules then dated Cairn's own flows.
type flowReport struct {
	body  []byte
	time  int64
	dates bool
	// segments says that the rules knew the entries of source routing.
	segments bool
}

func (r *flowReport) keyOf(f *pb.Flow) flowKey {
	if key, _ := segmentOf(f, r.segments); key != nil {
		return flowKey{rest: "entry " + string(key)}
	}
	return keyOf(f)
}

// heldFlow is a flow, and its date or 0.
type heldFlow struct {
	*pb.Flow
	date    int64
	segment bool
}

// flowsOf plays a switch's reports about flows. No model keeps the tables, since all of them at once
// would not fit in memory.
func (m *model) flowsOf(sw uint32) map[flowKey]heldFlow {
	table := map[flowKey]heldFlow{}
	playFlows(table, m.aboutFlows[sw])
	return table
}

func playFlows(table map[flowKey]heldFlow, reports []flowReport) {
	for _, report := range reports {
		var r pb.Report
		_ = r.UnmarshalVTUnsafe(report.body) // It has been decoded before.
		for _, o := range r.Observations {
			switch o := o.Kind.(type) {
			case *pb.Observation_FlowSet:
				key, _ := segmentOf(o.FlowSet, report.segments)
				held := heldFlow{Flow: o.FlowSet, segment: key != nil}
				if report.dates && o.FlowSet.GetCookie()>>48 == serviceCookie>>16 || key != nil {
					held.date = report.time
				}
				table[report.keyOf(o.FlowSet)] = held
			case *pb.Observation_FlowDelete:
				delete(table, report.keyOf(o.FlowDelete))
			case *pb.Observation_FlowsClear:
				clear(table)
			}
		}
	}
}

// eachSwitch calls visit for each switch of the plan, on all cores.
func (m *model) eachSwitch(visit func(sw uint32)) {
	var next atomic.Uint32
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for sw := next.Add(1) - 1; int(sw) < len(m.plan.switches); sw = next.Add(1) - 1 {
				visit(sw)
			}
		})
	}
	workers.Wait()
}

// flowTable holds the out ports of a switch's flows.
type flowTable map[flowKey]string

// compareFlows compares each switch's table with the model's, but for services' rules and for flows that
// CSV files cannot hold. A switch whose table is nil is excused. It returns how many flows it compared.
func (c *checker) compareFlows(rule Rule, source string, tableOf func(sw uint32) flowTable) int {
	var compared atomic.Int64
	p := c.model.plan
	c.model.eachSwitch(func(sw uint32) {
		listed := tableOf(sw)
		if listed == nil {
			return
		}
		compared.Add(int64(len(listed)))
		for k, f := range c.model.flowsOf(sw) {
			if f.GetCookie()>>32 == serviceCookie || k.rest != "" {
				continue
			}
			if out, ok := listed[k]; !ok {
				c.violate(rule, "%s lacks the log's flow for %v at priority %d on %s", source, k.prefix, k.priority, p.switches[sw].name)
			} else if out == outPort(f.Flow) {
				delete(listed, k)
			}
		}
		for k, out := range listed {
			c.violate(rule, "%s sends %v at priority %d out of %s, but the log does not", source, k.prefix, k.priority, p.show(port{sw, out}))
		}
	})
	return int(compared.Load())
}

func outPort(f *pb.Flow) (out string) {
	for _, action := range f.GetActions() {
		out = cmp.Or(out, action.GetOutput())
	}
	return out
}
