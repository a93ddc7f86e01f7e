package delivery

import (
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// decodeAhead has each lot of reports decoded on another core while the lot before is played. Wait returns once none is being read.
func decodeAhead(reports []Report) (wait func()) {
	const lotSize = 2048
	var decoding sync.WaitGroup
	next := func() [][]*pb.Observation { return nil }
	for _, lot := range slices.Backward(slices.Collect(slices.Chunk(reports, lotSize))) {
		originals, following := slices.Clone(lot), next
		decoded := sync.OnceValue(func() (all [][]*pb.Observation) {
			for _, report := range originals {
				all = append(all, report.Observations())
			}
			return all
		})
		begin := sync.OnceFunc(func() { decoding.Go(func() { following() }) })
		for i := range lot {
			lot[i].Observations = func() (own []*pb.Observation) {
				begin()
				own, decoded()[i] = decoded()[i], nil
				return own
			}
		}
		next = decoded
	}
	return decoding.Wait
}
