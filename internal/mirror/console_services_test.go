package mirror_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestTheConsoleShowsServicesAndUnsteadyLinks(t *testing.T) {
	cluster := standin.New(t, standin.SampleWithServices())
	p, b := newProxy(t, follow(t, cluster, false)), newBrowser(t)
	b.open(p.address, "")
	b.sees("services-counts", "Not known until the upgrade is finalized")
	cluster.LayServices()
	b.sees("services-counts", "1 in breach of the plan", "1 protected, 1 on spurs, 0 unprotected, 2 down")
	b.sees("services-list", "leak", "dark", "tail")
	for range 2 {
		cluster.PortDown("w", "1")
		cluster.LinkUp("w", "1", "hub", "1", 1)
	}
	b.await(`document.querySelector("#services-list button").click()`)
	b.sees("switch-links", "unsteady, cost 1")
	p.behave(failing(pbconnect.ViewServiceServicesProcedure))
	b.sees("services-counts", "[Not known]")
}
