package blackbox

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func memberKey(id uint32) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(id)}, ed25519.SeedSize))
}

func sampleRoster() []byte {
	roster := &pb.Roster{Epoch: 1}
	for id := uint32(1); id <= 7; id++ {
		roster.Members = append(roster.Members, &pb.Member{Id: id, Key: memberKey(id)[ed25519.SeedSize:]})
	}
	return get(roster.MarshalVT())
}

func certify(h header, voters ...uint32) []byte {
	c := &pb.Certificate{Header: encode(h)}
	for _, id := range voters {
		vote := &pb.Endorsement{Member: id}
		vote.Signature, c.Votes = ed25519.Sign(memberKey(id), commitVote(nil, sampleRoster(), h, vote)), append(c.Votes, vote)
	}
	return get(c.MarshalVT())
}

var sampleBlock = header{Epoch: 1, Height: 5, Root: [32]byte{5}}

// second returns the first millisecond of one.
func second(n int) span {
	began := moment(n) * time.Second
	return span{began, began + time.Millisecond}
}

func put(name, prefix, from, to string) *pb.Operation {
	return &pb.Operation{Put: &pb.ServiceSpec{Name: name, Prefix: prefix, From: &pb.ServiceEnd{Switch: from}, To: &pb.ServiceEnd{Switch: to}}}
}

// save adds a write that was applied in version 5.
func (r *record) save(application string, number uint64, operations ...*pb.Operation) {
	id := portName(len(r.Writes))
	operations = append(operations, &pb.Operation{Remove: id})
	r.Writes = append(r.Writes, write{second(1), client.Saved{Revision: number, Version: 5, Root: sampleBlock.Root}, id, application, operations, "", saved, applied})
	r.Archived = append(r.Archived, archived{Write: &pb.Write{Application: application, Number: number, Operations: slices.Clone(operations)}, Version: 5, Result: applied})
}

// supersede has the last write name one that is not there, and be given up.
func (r *record) supersede() {
	a := &r.Archived[len(r.Archived)-1]
	a.Write.Nonce, a.Superseded, a.Result = binary.BigEndian.Uint64([]byte("follnone")), true, 0
	r.Writes[len(r.Writes)-1].Outcome = failed
}

// sample is a right record of a triangle, whose switch s2 is the firewall. Version 5 saves a cost, a flow and two writes, in the second from 1 s.
func sample() *record {
	r := &record{Network: network{LinksAt: make([][]int, 3)}, Trust: get((&pb.Trust{Roster: sampleRoster()}).MarshalVT())}
	for sw := range 3 {
		r.Network.wire(sw, (sw+1)%3, 1)
	}
	at, asOf := second(1), client.AsOf{Version: 5, Root: sampleBlock.Root}
	r.Steps = [][]step{{{0, 1}}, {{0, 1}, {at.Began, 4}}, {{0, 1}}, {{0, 0}, {at.Began, 1}}}
	r.Updates = []update{{1, 1, 1, at.Began, at.Ended, 5, false}, {0, 3, 1, at.Began, at.Ended, 5, false}}
	r.Signed, r.Receipts = []report{{0, 2, at.Began}}, []receipt{{report{0, 2, at.Ended}, 5, asOf.Root}}
	r.Certificates = [][]byte{certify(sampleBlock, 1, 2, 3, 4, 5)}
	r.save("bank", 1, put("a", contested, "s0", "s2"))
	r.save("bank", 2, put("a", contested, "s0", "s2"))
	r.save("shop", 1, put("v", "10.0.0.0/24", "s0", "s2"))
	r.supersede()
	r.Reads = []read{
		{span: second(2), AsOf: asOf, Kind: "network", Facts: map[int]uint64{0: 1, 1: 4, 2: 1}, Streams: map[int]uint64{0: 2}, Last: true},
		{span: second(3), AsOf: asOf, Routes: []route{{"s0", "s1", 3, []string{"s0", "s2", "s0", "s1"}, []string{"p2", "p2", "p0"}}}},
		{span: second(4), AsOf: asOf, Services: map[string]services{"bank": {"a": {contested, "s0", "s2", 1}}}},
		{span: second(5), AsOf: client.AsOf{Version: 4, Stale: true}, Client: 1, Facts: map[int]uint64{1: 1}},
		{span: second(6), Err: "nobody answers"},
	}
	r.Lapses = []span{{4 * time.Second, 10 * time.Second}}
	r.Blackouts = r.Lapses
	r.Walks = []walk{{Path: []int{0, 2, 1}, Filters: []int{2}, Delivered: true}}
	r.Outages, r.Liars, r.Blamed = []span{{4 * time.Second, 9 * time.Second}}, []string{"c1"}, []string{"c1 is convicted"}
	return r
}

func TestEachRuleCatchesADoctoredRecord(t *testing.T) {
	if breaches := judge(sample(), true).breaches; len(breaches) > 0 {
		t.Fatalf("the right record is judged wrong: %q", breaches)
	}
	type doctors map[string]func(*record)
	all := map[rule]doctors{
		agreement: {
			"a read's root":  func(r *record) { r.Reads[1].Root[1]++ },
			"a write's root": func(r *record) { r.Writes[0].Root[1]++ },
			"two values":     func(r *record) { r.Reads[1].Facts = map[int]uint64{1: 1} },
			"two routes":     func(r *record) { r.Reads[2].Routes = []route{{Src: "s0", Dst: "s1"}} },
			"a rival block": func(r *record) {
				r.Certificates = append(r.Certificates, certify(header{Epoch: 1, Term: 2, Height: 5, Root: sampleBlock.Root}, 3, 4, 5, 6, 7))
			},
			"another parent": func(r *record) {
				r.Certificates = append(r.Certificates, certify(header{Epoch: 1, Height: 6}, 3, 4, 5, 6, 7))
			},
		},
		certificate: {
			"one voter twice": func(r *record) { r.Certificates[0] = certify(sampleBlock, 1, 2, 3, 4, 4) },
			"a stranger":      func(r *record) { r.Certificates[0] = certify(sampleBlock, 1, 2, 3, 4, 8) },
			"a false vote":    func(r *record) { r.Certificates[0][len(r.Certificates[0])-9]++ },
			"none":            func(r *record) { r.Certificates = nil },
		},
		evidence: {
			"an invented cost":       func(r *record) { r.Reads[3].Facts[1] = 9 },
			"an invented link":       func(r *record) { r.Reads[3].Strays = []string{"p9"} },
			"a cost before its time": func(r *record) { r.Reads[3].span, r.Reads[3].Facts[1] = second(0), 4 },
			"an unsigned report":     func(r *record) { r.Reads[0].Streams[0]++ },
			"an early receipt":       func(r *record) { r.Receipts[0].Position++ },
		},
		durability: {
			"a lost update": func(r *record) { r.Reads[3].Version = 6 },
			"a lost report": func(r *record) { r.Reads[0].Streams[0]-- },
		},
		settling: {
			"no word":       func(r *record) { r.Updates[0].Certified = never },
			"an unseen cut": func(r *record) { r.Steps[0] = append(r.Steps[0], step{time.Second, 0}) },
		},
		freshness: {"an old version": func(r *record) { r.Reads[3].Stale = false }},
		linearity: {
			"an old version": func(r *record) {
				r.Reads[3].Linearizable, r.Reads[3].Stale, r.Reads[3].Began = true, false, second(1).Ended
			},
			"a stale answer": func(r *record) { r.Reads[2].Linearizable, r.Reads[2].Stale = true, true },
		},
		monotony: {
			"going back":      func(r *record) { r.Reads[3].Client = 0 },
			"not at least":    func(r *record) { r.Reads[3].AtLeast = 5 },
			"another version": func(r *record) { r.Reads[3].At = 3 },
		},
		refusal: {
			"an update":    func(r *record) { r.Outages[0], r.Writes = span{0, 2 * time.Second}, nil },
			"a write":      func(r *record) { r.Outages[0], r.Updates = span{0, 2 * time.Second}, nil },
			"a fresh read": func(r *record) { r.Outages[0].Began = 3 * time.Second },
		},
		routing: {
			"round the firewall": func(r *record) {
				r.Reads[0].Facts[0], r.Reads[1].Routes[0] = 3, route{"s0", "s1", 3, []string{"s0", "s1"}, []string{"p0"}}
			},
			"a link that is down": func(r *record) { r.Reads[0].Facts[2] = 0 },
			"a dearer way":        func(r *record) { r.Reads[1].Routes[0] = route{"s1", "s2", 4, []string{"s1", "s2"}, []string{"p1"}} },
			"an unvouched link":   func(r *record) { r.Reads[0].Unvouched = []int{0} },
			"no route":            func(r *record) { r.Reads[1].Routes[0] = route{Src: "s0", Dst: "s1"} },
		},
		forwarding: {
			"a loop":    func(r *record) { r.Walks[0].Looped = true },
			"no filter": func(r *record) { r.Walks[0].Filters = []int{0} },
		},
		once: {
			"lost":            func(r *record) { r.Archived = r.Archived[:1] },
			"twice":           func(r *record) { r.Archived = append(r.Archived, r.Archived[1]) },
			"altered":         func(r *record) { r.Archived[1].Write.Operations[0] = put("a", contested, "s2", "s0") },
			"only superseded": func(r *record) { r.Writes[2].Outcome = saved },
			"said to fail":    func(r *record) { r.Writes[0].Outcome = failed },
			"another result":  func(r *record) { r.Writes[0].Result = conflict },
		},
		ordering: {
			"a gap":            func(r *record) { r.save("bank", 4) },
			"within a batch":   func(r *record) { r.Writes[0].After = r.Writes[1].ID },
			"against the time": func(r *record) { r.Writes[0].span = second(2) },
		},
		outcomes: {
			"a false condition":  func(r *record) { r.save("bank", 3, &pb.Operation{Remove: "a", IfRevision: new(uint64)}) },
			"another's traffic":  func(r *record) { r.save("shop", 2, put("b", contested, "s0", "s1")); r.Archived[3].Version++ },
			"a foreign end":      func(r *record) { r.save("bank", 3, put("b", "10.1.0.0/24", "s0", "s1")) },
			"a foreign prefix":   func(r *record) { r.save("bank", 3, put("b", "10.2.0.0/24", "s0", "s2")) },
			"wrongly superseded": func(r *record) { r.Archived[2].Write.Nonce = 7 },
			"out of its order":   func(r *record) { r.Archived[2].Superseded, r.Archived[2].Result = false, applied },
			"no outcome":         func(r *record) { r.Archived[2].Superseded = false },
			"no ground":          func(r *record) { r.Archived[1].Result = conflict },
			"past the quota": func(r *record) {
				for i := range 5 {
					r.save("bank", uint64(3+i), put(portName(i), contested, switchName(4+2*i), "s0"))
				}
			},
		},
		listing: {
			"a lost service":   func(r *record) { r.Reads[2].Services["bank"] = nil },
			"an early service": func(r *record) { r.Reads[3].Services = r.Reads[2].Services },
			"a superseded put": func(r *record) { r.Reads[2].Services["shop"] = services{"v": {"10.0.0.0/24", "s0", "s2", 1}} },
			"two owners":       func(r *record) { r.save("shop", 2, put("b", contested, "s0", "s1")) },
		},
		blame: {
			"an honest convict": func(r *record) { r.Liars = nil },
			"an alarm":          func(r *record) { r.Alarms = []string{"c1 ended"} },
		},
		motion: {
			"a stall after an outage": func(r *record) { r.Writes[0].span = span{5 * time.Second, 15 * time.Second} },
			"a stalled update":        func(r *record) { r.Updates[0].Certified = 15 * time.Second },
		},
		speed: {
			"a late update":              func(r *record) { r.Updates[0].Certified += promise },
			"a late write":               func(r *record) { r.Writes[0].Ended += promise },
			"a slow backlog":             func(r *record) { r.Updates[0].Issued, r.Updates[0].Certified = 5*time.Second, 11*time.Second },
			"a wait that an outage ends": func(r *record) { r.Writes[0].Ended = 10 * time.Second },
		},
		answering: {
			"in an outage":     func(r *record) { r.Blackouts = nil },
			"after a blackout": func(r *record) { r.Reads[4].span = second(11) },
		},
	}
	for _, broken := range rules {
		if len(all[broken]) == 0 {
			t.Errorf("nothing tries the rule that %s", broken)
		}
		for name, doctor := range all[broken] {
			r := sample()
			if doctor(r); len(judge(r, true).breaches[broken]) == 0 {
				t.Errorf("%q passes the rule that %s", name, broken)
			}
		}
	}
}
