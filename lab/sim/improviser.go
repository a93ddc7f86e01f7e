package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// turningPoints are the kinds of message that go with a change of members, a recovery, a restart, a
// catch-up or a change of leader.
var turningPoints = []Kinds{EpochChanges, EpochChanges, Probes, Transfers, TermEnds | Handovers}

// improviser is a faulty node that makes up messages of every kind from the schema, whether or not its
// replica would send one. It fills them with values that it has seen in fields of the same name, so
// that most are nearly right.
//
// A peer that sends junk is not listened to for a while. So it behaves well until one of its cues
// passes by, and puts its junk right beside a true message.
type improviser struct {
	replica.Machine
	node  *Node
	acted func(string)
	// It acts on one in so many of the messages that are its cues.
	cues   Kinds
	rarity int

	seen   map[protoreflect.Name][]protoreflect.Value
	out    []replica.Envelope
	status replica.Status
}

func newImproviser(m replica.Machine, n *Node, cues Kinds, rarity int, acted func(string)) *improviser {
	return &improviser{Machine: m, node: n, acted: acted, cues: cues, rarity: rarity, seen: map[protoreflect.Name][]protoreflect.Value{}}
}

func (a *improviser) Step(now time.Time, event replica.Event) {
	// Two of them would answer each other without end.
	if r, ok := event.(replica.Received); ok && a.node.world.Oracle.honest(r.From) {
		a.out = append(a.out, a.improvise([]ident.Member{r.From}, r.Message)...)
	}
	a.Machine.Step(now, event)
}

func (a *improviser) Flush(now time.Time) replica.Effects {
	effects := a.Machine.Flush(now)
	a.status = effects.Status
	for _, e := range effects.Send {
		junk := a.improvise(e.To, e.Message)
		a.out = append(a.out, slices.Insert(junk, a.node.world.Rand.IntN(len(junk)/2+1), e)...)
	}
	effects.Send, a.out = a.out, nil
	return effects
}

// improvise learns from a message, and returns what to send if that is a cue.
func (a *improviser) improvise(to []ident.Member, cue *pb.PeerMessage) (junk []replica.Envelope) {
	w, cued := a.node.world, KindOf(cue)&a.cues != 0
	if cued || w.oneIn(16) {
		a.learn(cue.ProtoReflect())
	}
	if !cued || cue.Kind == nil || !w.oneIn(a.rarity) {
		return nil
	}
	kinds := cue.ProtoReflect().Descriptor().Oneofs().Get(0)
	for again := true; again; again = w.oneIn(2) {
		kind, m := cue.ProtoReflect().WhichOneof(kinds), new(pb.PeerMessage)
		if w.oneIn(2) {
			kind = kinds.Fields().Get(w.Rand.IntN(kinds.Fields().Len()))
		}
		m.ProtoReflect().Set(kind, a.value(m.ProtoReflect().NewField(kind), kind))
		if lane := m.GetLane(); lane != nil && !w.oneIn(4) {
			lane.Epoch, lane.Term = a.status.Lineage.Roster().Epoch, a.status.Term
		}
		if w.oneIn(2) {
			resign(a.node.Signer, m)
		}
		junk = append(junk, replica.Envelope{To: to, Message: m})
		a.acted("improvise")
	}
	return junk
}

func (a *improviser) learn(m protoreflect.Message) {
	const kept = 8
	for i := range m.Descriptor().Fields().Len() {
		fd := m.Descriptor().Fields().Get(i)
		if !m.Has(fd) {
			continue
		}
		v := m.Get(fd)
		if fd.IsList() {
			v = v.List().Get(a.node.world.Rand.IntN(v.List().Len()))
		}
		if fd.Message() != nil {
			a.learn(v.Message())
		}
		old := a.seen[termFor(fd)]
		a.seen[termFor(fd)] = append(old[max(0, len(old)+1-kept):], v)
	}
}

// termFor names the fields whose values can stand in for each other.
func termFor(fd protoreflect.FieldDescriptor) protoreflect.Name {
	if fd.Message() != nil {
		return fd.Message().Name()
	}
	return fd.Name() + protoreflect.Name(fd.Kind().String())
}

// value returns a value for a field, or for one item of it, given an empty one.
func (a *improviser) value(v protoreflect.Value, fd protoreflect.FieldDescriptor) protoreflect.Value {
	w := a.node.world
	if seen := a.seen[termFor(fd)]; len(seen) > 0 && (fd.Message() == nil || w.oneIn(2)) {
		if v = pick(w, seen); fd.Message() != nil {
			return protoreflect.ValueOf(proto.Clone(v.Message().Interface()).ProtoReflect())
		}
	}
	switch inner := encodedIn(fd); {
	case fd.Message() != nil:
		a.fill(v.Message())
	case inner != nil && w.oneIn(2):
		a.fill(inner.ProtoReflect())
		raw, _ := proto.Marshal(inner) // It never fails.
		v = protoreflect.ValueOf(raw)
	case w.oneIn(2):
		pick(w, fieldsOfValue(v, fd, "", func(altered protoreflect.Value) { v = altered })).alter(w.Rand.Uint64())
	}
	return v
}

func (a *improviser) fill(m protoreflect.Message) {
	w := a.node.world
	for i := range m.Descriptor().Fields().Len() {
		switch fd := m.Descriptor().Fields().Get(i); {
		case w.oneIn(6):
		case fd.IsList():
			for list := m.Mutable(fd).List(); !w.oneIn(3); {
				list.Append(a.value(list.NewElement(), fd))
			}
		default:
			m.Set(fd, a.value(m.NewField(fd), fd))
		}
	}
	if w.oneIn(8) {
		w.Oracle.padded = true
		m.SetUnknown(padding(w.Rand.IntN(40)))
	}
}
