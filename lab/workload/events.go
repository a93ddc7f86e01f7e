package workload

import (
	"net/netip"
	"path/filepath"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// Kind is what happens in an event.
type Kind string

// The kinds of event.
const (
	LinkDown   Kind = "link-down"   // the fibre at Port is cut
	LinkUp     Kind = "link-up"     // the link at Port is whole, and has Cost
	LinkCost   Kind = "link-cost"   // the same as LinkUp, for a link that was not cut
	FlowAdd    Kind = "flow-add"    // the flow (Priority, Prefix) now leaves by Port
	FlowDel    Kind = "flow-del"    // the flow (Priority, Prefix) is removed
	SwitchDown Kind = "switch-down" // the switch dies silently
	SwitchUp   Kind = "switch-up"   // the switch boots with no flows
)

// Kinds lists every kind of event.
var Kinds = []Kind{LinkDown, LinkUp, LinkCost, FlowAdd, FlowDel, SwitchDown, SwitchUp}

// IsLink reports whether events of this kind name a link by one of its ends.
func (k Kind) IsLink() bool { return k == LinkDown || k.hasCost() }

// IsFlow reports whether events of this kind name a flow.
func (k Kind) IsFlow() bool { return k == FlowAdd || k == FlowDel }

func (k Kind) hasCost() bool { return k == LinkUp || k == LinkCost }

// Event is a row of events.csv. Fields that its kind does not use are zero.
type Event struct {
	At       time.Duration
	Kind     Kind
	Switch   string
	Port     string
	Cost     uint32
	Priority uint32
	Prefix   netip.Prefix
}

var eventsSchema = netfile.Schema{
	Required: []string{"at_ms", "event", "switch"},
	Optional: []string{"port", "cost", "priority", "prefix"},
}

// ReadEvents reads the events on n from the folder dir. They must be in order
// of time and name switches and links that exist. An event that changes
// nothing, such as a second cut of one link, is allowed.
func ReadEvents(dir string, n *netfile.Network) ([]Event, error) {
	const at, kind, holder, port, cost, priority, prefix = 0, 1, 2, 3, 4, 5, 6
	state := NewState(n)
	var latest time.Duration
	return readRows(filepath.Join(dir, EventsFile), eventsSchema, func(r *netfile.Row) Event {
		e := Event{At: readMillis(r, at), Kind: netfile.Keyword(r, kind, Kinds), Switch: r.Switch(holder, state.index)}
		if e.At < latest {
			r.Failf("at_ms: %s comes after %s; sort the rows by time", formatMillis(e.At), formatMillis(latest))
		}
		latest = e.At
		if e.Kind.IsLink() || e.Kind == FlowAdd {
			e.Port = r.Label(port)
		}
		if _, wired := state.LinkAt(e.Switch, e.Port); e.Kind.IsLink() && !wired {
			r.Failf("port %q of %s has no link in %s", e.Port, e.Switch, netfile.LinksFile)
		}
		if e.Kind.hasCost() {
			e.Cost = r.Uint(cost, 1, netfile.MaxCost)
		}
		if e.Kind.IsFlow() {
			e.Priority, e.Prefix = r.Uint(priority, 0, netfile.MaxPriority), r.Prefix(prefix)
		}
		return e
	})
}

// WriteEvents stores events in the folder dir.
func WriteEvents(dir string, events []Event) error {
	return netfile.WriteTable(filepath.Join(dir, EventsFile), eventsSchema.Columns(), func(t *netfile.TableWriter) {
		for _, e := range events {
			var cost, priority, prefix string
			if e.Kind.hasCost() {
				cost = netfile.FormatUint(e.Cost)
			}
			if e.Kind.IsFlow() {
				priority, prefix = netfile.FormatUint(e.Priority), e.Prefix.String()
			}
			t.Row(formatMillis(e.At), string(e.Kind), e.Switch, e.Port, cost, priority, prefix)
		}
	})
}
