package describe

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func describe(f openflow.Flow) *pb.Flow { return Names{1: "east"}.Flow(foreign.Operators, f) }

// FuzzDescribe checks that the view takes whatever match a bridge has, and tells it from a wider one.
func FuzzDescribe(f *testing.F) {
	f.Add(uint16(0x0800), uint32(openflow.IPv4Dst), true, []byte{10, 0, 0, 0, 255, 0, 255, 0}, uint8(40))
	f.Add(uint16(0x8847), uint32(openflow.MPLSLabel), false, []byte{0, 0, 0, 0}, uint8(1))
	f.Add(uint16(0x86dd), uint32(0xffff<<7), true, []byte(strings.Repeat("x", 200)), uint8(2))
	f.Fuzz(func(t *testing.T, ethType uint16, id uint32, masked bool, data []byte, actions uint8) {
		field := openflow.Field{ID: openflow.FieldID(id % (1 << 23)), Masked: masked, Data: data[:min(len(data), 255)]}
		wide := openflow.Flow{Match: openflow.Match{openflow.Exactly(openflow.EthType, ethType)}}
		flow := openflow.Flow{Match: append(wide.Match, field), Actions: slices.Repeat([]openflow.Action{openflow.SetField(field)}, int(actions))}
		got := describe(flow)
		must.Pass(t, evidence.CheckFlow(got))
		// A bridge has no field twice, and leaves out one whose mask is empty.
		possible := field.ID != openflow.EthType && (!masked || slices.Max(append([]byte{0}, field.Data[len(field.Data)/2:]...)) > 0)
		if possible && proto.Equal(got.Match, describe(wide).Match) {
			t.Errorf("%v is lost in %v", field, got)
		}
	})
}
