package evidence

import (
	"bytes"
	"cmp"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var key = keys.FromSeed[keys.Switch]([32]byte{1})

func report(observations ...*pb.Observation) []byte {
	return SignReport(ident.Cluster{}, key, &pb.Report{Switch: 2, Generation: 1, Boot: 1, Seq: 1, Observations: observations})
}

func linkUp(low, high, cost uint32) *pb.Observation {
	statement, _ := (&pb.LinkStatement{Low: &pb.End{Switch: low, Port: "a"}, High: &pb.End{Switch: high, Port: "b"}, Cost: cost}).MarshalVT()
	return &pb.Observation{Kind: &pb.Observation_LinkUp{LinkUp: &pb.LinkUp{Statement: statement, Countersignature: Countersign(ident.Cluster{}, key, statement)}}}
}

func down(port string) *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_PortDown{PortDown: &pb.PortDown{Port: port, N: 1}}}
}

func flow(prefix []byte, actions ...*pb.Action) *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_FlowSet{FlowSet: &pb.Flow{Match: &pb.Match{Prefix: prefix}, Actions: actions}}}
}

var sample = report(linkUp(1, 2, 10), down("eth0"), flow(PrefixBytes(netip.MustParsePrefix("2001:db8::/32"))))

func TestParseGivesTheReportersEnd(t *testing.T) {
	e, err := Parse(sample)
	if err != nil {
		t.Fatal(err)
	}
	if l := e.Report.Links[0]; l.Own.Port != "b" || l.Peer.Switch != 1 || l.Cost != 10 || !key.Public().Verify(keys.Report, ident.Cluster{}, e.Digest, e.Signature) {
		t.Errorf("read %+v", l)
	}
}

func TestBadFormNamesItsCause(t *testing.T) {
	sign := func(r *pb.Report) []byte { return SignReport(ident.Cluster{}, key, r) }
	for cause, raw := range map[string][]byte{
		"1 to 1048576 bytes":       nil,
		"unknown kind of entry":    {9},
		"too short":                sample[:20],
		"malformed report":         sample[:len(sample)-1],
		"the limit is 32768":       report(slices.Repeat([]*pb.Observation{down(strings.Repeat("p", 64))}, 500)...),
		"the limit is 512":         report(slices.Repeat([]*pb.Observation{down("p")}, 513)...),
		"at most 64 link-ups":      report(slices.Repeat([]*pb.Observation{linkUp(1, 2, 1)}, 65)...),
		"boots count from 1":       sign(&pb.Report{Seq: 1}),
		"holds a nonce of 16":      sign(&pb.Report{Boot: 1}),
		"only a boot report":       sign(&pb.Report{Boot: 1, Seq: 1, Nonce: []byte{1}}),
		"not an end of the link":   report(linkUp(3, 4, 1)),
		"the lower first":          report(linkUp(2, 2, 1)),
		"a cost is at most":        report(linkUp(1, 2, MaxCost+1)),
		"has no name":              report(down("")),
		"not printable":            report(down("a\x1b[2J")),
		"malformed prefix":         report(flow([]byte{10, 0, 0, 0, 33})),
		"bits set past its length": report(flow([]byte{10, 0, 0, 1, 8})),
		"unknown kind of action":   report(flow(nil, &pb.Action{})),
		"unknown kind of observ":   report(&pb.Observation{}),
	} {
		if _, err := Parse(raw); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

func TestStreamsHaveNoGaps(t *testing.T) {
	at := Position{2, 5}
	for next, want := range map[Position]bool{{2, 6}: true, {3, 0}: true, {2, 5}: false, {2, 7}: false, {3, 1}: false, {4, 0}: false, {2, 0}: false, {1, 6}: false} {
		if next.Follows(at) != want {
			t.Errorf("%v follows %v: want %t", next, at, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sample)
	f.Add(SignRejoin(ident.Cluster{}, keys.FromSeed[keys.Controller]([32]byte{}), &pb.Rejoin{Member: 1, Incarnation: 2}))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if e, err := Parse(raw); err == nil && (e.Work() < SignatureWork || e.Work() > MaxBlockWork/4 || e.ID != ident.Sum(raw)) {
			t.Errorf("work %d, id %v", e.Work(), e.ID)
		}
	})
}

func FuzzParseAllEqualsParseAndTheLibrarysHashes(f *testing.F) {
	// These link-ups start as another kind, so no room is made for them beforehand.
	disguised := &pb.ReportOutline{Switch: 2, Boot: 1, Seq: 1}
	for cost := range uint32(5) {
		first, _ := down("p").MarshalVT()
		then, _ := linkUp(1, 2, cost).MarshalVT()
		disguised.Observations = append(disguised.Observations, append(first, then...))
	}
	body, _ := disguised.MarshalVT()
	f.Add(Wrap(KindReport, make([]byte, keys.SignatureSize), body), sample[:90], uint8(70))
	f.Add(report(down("p")), report(slices.Repeat([]*pb.Observation{linkUp(1, 2, 1)}, 20)...), uint8(33))
	f.Fuzz(func(t *testing.T, a, b []byte, count uint8) {
		raws, next := slices.Repeat([][]byte{a, sample, b}, 100)[:count], 0
		for i, got := range ParseAll(raws) {
			want, err := Parse(raws[next])
			if next++; i+1 != next || !reflect.DeepEqual(got, Parsed{want, err}) {
				t.Fatalf("entry %d: got %+v; want %+v, %v", i, got, want, err)
			}
			if e := got.Entry; e != nil && e.Report != nil {
				digests, links := []ident.Hash{e.ID, e.Digest}, e.Report.Links
				wanted := []ident.Hash{ident.Sum(e.Raw), ident.Sum(e.Body)}
				for _, o := range e.Report.Observations() {
					if up := o.GetLinkUp(); up != nil {
						digests, wanted, links = append(digests, links[0].Digest), append(wanted, ident.Sum(up.Statement)), links[1:]
					}
				}
				if !slices.Equal(digests, wanted) {
					t.Fatalf("entry %d has the hashes %v; want %v", i, digests, wanted)
				}
			}
		}
		if next != len(raws) {
			t.Errorf("%d of %d entries were yielded", next, len(raws))
		}
		var store Store
		for range 3 { // Each round parses into what the last has left, at other places.
			var kept []Parsed
			for raws = raws[len(raws)/7:]; len(kept) < len(raws); {
				kept = append(kept, store.Parse(raws[len(kept):], new([Together]Parsed))...)
			}
			for i, got := range kept {
				if want, err := Parse(raws[i]); !reflect.DeepEqual(got, Parsed{want, err}) {
					t.Fatalf("stored entry %d: got %+v; want %+v, %v", i, got, want, err)
				}
			}
			store.Release()
		}
	})
}

// An observation reads the same from reused memory as from new, however its fields repeat.
func FuzzReusedDecoderEqualsProtobuf(f *testing.F) {
	encode := func(o *pb.Observation) []byte {
		raw, _ := o.MarshalVT()
		return raw
	}
	flow := &pb.Flow{Priority: 7, Match: &pb.Match{InPort: "p"}, Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: "q"}}}}
	set, bare := encode(&pb.Observation{Kind: &pb.Observation_FlowSet{FlowSet: flow}}), encode(&pb.Observation{Kind: &pb.Observation_FlowSet{FlowSet: &pb.Flow{}}})
	remove := encode(&pb.Observation{Kind: &pb.Observation_FlowDelete{FlowDelete: flow}})
	// The last bytes of these only look like an output.
	lookalike := encode(&pb.Observation{Kind: &pb.Observation_FlowSet{FlowSet: &pb.Flow{Match: &pb.Match{Other: "\x22\x03\x0a\x01q"}}}})
	for _, raw := range [][]byte{lookalike, encode(linkUp(1, 2, 3)), encode(down("p")), remove, slices.Concat(encode(down("p")), set)} {
		f.Add(raw)
	}
	for _, raw := range [][]byte{nil, bare, set, slices.Concat(set, set), slices.Concat(set, remove), slices.Concat(set, remove, bare), set[:len(set)-1]} {
		f.Add(raw)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		var d decoder
		_, _ = d.decode(set)
		got, err := d.decode(raw)
		want := new(pb.Observation)
		if wantErr := want.UnmarshalVT(raw); (err == nil) != (wantErr == nil) {
			t.Fatalf("got error %v; want %v", err, wantErr)
		}
		for _, o := range []*pb.Observation{got, want} {
			if flow := cmp.Or(o.GetFlowSet(), o.GetFlowDelete()); flow != nil && flow.Match == nil {
				flow.Match = &pb.Match{}
			}
		}
		if err == nil && !bytes.Equal(encode(got), encode(want)) {
			t.Fatalf("got %v; want %v", got, want)
		}
	})
}
