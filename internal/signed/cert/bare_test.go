package cert

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// The vote's parts come from the schema, so a new one that Bare's short cut misses fails here.
func TestPaddingIsFoundInEachPartOfAVote(t *testing.T) {
	var fill func(m protoreflect.Message)
	fill = func(m protoreflect.Message) {
		for fields, i := m.Descriptor().Fields(), 0; i < fields.Len(); i++ {
			if fields.Get(i).Message() != nil {
				fill(m.Mutable(fields.Get(i)).Message())
			}
		}
	}
	m := &pb.PeerMessage{Kind: &pb.PeerMessage_Vote{Vote: new(pb.Vote)}}
	fill(m.GetVote().ProtoReflect())
	size := m.SizeVT()
	eachPart(m.ProtoReflect(), func(part protoreflect.Message) {
		if part.SetUnknown([]byte{0xf8, 0x7f, 0}); Bare(m).SizeVT() != size {
			t.Errorf("the padding of a %s is kept", part.Descriptor().Name())
		}
		part.SetUnknown(nil)
	})
}

func BenchmarkBareVote(b *testing.B) {
	m := &pb.PeerMessage{Kind: &pb.PeerMessage_Vote{Vote: &pb.Vote{Kind: Prepare, Stamp: &pb.Stamp{Incarnation: 1}}}}
	for b.Loop() {
		Bare(m)
	}
}
