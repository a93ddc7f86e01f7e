package view

import (
	"iter"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/sha16"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// writeSet holds reports that have been judged, until they are written. It is a merkle.Groups with a
// group for each switch.
type writeSet struct {
	tasks      []task
	statements []statement
	work       evidence.Work
	// order holds a switch and the index of one of its tasks in each number.
	order  []uint64
	groups []group

	plan       *plan.Plan
	rules      evidence.Rules
	wantsWires bool
	// last is the report whose superseded observations are wanted, and fullFlows lists its flows that had no room.
	last      *evidence.Entry
	fullFlows []int
}

// task is something to write under one switch: its own report, or else its end of a neighbour's link-up.
type task struct {
	entry *evidence.Entry
	time  int64
	// statement is the index of its first statement.
	statement int
}

// statement is what an observation says of one port, and what became of that.
type statement struct {
	port, old fact.Port
	wire      wire
	// paired means that the next statement is the link's other end. A void one has lapsed.
	paired, void, stored bool
}

// span returns the number of statements in the observation that starts with s.
func (s *statement) span() int {
	if s.paired {
		return 2
	}
	return 1
}

func (s *statement) standing() *fact.Port {
	if s.stored {
		return &s.port
	}
	return &s.old
}

type group struct {
	sw     ident.Switch
	prefix [fact.SwitchPrefixSize]byte
	order  []uint64
	// stream has taken in the switch's reports once the group is prepared, all but their flows.
	stream fact.Stream
	// reports counts its own.
	reports int
	// ingresses has the rules among them that bear on a fact.Right.
	ingresses []ingress
}

func (b *writeSet) addTask(sw ident.Switch, t task) {
	b.order = append(b.order, uint64(sw)<<32|uint64(len(b.tasks)))
	b.tasks = append(b.tasks, t)
}

// sort makes the groups. Each switch's tasks keep their order.
func (b *writeSet) sort() {
	slices.Sort(b.order)
	for rest := b.order; len(rest) > 0; {
		sw, n := ident.Switch(rest[0]>>32), 1
		for n < len(rest) && rest[n]>>32 == rest[0]>>32 {
			n++
		}
		b.groups, rest = append(b.groups, group{sw: sw, prefix: fact.SwitchPrefix(sw), order: rest[:n]}), rest[n:]
	}
}

func (b *writeSet) workers() int {
	if b.work < 2*workPerWorker {
		return 1
	}
	return min(int(b.work/workPerWorker), cores.Count())
}

// spareWriteSets saves making a write set for each block. A sync.Pool would keep one for each core, and
// lose the large ones between bursts.
var spareWriteSets = make(chan *writeSet, 2)

func takeWriteSet() *writeSet {
	select {
	case b := <-spareWriteSets:
		return b
	default:
		return new(writeSet)
	}
}

func (b *writeSet) release() {
	clear(b.tasks)
	clear(b.statements)
	clear(b.groups)
	*b = writeSet{tasks: b.tasks[:0], statements: b.statements[:0], order: b.order[:0], groups: b.groups[:0]}
	select {
	case spareWriteSets <- b:
	default:
	}
}

func (b *writeSet) Len() int { return len(b.groups) }

func (b *writeSet) Prefix(i int) []byte { return b.groups[i].prefix[:] }

// Prepare does what is quicker for many switches at once than for each in turn.
func (b *writeSet) Prepare(run *merkle.Run) {
	b.warmTasks(run.Lo, run.Hi)
	if b.wantsWires {
		b.findWires(run.Lo, run.Hi)
	}
	b.warmPaths(run)
	b.advanceStreams(run)
}

var hashers = sync.Pool{New: func() any { return sha16.New() }}

// advanceStreams reads the streams of a run's reporters, and takes their reports into them. The switches' first
// reports are hashed together. A later one needs the hash of the one before.
func (b *writeSet) advanceStreams(run *merkle.Run) {
	h := hashers.Get().(*sha16.Hasher)
	defer hashers.Put(h)
	for i := run.Lo; i < run.Hi; i++ {
		g := &b.groups[i]
		for t := range b.reportsOf(g) {
			if g.reports++; g.reports == 1 {
				g.stream = streamIn(run.Tree(i), g.sw)
				advance(h, &g.stream, t)
			}
		}
	}
	h.Flush()
	for i := run.Lo; i < run.Hi; i++ {
		if g, first := &b.groups[i], true; g.reports > 1 {
			for t := range b.reportsOf(g) {
				if !first {
					advance(h, &g.stream, t)
					h.Flush()
				}
				first = false
			}
		}
	}
}

// reportsOf yields the tasks of a group that are its switch's own reports.
func (b *writeSet) reportsOf(g *group) iter.Seq[*task] {
	return func(yield func(*task) bool) {
		for _, o := range g.order {
			if t := &b.tasks[uint32(o)]; t.entry != nil && !yield(t) {
				return
			}
		}
	}
}

// advance takes a report into its stream, whose hash is set by h's next Flush.
func advance(h *sha16.Hasher, stream *fact.Stream, t *task) {
	r := t.entry.Report
	if r.Seq == 0 {
		stream.Generation, stream.Hash = r.Generation, ident.Hash{}
		copy(stream.Nonce[:], r.Nonce)
	}
	stream.Position, stream.Time = r.Position, t.time
	evidence.ExtendChain(h, &stream.Hash, &t.entry.Digest)
}

// Edit writes one switch's tasks.
func (b *writeSet) Edit(i int, batch *merkle.Batch) {
	g := &b.groups[i]
	w := writer{writeSet: b, batch: batch, sw: g.sw, stream: &g.stream}
	for _, o := range g.order {
		if t := &b.tasks[uint32(o)]; t.entry != nil {
			w.report(t)
		} else {
			w.restate(&b.statements[t.statement])
		}
	}
	if g.ingresses = w.ingresses; g.reports > 0 {
		batch.Put(fact.AppendStreamKey(w.key[:0], w.sw), w.stream.Append(w.value[:0]))
	}
}

// ownStatements yields the statements of a task that are about its own switch.
func (b *writeSet) ownStatements(t *task) iter.Seq[*statement] {
	return func(yield func(*statement) bool) {
		count, next := 1, t.statement
		if t.entry != nil {
			count = len(t.entry.Report.Statements)
		}
		for ; count > 0 && yield(&b.statements[next]); count-- {
			next += b.statements[next].span()
		}
	}
}

// findWires looks up the planned links at the ports that some groups speak of.
func (b *writeSet) findWires(lo, hi int) {
	var (
		searches [64]plan.LinkSearch
		asking   [len(searches)]*statement
		n        int
	)
	find := func() {
		b.plan.FindLinks(searches[:n])
		for i, s := range asking[:n] {
			s.wire = wire{searches[i].ID, searches[i].Found}
		}
		n = 0
	}
	for _, g := range b.groups[lo:hi] {
		for _, o := range g.order {
			for s := range b.ownStatements(&b.tasks[uint32(o)]) {
				asking[n], searches[n].Switch, searches[n].Port = s, g.sw, s.port.Name
				if n++; n == len(searches) {
					find()
				}
			}
		}
	}
	find()
}

// superseded appends the indexes of the last report's observations that were set aside.
func (b *writeSet) superseded(list []int) []int {
	i := len(b.tasks) - 1
	for b.tasks[i].entry == nil {
		i--
	}
	list = append(list, b.fullFlows...)
	rest := b.statements[b.tasks[i].statement:]
	for _, s := range b.last.Report.Statements {
		if !anyStored(rest[:rest[0].span()]) {
			list = append(list, s.Index)
		}
		rest = rest[rest[0].span():]
	}
	slices.Sort(list)
	return list
}

// writer edits the records of one switch.
type writer struct {
	*writeSet
	batch     *merkle.Batch
	sw        ident.Switch
	stream    *fact.Stream
	ingresses []ingress
	// Scratch, large enough for all but unusual flows.
	key   [keyRoom]byte
	value [fact.StreamSize]byte
}

func (w *writer) report(t *task) {
	if t.entry.Report.Surveyed {
		w.stream.Surveyed, w.stream.Inherited = true, false
	}
	if w.stream.Padded = w.rules >= evidence.Rules2; t.entry.Report.Seq == 0 {
		w.stream.Lapsed = 0
	}
	for s := range w.ownStatements(t) {
		if w.restate(s); w.stream.Padded && (s.void || s.paired && !s.stored) {
			w.stream.Lapsed = t.entry.Report.Seq
		}
	}
	for i, o := range t.entry.Report.FlowChanges() {
		if !w.changeFlows(o, t.time) && t.entry == w.last {
			w.fullFlows = append(w.fullFlows, i)
		}
	}
}

// restate stores a statement if it is its port's newest.
func (w *writer) restate(s *statement) {
	if s.void {
		return
	}
	key := fact.AppendPortKey(w.key[:0], w.sw, s.port.Name)
	old, _ := w.batch.GetInto(w.value[:0], key)
	s.old = must(fact.DecodePortOf(w.sw, s.port.Name, old))
	s.stored = s.port.Compare(s.old.Counter) > 0 && (s.old.Counter != fact.Counter{} || w.hasRoomFor(s.port.Name))
	if s.stored {
		if w.rules != evidence.Rules1 {
			s.port.Follow(&s.old)
		}
		w.batch.Put(key, s.port.Append(w.value[:0]))
	}
}

func (w *writer) hasRoomFor(port string) bool {
	_, planned := w.plan.LinkAt(w.sw, port)
	return planned || w.batch.Uncommitted().Count(merkle.Prefix(fact.AppendPortKey(nil, w.sw, ""))) < fact.MaxPorts
}

// understood returns a flow as the rules see it. Those before 4 know of no entry.
func (w *writer) understood(f *pb.Flow) *pb.Flow {
	if _, _, isEntry := evidence.EntryOf(f); isEntry && w.rules < evidence.Rules4 {
		return &pb.Flow{Table: f.Table}
	}
	return f
}

func (w *writer) changeFlows(o *pb.Observation, time int64) (applied bool) {
	count, size := w.batch.Uncommitted().Len(), w.batch.Uncommitted().Size()
	switch kind := o.Kind.(type) {
	case *pb.Observation_FlowSet:
		flow := w.understood(kind.FlowSet)
		key, value := fact.AppendFlowKey(w.key[:0], w.sw, flow), fact.AppendFlow(w.value[:0], flow)
		room := int64(fact.MaxFlowBytes)
		if w.rules != evidence.Rules1 && fact.Own(flow) {
			value, room = fact.AppendDate(value, time), room+fact.ReservedFlowBytes
		}
		if w.stream.FlowBytes >= room {
			if old, _ := w.batch.Get(key); len(value) > len(old) {
				return false
			}
		}
		w.batch.Put(key, value)
		if own, entry, is := evidence.EntryOf(flow); is && w.rules >= evidence.Rules5 {
			w.ingresses = appendIngress(w.ingresses, own, entry, time)
		}
	case *pb.Observation_FlowDelete:
		w.batch.Delete(fact.AppendFlowKey(w.key[:0], w.sw, w.understood(kind.FlowDelete)))
	case *pb.Observation_FlowsClear:
		w.batch.DeletePrefix(fact.AppendFlowPrefix(w.key[:0], w.sw))
	}
	w.stream.Flows += int64(w.batch.Uncommitted().Len() - count)
	w.stream.FlowBytes += w.batch.Uncommitted().Size() - size
	return true
}
