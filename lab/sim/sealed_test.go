package sim

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The switch reports its entries through its neighbours, restarts, and reads them back. They fill over a page, so a query names one.
func TestNothingThatNeighboursRelayHoldsATag(t *testing.T) {
	t.Parallel()
	const entries = 2500
	s := deploy(t, 1, Reference, 6)
	s.converge(5 * time.Second)
	streams := map[uint64][]byte{}
	s.Network.Access.Tap = func(frame []byte) {
		var f pb.LinkFrame
		must.Pass(t, f.UnmarshalVT(frame))
		stream := f.GetRelay().GetStream()
		streams[stream] = append(streams[stream], f.GetRelay().GetData()...)
	}
	sw := s.Switches[0]
	s.Network.Access.Lines = map[*Switch]*Line{sw: {Up: Direction{Cut: true}, Down: Direction{Cut: true}}}

	var tags [][]byte
	for i := range uint32(entries) {
		leg := segment.Leg{Service: i + 1, Tag: s.Rand.Uint64()>>(64-segment.TagBits) | 1<<(segment.TagBits-1)}
		rule := segment.Rule{Service: leg.Service, Arrival: &leg, Deliver: new(segment.Delivery)}
		entry, tag := rule.Entry(), binary.AppendUvarint(nil, leg.Tag)
		if tags = append(tags, tag); !bytes.Contains([]byte(entry.Key), tag) {
			t.Fatal("an entry's key writes its tag in another way")
		}
		flow := must.Get(reporter.NewFlow(entry.Flow()))
		sw.flows[string(fact.AppendFlowKey(nil, 0, entry.Flow()))] = flow
		sw.agent.machine.SetFlow(s.clock(), flow, sw.newTag())
	}
	sw.agent.flush()
	s.converge(time.Minute)
	sw.startAgent()
	s.converge(time.Minute)

	var relayed []byte
	for _, data := range streams {
		relayed = append(relayed, data...)
	}
	if saved := s.Oracle.Top.View.Stream(sw.ID).Flows; saved < entries || len(relayed) < 2*entries*len(tags[0]) {
		t.Fatalf("%d entries are saved, and %d bytes were relayed", saved, len(relayed))
	}
	seen := 0
	for _, tag := range tags {
		if bytes.Contains(relayed, tag) {
			seen++
		}
	}
	if seen > 0 {
		t.Errorf("the neighbours have seen %d of %d tags", seen, entries)
	}
}
