package cert

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Bare returns a message without the fields that its schema lacks, at any depth. Decoding keeps those, and
// no signature covers them, so a liar could have others store them, and be blamed for passing them on.
// The message is not changed: if it has any, the result is a copy.
func Bare[M proto.Message](m M) M {
	if padded(m) {
		m = proto.CloneOf(m)
		eachPart(m.ProtoReflect(), func(part protoreflect.Message) { part.SetUnknown(nil) })
	}
	return m
}

func padded(m proto.Message) (found bool) {
	visit := func(part protoreflect.Message) { found = found || len(part.GetUnknown()) > 0 }
	// Nearly all that is asked about are votes, and following their fields by reflection takes most of the time.
	if peer, _ := m.(*pb.PeerMessage); peer.GetVote() != nil {
		visit(peer.ProtoReflect())
		visit(peer.GetVote().ProtoReflect())
		visit(peer.GetVote().GetStamp().ProtoReflect())
	} else {
		eachPart(m.ProtoReflect(), visit)
	}
	return found
}

// eachPart visits a message and those within it. Unlike protorange it skips lists of bytes, which can be long.
func eachPart(m protoreflect.Message, visit func(protoreflect.Message)) {
	visit(m)
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case field.Message() == nil || !m.Has(field):
		case field.IsList():
			for list, i := m.Get(field).List(), 0; i < list.Len(); i++ {
				eachPart(list.Get(i).Message(), visit)
			}
		default:
			eachPart(m.Get(field).Message(), visit)
		}
	}
}
