package read

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestTraceSupposesACutAndShowsProtection(t *testing.T) {
	network := standin.SampleWithServices()
	network.Links = append(network.Links, netfile.Link{A: "hub", APort: "5", B: "e", BPort: "5", Cost: 1})
	cluster := standin.New(t, network)
	cluster.LayServices()
	want(t, cluster, "trace leak --protection", "no protection")
	want(t, cluster, "trace leak --cut e,1", "sent to a link that is down at hub")
	hub, _ := cluster.Plan.Named("hub")
	numbers := map[string]segment.Adjacency{}
	for _, wire := range cluster.Head.View.Adjacencies(hub).Wires {
		numbers[wire.Port] = wire.Own
	}
	cluster.SetFlow("hub", segment.Backup{Failed: numbers["4"], Hops: segment.Hops{numbers["5"]}}.Entry().Flow())
	want(t, cluster, "trace leak --protection", "rejoins its path at e")
	want(t, cluster, "trace leak --cut e,1", "backup_path,output:5", "delivered at e")
	want(t, cluster, "trace leak --cut hub,4 --cut hub,5", "sent to a link that is down at hub")
	if out, _ := run(t, cluster, "audit"); !strings.Contains(out, "1 protected ports: 0 broken, 0 not ready") {
		t.Errorf("audit gives:\n%s", out)
	}
	for _, cut := range []string{"hub", "hub,77", "nowhere,1", ""} {
		if _, err := run(t, cluster, "trace", "leak", "--cut", cut); err == nil || !strings.Contains(err.Error(), "--cut takes") {
			t.Errorf("--cut %q: %v", cut, err)
		}
	}
}
