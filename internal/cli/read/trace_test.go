package read

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestTraceAndAudit(t *testing.T) {
	want(t, standin.New(t, standin.Sample()), "audit", "0 bypasses, 0 loops, 0 black holes")

	network := standin.Sample()
	network.Services = []netfile.Service{{Name: "web", Prefix: netip.MustParsePrefix("10.0.0.1/32"), From: "w", To: "e"}}
	cluster := standin.New(t, network)
	cluster.AddFlows("w", 3)
	cluster.AddFlows("hub", 1)
	want(t, cluster, "trace w 10.0.0.0", "hub 1 - 0 100 10.0.0.0/32 output:1", "BLACK HOLE: lost by an output to its in-port at hub")
	for _, sw := range []string{"w", "hub"} {
		cluster.SetFlow(sw, &pb.Flow{
			Priority: 100, Match: &pb.Match{Prefix: evidence.PrefixBytes(netip.MustParsePrefix("10.0.0.0/32"))},
			Actions: []*pb.Action{{Kind: &pb.Action_Other{Other: foreign.ClearInPort}}, {Kind: &pb.Action_Output{Output: "1"}}},
		})
	}
	want(t, cluster, "trace w 10.0.0.0", "LOOP: loops at hub")
	want(t, cluster, "trace web", "service web", "BLACK HOLE: no service's rule takes it at w")
	want(t, cluster, "trace w 10.0.0.2 --json", `"fault": "black hole", "path": [ "w", "hub" ]`, `"flow": null`)
	for command, text := range map[string]string{"trace w": "no service", "trace x ::1": "no switch", "trace w 10.0.0.0/8": "not an IPv4"} {
		if _, err := run(t, cluster, strings.Fields(command)...); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("%s: %v", command, err)
		}
	}
	out, err := run(t, cluster, "audit", "--limit", "3")
	for _, text := range []string{"0 bypasses, 2 loops, 3 black holes", "black hole web 10.0.0.1 cairn-handover no service's rule takes it w", "and 2 more"} {
		if !errors.Is(err, errAudit) || !strings.Contains(strings.Join(strings.Fields(out), " "), text) {
			t.Errorf("no %q in:\n%s\n%v", text, out, err)
		}
	}
}

func TestTheTraceOfAServiceAvoidsTheAddressesOfOthers(t *testing.T) {
	network := standin.Sample()
	for name, prefix := range map[string]string{
		"wide": "10.0.0.0/8", "first": "10.0.0.0/24", "second": "10.0.1.0/24", "low": "10.0.0.0/25", "high": "10.0.0.128/25",
	} {
		network.Services = append(network.Services, netfile.Service{Name: name, Prefix: netip.MustParsePrefix(prefix), From: "w", To: "e"})
	}
	cluster := standin.New(t, network)
	want(t, cluster, "trace wide", "service wide")
	want(t, cluster, "trace low", "service low")
	if _, err := run(t, cluster, "trace", "first"); err == nil || !strings.Contains(err.Error(), "longer prefixes") {
		t.Errorf("a service with no address of its own gives %v", err)
	}
}
