package trace_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// doubts returns errClean if an audit finds no bypass and counts nothing as unfollowed.
func doubts(t *testing.T, flows ...string) error {
	findings, coverage := audit(t, flows...)
	if coverage.Unfollowed > 0 || slices.ContainsFunc(findings, func(f string) bool { return strings.Contains(f, "bypass") }) {
		return nil
	}
	return errClean
}

// The link at hub's port dark is down, so anything may be plugged in there.
func TestAuditDoubtsWhatEntersWhereALinkIsDown(t *testing.T) {
	const onward = "e 5 dst=10.9.0.0/16,in=hub host"
	if err := doubts(t, "hub 5 dst=10.9.0.0/16,in=host e", onward); err != nil {
		t.Fatal(err)
	}
	if err := doubts(t, "hub 5 dst=10.9.0.0/16,in=dark e", onward); err != nil {
		t.Error(err)
	}
}

func TestATraceFromALinkIsNoBypass(t *testing.T) {
	network := &netfile.Network{
		Switches: []netfile.Switch{{Name: "w", Region: "west", Role: netfile.Edge}, {Name: "fw", Region: "west", Role: netfile.Firewall}},
		Links:    []netfile.Link{{A: "w", APort: "fw", B: "fw", BPort: "w", Cost: 1}},
		Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "west", Via: netfile.Firewall}},
	}
	judge, s := trace.NewJudge(must.Get(bootstrap.New(network, bootstrap.Options{Seed: 1})).Plan), trace.NewSnapshot()
	s.AddLink(&pb.LinkInfo{A: "w", APort: "fw", B: "fw", BPort: "w", Up: true})
	s.AddFlow("w", parseFlow([]string{"5", "any", "out"}))
	for port, want := range map[string]trace.Fault{"fw": "", "host": trace.Bypass} {
		p := trace.Packet{End: trace.End{Switch: "w", Port: port}, Dst: netip.MustParseAddr("10.9.0.1")}
		if got := judge.FaultFrom(s, p, trace.Follow(s, p)[0]); got != want {
			t.Errorf("from the port %s the fault is %q; want %q", port, got, want)
		}
	}
}
