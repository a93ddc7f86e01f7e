package liar

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	padEvery               = 300 * time.Millisecond
	padSize, gentlePadSize = 1_000_000, 10_000
	// padField is a number that no schema gives to a field.
	padField = 15
)

// pad adds a megabyte of unknown fields to one of its cuts or batches now and then. No signature covers
// them, so it stays valid. The aim is that honest controllers store it as it came, and are blamed when they
// pass it on.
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
		if len(e.To) < 2 || !s.isProposal(e.Message) && e.Message.GetLane().GetBatch().GetBatch() == nil || !s.every(padEvery, &a.next) {
			continue
		}
		padded := proto.CloneOf(e.Message)
		part, how := padded.GetLane().GetBatch().GetBatch().ProtoReflect(), "batch"
		if cut := padded.GetLane().GetCut(); cut != nil {
			part, how = cut.ProtoReflect(), "cut"
		}
		field := protowire.AppendVarint(protowire.AppendTag(nil, padField, protowire.VarintType), 0)
		part.SetUnknown(slices.Repeat(field, size/len(field)))
		s.out.Send[i].Message = padded
		s.acted(workload.Pad, how)
	}
}
