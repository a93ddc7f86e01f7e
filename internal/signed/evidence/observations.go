package evidence

import (
	"iter"
	"sync"
	"unsafe"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// NumObservations counts the report's observations.
func (r *Report) NumObservations() int { return len(r.observations) }

// Observations decodes all the observations, for the caller to keep.
func (r *Report) Observations() []*pb.Observation {
	list := make([]*pb.Observation, len(r.observations))
	for i, raw := range r.observations {
		list[i] = new(pb.Observation)
		_ = list[i].UnmarshalVTUnsafe(raw) // Parse has decoded it once.
	}
	return list
}

// FlowChanges yields the observations that are not Statements, with their indexes. Each is good only
// until the next.
func (r *Report) FlowChanges() iter.Seq2[int, *pb.Observation] {
	return func(yield func(int, *pb.Observation) bool) {
		if len(r.Statements) == len(r.observations) {
			return
		}
		d, skip := decoders.Get().(*decoder), r.Statements
		defer d.release()
		for i, raw := range r.observations {
			if len(skip) > 0 && skip[0].Index == i {
				skip = skip[1:]
			} else if o, _ := d.decode(raw); !yield(i, o) { // Parse has decoded it once.
				return
			}
		}
	}
}

// decoder decodes one observation after another in the same memory. Protobuf merges into what is there
// already, and merging into an empty message is decoding it.
type decoder struct {
	observation pb.Observation

	up        pb.Observation_LinkUp
	linkUp    pb.LinkUp
	statement pb.LinkStatement
	low, high pb.End

	down     pb.Observation_PortDown
	portDown pb.PortDown

	set     pb.Observation_FlowSet
	remove  pb.Observation_FlowDelete
	flow    pb.Flow
	match   pb.Match
	actions [2]*pb.Action
	action  pb.Action
	output  pb.Action_Output
}

// The first bytes of fields: each is a number, and the wire type of bytes.
const (
	linkUpTag     = 1<<3 | 2
	portDownTag   = 2<<3 | 2
	flowSetTag    = 3<<3 | 2
	flowDeleteTag = 4<<3 | 2
	actionTag     = 4<<3 | 2
	outputTag     = 1<<3 | 2
)

var decoders = sync.Pool{New: func() any { return new(decoder) }}

func (d *decoder) release() {
	*d = decoder{}
	decoders.Put(d)
}

func (d *decoder) decode(raw []byte) (*pb.Observation, error) {
	if d.decodeForwarding(raw) {
		return &d.observation, nil
	}
	d.expect(raw)
	return &d.observation, d.observation.UnmarshalVTUnsafe(raw)
}

// expect empties the observation, and gives it the kind that raw starts with.
func (d *decoder) expect(raw []byte) {
	d.observation = pb.Observation{}
	if len(raw) == 0 {
		return
	}
	switch raw[0] {
	case linkUpTag:
		d.observation.Kind, d.up.LinkUp, d.linkUp = &d.up, &d.linkUp, pb.LinkUp{}
	case portDownTag:
		d.observation.Kind, d.down.PortDown, d.portDown = &d.down, &d.portDown, pb.PortDown{}
	case flowSetTag:
		d.observation.Kind, d.set.FlowSet = &d.set, d.emptyFlow()
	case flowDeleteTag:
		d.observation.Kind, d.remove.FlowDelete = &d.remove, d.emptyFlow()
	}
}

func (d *decoder) emptyFlow() *pb.Flow {
	d.flow, d.match = pb.Flow{Match: &d.match, Actions: d.actions[:0]}, pb.Match{}
	return &d.flow
}

func (d *decoder) emptyStatement() *pb.LinkStatement {
	d.statement, d.low, d.high = pb.LinkStatement{Low: &d.low, High: &d.high}, pb.End{}, pb.End{}
	return &d.statement
}

// decodeForwarding decodes a short flow that ends with an output, as nearly all do, and reports whether
// raw is one. It spares the two objects that protobuf makes for an action. If what precedes the bytes
// of such an action decodes, it ends between two fields, so those bytes are the last field.
func (d *decoder) decodeForwarding(raw []byte) bool {
	if len(raw) < 2 || raw[0] != flowSetTag && raw[0] != flowDeleteTag || raw[1] >= 0x80 || int(raw[1]) != len(raw)-2 {
		return false
	}
	for size := 1; size+6 <= len(raw); size++ {
		before, name := raw[2:len(raw)-size-4], raw[len(raw)-size:]
		if [4]byte(raw[2+len(before):]) != [4]byte{actionTag, byte(size + 2), outputTag, byte(size)} {
			continue
		}
		d.expect(raw)
		if d.flow.UnmarshalVTUnsafe(before) != nil {
			return false
		}
		d.output.Output, d.action.Kind = unsafe.String(&name[0], size), &d.output
		d.flow.Actions = append(d.flow.Actions, &d.action)
		return true
	}
	return false
}
