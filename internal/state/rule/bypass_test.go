package rule

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestEachFlowOfABypassParsesAsItselfAlone(t *testing.T) {
	protection, transit := Protection{"east", "west", MaxRing, MaxHops}, Transit{MinRing, "west", 7}
	service := Rule{1, Match{Label: NewLabel(1, false, Cleared, 2, 0)}, Action{Deliver: true}}
	for i, f := range []*pb.Flow{protection.Flow(), transit.Flow(), BypassEnd(), service.Flow(), BypassStray()} {
		p, isProtection := ParseProtection(f)
		r, isTransit := ParseTransit(f)
		_, isRule := Parse(f)
		for kind, is := range []bool{isProtection, isTransit, FailsOver(f), isRule} {
			if is != (kind == i) {
				t.Errorf("%v parses as kind %d: %v", f, kind, is)
			}
		}
		if isProtection && p != protection || isTransit && r != transit {
			t.Errorf("%v parses as %v and %v", f, p, r)
		}
	}
}

func FuzzParseBypass(f *testing.F) {
	for _, flow := range []*pb.Flow{
		Protection{"a", "b", 99, 3}.Flow(), Protection{"a", "a", 99, 3}.Flow(), Protection{"a", "b", 99, 0}.Flow(),
		Protection{"a", "b", 3, 3}.Flow(), Transit{99, "a", 1}.Flow(), Transit{MaxRing + 1, "a", 1}.Flow(), {Cookie: BypassCookie, Priority: BypassPriority},
	} {
		seed, _ := proto.Marshal(flow)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		flow := new(pb.Flow)
		if proto.Unmarshal(data, flow) != nil {
			return
		}
		if p, ok := ParseProtection(flow); ok && (p.Hops == 0 || p.Via == p.Port || p.Ring < MinRing || p.Ring > MaxRing) {
			t.Errorf("%v parses as %v", flow, p)
		}
		if r, ok := ParseTransit(flow); ok && (r.Ring < MinRing || r.Ring > MaxRing || flow.Actions[0].GetOther() != CountHop) {
			t.Errorf("%v parses as %v", flow, r)
		}
	})
}
