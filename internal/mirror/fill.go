package mirror

import (
	"context"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/query/follow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// sources returns the controllers.
func (m *Mirror) sources() (sources []backfill.Source) {
	for name, controller := range m.follower.Controllers() {
		sources = append(sources, backfill.Source{Name: name, Ask: controller.Catchup})
	}
	return sources
}

// keepChanges saves the changes of the plan that a leap passed over.
func (m *Mirror) keepChanges(leap follow.Step) error {
	var runs []*pb.CertifiedRun
	for _, gap := range backfill.Extents(m.ring.Lineage()).Between(leap.From.Place(), leap.To.Place()) {
		found := new(backfill.Fetcher).Changes(context.Background(), m.sources(), m.ring.Lineage(), gap)
		for _, version := range slices.Sorted(maps.Keys(found)) {
			runs = append(runs, found[version])
		}
	}
	return m.archive.KeepChanges(runs)
}
