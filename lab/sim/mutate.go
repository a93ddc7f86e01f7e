package sim

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// field is one place in a message, and a way to change it. The number picks among the changes, and 0
// is the smallest.
type field struct {
	path  string
	alter func(how uint64)
}

// fieldsOf lists every place in a message, those within encoded headers, cuts and rosters too.
func fieldsOf(m protoreflect.Message, path string) (fields []field) {
	for i := range m.Descriptor().Fields().Len() {
		fd := m.Descriptor().Fields().Get(i)
		at := path + "/" + string(fd.Name())
		switch {
		case !m.Has(fd) && (fd.IsList() || fd.Message() != nil || fd.ContainingOneof() != nil):
		case fd.IsList():
			fields = append(fields, fieldsOfList(m.Mutable(fd).List(), fd, at)...)
		case fd.Message() != nil:
			fields = append(append(fields, field{at, func(uint64) { m.Clear(fd) }}), fieldsOf(m.Mutable(fd).Message(), at)...)
		default:
			fields = append(fields, fieldsOfValue(m.Get(fd), fd, at, func(v protoreflect.Value) { m.Set(fd, v) })...)
		}
	}
	return fields
}

func fieldsOfList(list protoreflect.List, fd protoreflect.FieldDescriptor, path string) []field {
	last := list.Len() - 1
	fields := []field{
		{path + "/shorter", func(uint64) { list.Truncate(last) }},
		{path + "/longer", func(uint64) { list.Append(list.Get(0)) }},
	}
	if last > 0 {
		fields = append(fields, field{path + "/repeat", func(uint64) { list.Set(last, list.Get(0)) }})
	}
	for _, i := range slices.Compact([]int{0, last}) {
		at := fmt.Sprintf("%s/%d", path, i)
		if fd.Message() != nil {
			fields = append(fields, fieldsOf(list.Get(i).Message(), at)...)
		} else {
			fields = append(fields, fieldsOfValue(list.Get(i), fd, at, func(v protoreflect.Value) { list.Set(i, v) })...)
		}
	}
	return fields
}

//nolint:gosec // Numbers are meant to wrap round.
func fieldsOfValue(v protoreflect.Value, fd protoreflect.FieldDescriptor, path string, set func(protoreflect.Value)) []field {
	fields := []field{{path, func(how uint64) {
		switch x := v.Interface().(type) {
		case bool:
			set(protoreflect.ValueOf(!x))
		case uint32:
			set(protoreflect.ValueOf(uint32(alterNumber(uint64(x), how))))
		case uint64:
			set(protoreflect.ValueOf(alterNumber(x, how)))
		case int64:
			set(protoreflect.ValueOf(int64(alterNumber(uint64(x), how))))
		case protoreflect.EnumNumber:
			set(protoreflect.ValueOf(protoreflect.EnumNumber(alterNumber(uint64(x), how))))
		case string:
			set(protoreflect.ValueOf(x + "x"))
		case []byte:
			set(protoreflect.ValueOf(alterBytes(x, how)))
		}
	}}}
	raw, _ := v.Interface().([]byte)
	switch inner := encodedIn(fd); {
	case fd.Name() == "header" && len(raw) == cert.HeaderSize:
		h, _ := cert.ParseHeader(raw)
		for _, f := range reflect.VisibleFields(reflect.TypeOf(h)) {
			fields = append(fields, field{path + "/" + f.Name, func(how uint64) {
				alterHeaderField(reflect.ValueOf(&h).Elem().FieldByIndex(f.Index), how)
				set(protoreflect.ValueOf(h.Bytes()))
			}})
		}
	case inner != nil:
		_ = proto.Unmarshal(raw, inner) // What does not decode has no fields.
		for _, f := range fieldsOf(inner.ProtoReflect(), path) {
			fields = append(fields, field{f.path, func(how uint64) {
				f.alter(how)
				altered, _ := proto.Marshal(inner) // It never fails.
				set(protoreflect.ValueOf(altered))
			}})
		}
	}
	return fields
}

// encodedIn returns an empty message of the kind that a field holds as bytes, or nil.
func encodedIn(fd protoreflect.FieldDescriptor) proto.Message {
	switch fd.Name() {
	case "opening", "cut":
		return new(pb.Cut)
	case "roster":
		return new(pb.Roster)
	}
	return nil
}

// padding returns a field that no schema knows, and no signature covers.
func padding(size int) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, size))
}

//nolint:gosec // Numbers are meant to wrap round.
func alterHeaderField(v reflect.Value, how uint64) {
	switch {
	case v.CanUint():
		v.SetUint(alterNumber(v.Uint(), how))
	case v.CanInt():
		v.SetInt(int64(alterNumber(uint64(v.Int()), how)))
	default:
		v.Bytes()[0] ^= 1
	}
}

func alterNumber(x, how uint64) uint64 {
	ways := []uint64{x + 1, x - 1, x + 2, x - 2, 0, x + 100, math.MaxUint64, math.MaxInt64}
	return ways[how%uint64(len(ways))]
}

func alterBytes(b []byte, how uint64) []byte {
	b = slices.Clone(b)
	switch way := how % 6; {
	case len(b) == 0 || way == 5:
		return append(b, 1)
	case way == 4:
		return b[:len(b)-1]
	case way == 3:
		return nil
	}
	b[how/6%uint64(len(b))] ^= 1
	return b
}

// padded returns a copy of a message with that much padding in each of its parts.
func padded(m *pb.PeerMessage, size int) *pb.PeerMessage {
	m = proto.CloneOf(m)
	eachPart(m, func(part protoreflect.Message) { part.SetUnknown(padding(size)) })
	return m
}

func eachPart(m proto.Message, visit func(protoreflect.Message)) {
	_ = protorange.Range(m.ProtoReflect(), func(path protopath.Values) error { // It fails only if this does.
		if part, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			visit(part)
		}
		return nil
	})
}

// resign makes whatever the signer may sign in a message consistent again.
func resign(s cert.Signer, m *pb.PeerMessage) {
	for _, v := range []*pb.Vote{m.GetVote(), m.GetHandover().GetVote()} {
		if v != nil {
			s.SignVote(v)
		}
	}
	lane, cut := m.GetLane(), new(pb.Cut)
	if ids, _ := lanes.ParseIDs(lane.GetBatch().GetId()); len(ids) == 1 && lane.GetBatch().Batch != nil {
		b := lane.GetBatch()
		ids[0].Digest = lanes.Digest(s.SignBatch(b.Batch, cert.EntryIDs(b.Batch.Entries)), ids[0].Length)
		b.Id = ids[0].Append(nil)
	}
	if signed := cmp.Or(lane.GetCut(), lane.GetRival()); signed != nil && cut.UnmarshalVT(signed.Cut) == nil {
		again := lanes.SignCut(s, cut)
		signed.Cut, signed.Signature = again.Cut, again.Signature
	}
}

// mutator changes one field in some of a faulty node's messages, and mostly signs them again. It
// also sends old messages again, its own and its peers'.
type mutator struct {
	replica.Machine
	node  *Node
	kinds Kinds
	// One message in so many is changed.
	rarity int
	old    []*pb.PeerMessage
	acted  func(string)
}

func (a *mutator) Step(now time.Time, event replica.Event) {
	if r, ok := event.(replica.Received); ok && a.node.world.oneIn(20) {
		a.old = append(a.old, r.Message)
	}
	a.Machine.Step(now, event)
}

func (a *mutator) Flush(now time.Time) replica.Effects {
	w, effects := a.node.world, a.Machine.Flush(now)
	send := effects.Send
	effects.Send = nil
	for _, e := range send {
		if KindOf(e.Message)&a.kinds == 0 || len(e.To) == 0 || !w.oneIn(a.rarity) {
			effects.Send = append(effects.Send, e)
			continue
		}
		a.old = append(a.old, e.Message)
		wrong, right := e, e
		if wrong.Message = pick(w, a.old); !w.oneIn(5) {
			wrong.Message = proto.CloneOf(e.Message)
			pick(w, fieldsOf(wrong.Message.ProtoReflect(), "")).alter(w.Rand.Uint64())
			if w.oneIn(4) {
				wrong.Message, w.Oracle.padded = padded(e.Message, w.Rand.IntN(12)), true
			}
			if !w.oneIn(4) {
				resign(a.node.Signer, wrong.Message)
			}
		}
		if split := w.Rand.IntN(2 * len(e.To)); split < len(e.To) {
			wrong.To, right.To = e.To[split:], e.To[:split]
		} else if w.oneIn(2) {
			right.To = nil
		}
		effects.Send = append(effects.Send, wrong, right)
		a.acted("mutate")
	}
	return effects
}
