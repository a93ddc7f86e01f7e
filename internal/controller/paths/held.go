package paths

import (
	"encoding/binary"
	"iter"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
)

// held has a service's genuine rules, of whatever chain, one after another. Finding each in the view would take twenty cache misses.
type held string

// holding is one of them, and the stop of its chain that it is for.
type holding struct {
	fabric.Place
	value string
	date  int64
	stop  uint8
}

// Its switch, date, stop and two lengths come before a holding's key and value.
const holdingHead = 4 + 8 + 1 + 1 + 2

func (h held) first() (holding, held) {
	var head [holdingHead]byte
	copy(head[:], h)
	value := holdingHead + int(head[13])
	end := value + int(binary.LittleEndian.Uint16(head[14:]))
	at := fabric.Place{Switch: ident.Switch(binary.LittleEndian.Uint32(head[:])), Key: string(h[holdingHead:value])}
	return holding{at, string(h[value:end]), int64(binary.LittleEndian.Uint64(head[4:])), head[12]}, h[end:]
}

func (h held) all() iter.Seq[holding] {
	return func(yield func(holding) bool) {
		for rest := h; rest != ""; {
			var one holding
			if one, rest = rest.first(); !yield(one) {
				return
			}
		}
	}
}

func (h held) several() bool {
	if h == "" {
		return false
	}
	_, rest := h.first()
	return rest != ""
}

// with adds a rule at a place that has none.
func (h held) with(one holding) held {
	head := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(make([]byte, 0, holdingHead), uint32(one.Switch)), uint64(one.date))
	head = binary.LittleEndian.AppendUint16(append(head, one.stop, byte(len(one.Key))), uint16(len(one.value)))
	return held(string(h) + string(head) + one.Key + one.value)
}

func (h held) without(at fabric.Place) held {
	for rest := h; rest != ""; {
		one, next := rest.first()
		if one.Place == at {
			return h[:len(h)-len(rest)] + next
		}
		rest = next
	}
	return h
}
