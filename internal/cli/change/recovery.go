package change

import (
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// RecoveryRoster returns the roster after base's, with any number of controllers
// removed and added. Only a recovery may change more than one at a time.
func RecoveryRoster(base *plan.Plan, remove []string, add []bootstrap.Member) (*pb.Roster, error) {
	d := NewDraft(base)
	for _, name := range remove {
		d.RemoveController(name)
	}
	d.Add(bootstrap.Keys{Members: add})
	return d.roster, d.err
}
