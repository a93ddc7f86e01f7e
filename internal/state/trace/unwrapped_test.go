package trace_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

var errClean = errors.New("audit finds no bypass, and counts nothing as unfollowed")

// auditTriangle audits three bridges that take IP from w by way of fw to e's host, and have more flows
// besides. It returns errClean if nothing is doubted.
func auditTriangle(t *testing.T, flows ...string) error {
	flows = append(flows, "w bridge", "fw bridge", "e bridge", "w 100 dst=10.2.0.0/24 fw", "fw 100 dst=10.2.0.0/24 e", "e 100 dst=10.2.0.0/24 goto=1", "e 1 table=1,dst=10.2.0.0/24 host")
	findings, coverage := newWorld(t, netfile.Network{Policies: westEastFirewall}, "w-fw fw-e e-w").flows(flows...).audit()
	bypassed := slices.ContainsFunc(findings, func(f string) bool { return strings.HasPrefix(f, "bypass") })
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
	if err := auditTriangle(t, straight, "e 50 label=100 pop goto=1"); err != nil {
		t.Fatal(err)
	}
	must.Pass(t, auditTriangle(t, straight, "e 50 eth_type=0x8847 pop goto=1"))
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
	must.Pass(t, auditTriangle(t, "w 50 eth_type=0x0806,in=host push=7 e", "e 50 eth_type=0x8847,in=w pop goto=1"))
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
