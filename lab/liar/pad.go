package liar

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	padEvery               = 300 * time.Millisecond
	padSize, gentlePadSize = 1_000_000, 10_000
	// padField is a number that no schema gives to a field.
	padField = 15
)

// pad, as leader, adds a megabyte of unknown fields to a block now and then. No signature covers them, so
// the block stays valid. The aim is that honest controllers store it as it came, and are blamed when they
// serve it to a peer that is catching up.
type pad struct {
	deaf
	next time.Time
}

func (a *pad) speak(s *scene) {
	size := padSize
	if s.Gentle {
		size = gentlePadSize
	}
	for i, e := range s.out.Send {
		if len(e.To) < 2 || !s.isProposal(e.Message) || !s.every(padEvery, &a.next) {
			continue
		}
		b, field := e.Message.GetBlock(), protowire.AppendVarint(protowire.AppendTag(nil, padField, protowire.VarintType), 0)
		padded := &pb.Block{Header: b.Header, Signature: b.Signature, Entries: b.Entries, Opening: b.Opening}
		padded.ProtoReflect().SetUnknown(slices.Repeat(field, size/len(field)))
		s.out.Send[i].Message = blockMessage(padded)
		s.acted(workload.Pad, "block")
	}
}
