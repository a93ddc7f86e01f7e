package lookup

import (
	"bytes"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// MaxRanges bounds the ranges in one scan.
const MaxRanges = 128

// EncodeRanges puts ranges in a request's form.
func EncodeRanges(ranges []merkle.Range) *pb.KeyRanges {
	out := &pb.KeyRanges{Ranges: make([]*pb.KeyRange, len(ranges))}
	for i, r := range ranges {
		out.Ranges[i] = &pb.KeyRange{From: r.From, To: r.To}
	}
	return out
}

// DecodeRanges checks the ranges of a request. They must rise and not overlap,
// so that a scan never reads a record twice.
func DecodeRanges(in *pb.KeyRanges) ([]merkle.Range, error) {
	if len(in.GetRanges()) > MaxRanges {
		return nil, fmt.Errorf("a scan takes at most %d ranges, not %d", MaxRanges, len(in.Ranges))
	}
	var ranges []merkle.Range
	var end []byte
	for i, r := range in.GetRanges() {
		if len(r.From) > merkle.MaxKey || len(r.To) > merkle.MaxKey {
			return nil, fmt.Errorf("range %d has a key longer than %d bytes", i, merkle.MaxKey)
		}
		if bytes.Compare(r.From, end) < 0 || bytes.Compare(r.From, r.To) >= 0 {
			return nil, fmt.Errorf("range %d is empty, or starts before the one before it ends", i)
		}
		ranges, end = append(ranges, merkle.Range{From: r.From, To: r.To}), r.To
	}
	return ranges, nil
}
