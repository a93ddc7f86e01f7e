package forwarding_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A cut moves the path after the backup. The plan never changes after that, and the path always meets its firewall.
func TestARecoveryKeepsAFirewalledPathThatHasMovedSinceTheBackup(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-a:1 a-fw:1 w-b:5 b-fw:5 fw-e:1")
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
	w.settle()
	backup := w.View
	w.cut(w.linkAt("a", "fw"))
	w.settle()
	w.want("w b fw e", trace.Delivered)
	w.restore(backup)
	for _, sw := range []string{"w", "a", "b", "fw", "e"} {
		w.bootAgain(sw)
		w.survey(sw)
		w.carry(2 * 64)
	}
}
