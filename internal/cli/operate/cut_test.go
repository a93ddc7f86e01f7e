package operate

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// cutCluster has dc2 and dc3 miss each other's votes, while both reach dc1.
type cutCluster struct{ *cluster }

func (c cutCluster) Membership() client.Membership {
	roster := c.plan.Roster()
	return client.Membership{Epoch: roster.Epoch, F: roster.F(), Quorum: roster.Quorum()}
}

func (c cutCluster) Controllers(ctx context.Context) []client.Controller {
	all := c.cluster.Controllers(ctx)
	for _, a := range all {
		for _, b := range all {
			if a.Name != b.Name {
				a.Status.Peers = append(a.Status.Peers, &pb.PeerStatus{Name: b.Name, Voting: a.Site == b.Site || a.Site == "dc1" || b.Site == "dc1"})
			}
		}
	}
	return all
}

func TestAChangeThatWouldStopWritesDuringACutBetweenSitesIsRefused(t *testing.T) {
	s := founded(t)
	p := must.Get(readProposal(s.signed("--move-controller c1,dc1=127.0.0.9:9000")))
	var err error
	synctest.Test(t, func(t *testing.T) { err = judge(t.Context(), cutCluster{&s.cluster}, p, false) })
	if !change.IsObjection(err) {
		t.Errorf("a change that leaves only four controllers that hear each other gives %v", err)
	}
}
