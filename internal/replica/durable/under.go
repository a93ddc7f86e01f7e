package durable

import (
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// UnderNewestRoster gives a view each later roster of a lineage in turn, and keeps its number. A recovery from a backup
// that is older than a change of the roster starts from that.
func UnderNewestRoster(v *view.View, l *cert.Lineage) (*view.View, error) {
	for _, change := range l.Since(v.Plan().Roster().Epoch) {
		next, err := v.Recover(change.Roster)
		if err != nil {
			return nil, err
		}
		v = next.At(v.Version(), v.Time())
	}
	return v, nil
}
