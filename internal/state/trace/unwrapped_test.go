package trace_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var errClean = errors.New("audit finds no bypass, and counts nothing as unfollowed")

// auditTriangle audits three bridges that take IP from w by way of fw to e's host, and have more flows
// besides. A flow may end in "pop" and "local", which goes to table 1. It returns errClean if nothing is doubted.
func auditTriangle(t *testing.T, flows ...string) error {
	network := &netfile.Network{
		Switches: []netfile.Switch{
			{Name: "w", Region: "west", Role: netfile.Edge}, {Name: "fw", Region: "west", Role: netfile.Firewall},
			{Name: "e", Region: "east", Role: netfile.Edge},
		},
		Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}},
	}
	s := trace.NewSnapshot()
	for _, l := range [][2]string{{"w", "fw"}, {"fw", "e"}, {"e", "w"}} {
		network.Links = append(network.Links, netfile.Link{A: l[0], APort: l[1], B: l[1], BPort: l[0], Cost: 1})
		s.AddLink(&pb.LinkInfo{A: l[0], APort: l[1], B: l[1], BPort: l[0], Up: true})
		flows = append(flows, l[0]+" 65535 frames")
	}
	cluster, err := bootstrap.New(network, bootstrap.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	flows = append(flows, "w 100 dst=10.2.0.0/24 fw", "fw 100 dst=10.2.0.0/24 e", "e 100 dst=10.2.0.0/24 local", "e 1 table=1,dst=10.2.0.0/24 host")
	for _, text := range flows {
		words := strings.Fields(text)
		f := parseFlow(words[1:])
		for _, a := range f.Actions {
			switch word := a.GetOutput(); word {
			case "pop":
				a.Kind = &pb.Action_PopLabel{PopLabel: true}
			case "push":
				a.Kind = &pb.Action_PushLabel{PushLabel: 7}
			case "local":
				a.Kind = &pb.Action_GotoTable{GotoTable: 1}
			case "pop_vlan", "push_vlan:0x8100":
				a.Kind = &pb.Action_Other{Other: word}
			}
		}
		s.Table(words[0]).Add(f)
	}
	bypassed := false
	coverage := trace.Audit(cluster.Plan, s, func(f trace.Finding) { bypassed = bypassed || f.Fault == trace.Bypass })
	if bypassed || coverage.Unfollowed > 0 {
		return nil
	}
	return errClean
}

func TestAuditDoubtsWhatIsUnderAnyLabel(t *testing.T) {
	const straight = "w 50 eth_type=0x8847,in=host e"
	if auditTriangle(t, straight) == nil {
		t.Fatal("a sound network is doubted")
	}
	if err := auditTriangle(t, straight, "e 50 label=100 pop local"); err != nil {
		t.Fatal(err)
	}
	must.Pass(t, auditTriangle(t, straight, "e 50 eth_type=0x8847 pop local"))
}

// A bridge reads one VLAN tag, so IP under two is not IP to it until one has been popped.
func TestAuditDoubtsWhatIsUnderTwoVLANTags(t *testing.T) {
	flows := []string{"w 60 dst=0.0.0.0/0", "w 60 dst=::/0", "w 50 in=host pop_vlan e"}
	if err := auditTriangle(t, append(flows, "e 50 in=w host")...); err != nil {
		t.Fatal(err)
	}
	must.Pass(t, auditTriangle(t, flows...))
}

func TestAuditTakesALabelAtAnEdgeSwitchAsNew(t *testing.T) {
	flows := []string{"w 50 label=100 e", "e 50 label=100 pop host"}
	if err := auditTriangle(t, append(flows, "w 1 table=1,dst=10.1.0.0/24 host")...); err != nil {
		t.Fatal(err)
	}
	must.Pass(t, auditTriangle(t, flows...))
}

// The pop says that the frame is IP, whatever it was before the push.
func TestAuditDoubtsAnyFrameOnceItsLabelIsPopped(t *testing.T) {
	must.Pass(t, auditTriangle(t, "w 50 eth_type=0x0806,in=host push e", "e 50 eth_type=0x8847,in=w pop local"))
}

// A second tag hides an IP packet from the next switch's flows for IP.
func TestAuditDoubtsAPushOfASecondVLANTag(t *testing.T) {
	flows := []string{"w 200 dst=10.3.0.0/24 push_vlan:0x8100 e", "e 200 dst=10.3.0.0/24"}
	if auditTriangle(t, flows...) == nil {
		t.Fatal("a push is doubted though nothing carries its frames")
	}
	must.Pass(t, auditTriangle(t, append(flows, "e 50 in=w pop_vlan host")...))
}

func TestAuditTrustsAPopOfAVLANTagFromAKnownType(t *testing.T) {
	if auditTriangle(t, "w 200 dst=10.2.0.0/25 pop_vlan fw", "w 50 eth_type=0x0806,in=host pop_vlan fw") == nil {
		t.Error("a sound network is doubted")
	}
}
