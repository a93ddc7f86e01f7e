package reporter

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/mem/packed"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// flowWindow is the part of the window that flows may fill. The rest is kept for links.
	flowWindow = evidence.Window * 3 / 4
	// expressWindow is how many more reports Cairn's own flows may take.
	expressWindow = 2
	// maxQueuedDeletes bounds the queue, whose other changes are at most one for each flow in the table.
	maxQueuedDeletes = 1 << 16
	// flowsPerFlush bounds the part of a table that one Flush goes through, so that keep-alives wait for no more.
	flowsPerFlush = 2048
)

// Flow is a well-formed flow, encoded as the view holds it, so that equal flows have equal bytes.
type Flow struct {
	key, value string
	// cairns says that it is one of Cairn's own, and not the operator's.
	cairns bool
}

// NewFlow checks and encodes a flow.
func NewFlow(f *pb.Flow) (Flow, error) {
	if err := evidence.CheckFlow(f); err != nil {
		return Flow{}, err
	}
	return encodeFlow(f), nil
}

func encodeFlow(f *pb.Flow) Flow {
	key := fact.AppendFlowKey(make([]byte, 0, 96), 0, f)
	both := string(fact.AppendFlow(key, f))
	return Flow{both[:len(key)], both[len(key):], fact.Own(f)}
}

// flowTable is the switch's flows, and the changes to them that are not signed yet.
type flowTable struct {
	*shared
	rules  *rulesWatch
	stream *stream
	survey *survey

	// entries is in no order.
	entries packed.Table[flowMarks]
	// The queues are oldest first, and queued finds a flow's change in them. Express has the changes of
	// Cairn's own flows, which repairs wait for, and goes first unless it gives way.
	queue, express []*flowChange
	queued         map[string]*flowChange
	deletes        int
	gaveWay        bool
	// clear says that the next report must empty the certified table first.
	clear bool
	// unconfirmed counts the flow changes in the window.
	unconfirmed int
	depth       depth
	listing     listing
}

// flowEntry is good until the table changes.
type flowEntry struct {
	Flow
	*flowMarks
}

type flowMarks struct {
	// own is as Flow.cairns.
	own bool
	// listed is the last listing that had the flow, and surveyed the last survey that need not
	// report it.
	listed, surveyed uint32
}

// flowChange is a flow to set or delete. One with no flow ends a survey and carries its tags through the queue.
type flowChange struct {
	Flow
	gone bool
	// surveyed has the report say that the flows are a backup's no longer.
	surveyed bool
	tags     []Tag
}

func (t *flowTable) idle() bool { return len(t.queue)+len(t.express) == 0 && !t.clear }

// find returns the entry with a flow's key.
func (t *flowTable) find(f Flow) (e flowEntry, found bool) {
	i, found := t.entries.Find(f.key)
	if found {
		e = t.at(i)
	}
	return e, found
}

func (t *flowTable) at(i int) flowEntry {
	key, value, marks := t.entries.Row(i)
	return flowEntry{Flow{key, value, marks.own}, marks}
}

// walk visits up to flowsPerFlush of the first *left entries, the last first, and reports whether it is done.
// A walk that is spread over many calls misses no entry that was there at its start, whatever is removed meanwhile.
func (t *flowTable) walk(left *int, visit func(flowEntry)) (done bool) {
	*left = min(*left, t.entries.Len())
	for range min(*left, flowsPerFlush) {
		*left--
		visit(t.at(*left))
	}
	return *left == 0
}

// TakesRules reports whether the driver may be given decisions. The controllers decide by the view, so its table must have been listed.
func (m *Machine) TakesRules() bool {
	return m.config.Installs && m.stream.booted && m.flows.listing.complete()
}

// SetFlow takes a flow that was added, or that replaced another.
func (m *Machine) SetFlow(now time.Time, f Flow, tag Tag) {
	m.now = now
	m.flows.listing.overtake(f)
	if m.flows.keep(f) || tag != 0 {
		m.stream.hurry()
		m.flows.enqueue(f, false, tag)
	}
}

// DeleteFlow takes the removal of the flow with f's table, priority and match.
func (m *Machine) DeleteFlow(now time.Time, f Flow, tag Tag) {
	m.now = now
	m.flows.listing.overtake(f)
	m.stream.hurry()
	m.flows.remove(f, tag)
}

// keep puts a flow in the table, and reports whether that is a change.
func (t *flowTable) keep(f Flow) bool {
	if e, found := t.find(f); found && e.value == f.value {
		e.listed = t.listing.number
		return false
	}
	t.rules.hasEntries = t.rules.hasEntries || f.cairns && f.isEntry()
	t.entries.Put(f.key, f.value, flowMarks{f.cairns, t.listing.number, t.survey.number})
	return true
}

func (t *flowTable) remove(f Flow, tag Tag) {
	if e, found := t.find(f); found {
		f.cairns = e.cairns
	}
	if t.entries.Delete(f.key) || tag != 0 {
		t.enqueue(f, true, tag)
	}
}

func (t *flowTable) enqueue(f Flow, gone bool, tag Tag) {
	c := t.queued[f.key]
	if c == nil {
		c = new(flowChange)
		if t.queued[f.key] = c; f.cairns {
			t.express = append(t.express, c)
		} else {
			t.queue = append(t.queue, c)
		}
	}
	t.count(c, -1)
	c.Flow, c.gone, c.tags = f, gone, appendTag(c.tags, tag)
	if t.count(c, +1); t.deletes > maxQueuedDeletes {
		if t.forgetChanges(); t.stream.booted {
			t.survey.readFlows()
		}
	}
	if gone {
		t.keepPlaceholder(f)
	}
}

func (t *flowTable) count(c *flowChange, delta int) {
	if c.gone {
		t.deletes += delta
	}
}

// forgetChanges leaves the queue's work, and its tags, to the next survey.
func (t *flowTable) forgetChanges() {
	for _, c := range slices.Concat(t.express, t.queue) {
		t.survey.tags = append(t.survey.tags, c.tags...)
	}
	t.queue, t.express, t.queued, t.deletes, t.clear = nil, nil, map[string]*flowChange{}, 0, false
	t.survey.inStep = false
}

func (t *flowTable) hasRoom() bool {
	return len(t.stream.window) < flowWindow && t.depth.allows(t.unconfirmed, t.stream.unsaved)
}

func (t *flowTable) draft(d *draft) {
	bulk := t.hasRoom()
	express := len(t.stream.window) < flowWindow+expressWindow && (len(d.observations) == 0 || len(t.express) <= maxRiders)
	if t.idle() || !express {
		return
	}
	if t.clear {
		if !d.add(&pb.Observation{Kind: &pb.Observation_FlowsClear{FlowsClear: &pb.FlowsClear{}}}) {
			return
		}
		t.clear = false
	}
	if t.gaveWay = t.givesWay(); t.gaveWay {
		t.queue = t.draftChanges(d, t.queue)
	}
	if t.express = t.draftChanges(d, t.express); bulk && len(t.express) == 0 {
		t.queue = t.draftChanges(d, t.queue)
	}
	t.unconfirmed += d.flows
	if t.idle() && d.flows > 1 {
		// A map never shrinks, and a whole table has just passed through this one.
		t.queue, t.express, t.queued = nil, nil, map[string]*flowChange{}
	}
}

// givesWay reports whether the operator's changes go first, as a few would otherwise wait for a whole table of Cairn's.
// They never do twice in a row, so repairs keep half of a line. The end of a survey stays behind, since it vouches for Cairn's flows too.
func (t *flowTable) givesWay() bool {
	return !t.gaveWay && len(t.queue) > 0 && len(t.express) >= evidence.MaxObservations && len(t.queue) < evidence.MaxObservations &&
		!slices.ContainsFunc(t.queue, func(c *flowChange) bool { return c.key == "" })
}

// draftChanges returns those that did not fit.
func (t *flowTable) draftChanges(d *draft, queue []*flowChange) []*flowChange {
	window := t.stream.window
	for ; len(queue) > 0; queue = queue[1:] {
		c := queue[0]
		if c.surveyed && !d.add(&pb.Observation{Kind: &pb.Observation_FlowsSurveyed{FlowsSurveyed: &pb.FlowsSurveyed{}}}) {
			break
		}
		if c.key != "" {
			if !d.add(c.observation()) {
				break
			}
			if d.flows++; !c.gone {
				d.flowBytes += c.room()
			}
			t.count(c, -1)
			delete(t.queued, c.key)
		}
		switch queue[0] = nil; {
		case len(d.observations) > 0:
			d.tags = append(d.tags, c.tags...)
		case len(window) > 0:
			last := window[len(window)-1]
			last.tags = append(last.tags, c.tags...)
		default:
			t.survey.certifyFlows(c.tags)
		}
	}
	return queue
}

func (c *flowChange) observation() *pb.Observation {
	f, err := fact.DecodeFlow([]byte(c.key), []byte(c.value))
	if err != nil {
		panic("reporter: a flow that was encoded here does not decode: " + err.Error())
	}
	if c.gone {
		f.Actions, f.Cookie = nil, 0
		return &pb.Observation{Kind: &pb.Observation_FlowDelete{FlowDelete: f}}
	}
	return &pb.Observation{Kind: &pb.Observation_FlowSet{FlowSet: f}}
}

// draftLostTable replaces the view's flows with the few that a switch has after a loss of power, if they all fit.
// That spares it a deletion for each of the old ones. The links wait for this report, so only a handful of flows may make it bulk.
func (t *flowTable) draftLostTable(d *draft) {
	n, table := t.entries.Len(), *d
	table.bulk = n <= maxRiders || d.size > MaxSmall
	if !t.listing.complete() || int64(2*n) >= t.stream.saved.Flows ||
		!table.add(&pb.Observation{Kind: &pb.Observation_FlowsClear{FlowsClear: &pb.FlowsClear{}}}) {
		return
	}
	for i := range n {
		if !table.add((&flowChange{Flow: t.at(i).Flow}).observation()) {
			return
		}
	}
	*d = table
	t.forgetChanges()
}
