package mirror_test

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/proto/pb"
)

func (b browser) shows(words string) bool {
	return strings.Contains(b.await("document.body.innerText"), words)
}

func TestADrainKeepsItsReasonWhileItsLinkIsDown(t *testing.T) {
	cluster, b := sample(t), newBrowser(t)
	cluster.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Port: "1"}, Until: cluster.Head.Header.Time + 1e9, Reason: "splicing"}}})
	b.open(follow(t, cluster, false).unlocked(), "#switch=w")
	b.sees("switch", "splicing")
	cluster.PortDown("w", "1")
	b.sees("switch", "reported it down")
	b.sees("switch", "splicing")
}
