package foreign

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var samples = []Fact{
	{Trait: IsBridge},
	{Trait: Unread, Text: "tc"},
	{Trait: Continues, Bridge: WaypointFilter, Number: 253},
	{Trait: Shares, Port: "eth1"},
	{Trait: IPv6Gateway, Port: strings.Repeat("p", evidence.MaxPortName), Address: netip.MustParseAddr("fe80::1")},
	{Trait: Unanswered, Port: "eth1", Address: netip.MustParseAddr("10.0.0.1")},
	{Trait: OwnAddress, Port: "eth1", Station: Station{6}},
}

func TestAFactTravelsAsAConditionThatControllersDoNotKnow(t *testing.T) {
	for _, want := range samples {
		e, _ := segment.EntryOf(want.Flow())
		if got, ok := FactOf(e); !ok || got != want || evidence.CheckFlow(want.Flow()) != nil {
			t.Errorf("%#v comes back as %#v", want, got)
		}
		if item, err := e.Item(); err == nil || segment.KindOf(e.Key) != segment.KindCondition {
			t.Errorf("%v is taken for %v", want, item)
		}
	}
}

func TestEachTraitHasAName(t *testing.T) {
	for trait := IsBridge; trait < endOfTraits; trait++ {
		if trait.String() == "" {
			t.Errorf("the trait %d has none", trait)
		}
	}
}

func TestAFlowSaysWhichBridgeItIsIn(t *testing.T) {
	for _, want := range []Bridge{Operators, IngressFilter, WaypointFilter} {
		for _, own := range [][]string{nil, {"ip_proto=6", "tcp_dst=22"}} {
			if got, text := BridgeOf(&pb.Flow{Match: &pb.Match{Other: want.Conditions(own...)}}); got != want || text != strings.Join(own, ",") {
				t.Errorf("a flow of %q with %q is of %q with %q", want, own, got, text)
			}
		}
	}
}

func FuzzFactOf(f *testing.F) {
	for _, sample := range samples {
		f.Add(sample.Entry().Key, "")
	}
	f.Fuzz(func(t *testing.T, key, value string) {
		e := segment.Entry{Key: key, Value: value}
		if fact, ok := FactOf(e); ok && (fact.Entry() != e || fact.String() == "") {
			t.Errorf("%q is read as %#v", key, fact)
		}
	})
}
