// Package entries is the table of a simulated switch that follows headers. No packet but a ping's probe crosses one.
package entries

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/mem/packed"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Forwards is the flow by which a switch says that it takes services.
func Forwards() *pb.Flow { return segment.Condition{Kind: segment.Forwards}.Entry().Flow() }

// Table holds no pointer for each entry, so the garbage collector does not scan it. Its zero value is empty. It has no lock.
type Table struct {
	// held says of each entry whether it starts a service on a path, and started counts those.
	held    packed.Table[bool]
	started int
}

// Choose is that of an agent.SegmentRouter. A malformed decision has no step for it.
func (t *Table) Choose(change *pb.RuleChange) (set, remove []*pb.Flow) {
	seen := segment.Decided{}
	for _, f := range slices.Concat(change.Set, change.Remove) {
		e, _ := segment.EntryOf(f)
		if i, found := t.held.Find(e.Key); found {
			_, seen[e.Key], _ = t.held.Row(i)
		}
	}
	taken, _ := seen.Apply(change)
	for _, s := range taken {
		if s.Remove {
			remove = append(remove, s.Flow())
		} else {
			set = append(set, s.Flow())
		}
	}
	return set, remove
}

// Install takes what Choose has chosen.
func (t *Table) Install(set, remove []*pb.Flow) {
	for i, f := range slices.Concat(set, remove) {
		e, _ := segment.EntryOf(f)
		if row, found := t.held.Find(e.Key); found {
			if _, _, started := t.held.Row(row); *started {
				t.started--
			}
			t.held.Delete(e.Key)
		}
		if i < len(set) {
			started := starts(e)
			if t.held.Put(e.Key, e.Value, started); started {
				t.started++
			}
		}
	}
}

func starts(e segment.Entry) bool {
	if segment.KindOf(e.Key) != segment.KindIngress {
		return false
	}
	item, _ := e.Item()
	r, ok := item.(segment.Rule)
	return ok && (r.Send == nil || r.Send.Hops[0] != segment.Nowhere)
}

// Started counts the services that the switch takes in and sends on a path.
func (t *Table) Started() int { return t.started }

// Flows lists what the switch reports: that it forwards, and its entries. Its ports have no faults.
func (t *Table) Flows() []*pb.Flow {
	flows := []*pb.Flow{Forwards()}
	for i := range t.held.Len() {
		key, value, _ := t.held.Row(i)
		flows = append(flows, segment.Entry{Key: key, Value: value}.Flow())
	}
	return flows
}
