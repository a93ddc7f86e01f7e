package probe_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/agent/internal/probe"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/signed/ping"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const delay = 5 * time.Millisecond

// pair is the two ends of a service, which are that far apart.
type pair struct {
	first, last *probe.Prober
	ping.Ends
	sent int
	// dark loses the probes, and darkBack their answers.
	dark, darkBack bool
}

func newPair(exit string) *pair {
	p, leg, payload := new(pair), segment.Leg{Service: 7, Tag: 99}, segment.Payload{Prefix: netip.MustParsePrefix("10.0.0.0/8")}
	end := func(r segment.Rule) *probe.Prober {
		return &probe.Prober{Signer: ping.Signer{Key: keys.Generate[keys.Switch]()}, Rule: func(key string) *segment.Rule {
			if key == r.Entry().Key {
				return &r
			}
			return nil
		}}
	}
	first := end(segment.Rule{Service: 7, Payload: payload, Ingress: &segment.Circuit{Port: "in"}, Send: &segment.Send{Leg: leg, Hops: segment.Hops{1}}})
	last := end(segment.Rule{Service: 7, Payload: payload, Arrival: &leg, Deliver: &segment.Delivery{Circuit: segment.Circuit{Port: exit}}})
	first.Send = func(s *segment.Send, _ uint64, content []byte) {
		if p.sent++; !p.dark {
			time.AfterFunc(delay, func() { last.Receive(s.Leg, content) })
		}
	}
	last.Send = func(s *segment.Send, _ uint64, content []byte) {
		if !p.darkBack {
			time.AfterFunc(delay, func() { first.Receive(s.Leg, content) })
		}
	}
	p.first, p.last, p.Ends = first, last, ping.Ends{First: first.Key.Public(), Last: last.Key.Public()}
	return p
}

func order(nonce uint64) *pb.PingOrder {
	return &pb.PingOrder{Nonce: nonce, Prefix: "10.0.0.0/8", From: &pb.ServiceEnd{Port: "in"}, To: &pb.ServiceEnd{Port: "out"}, HopsBack: []uint32{1}}
}

func (p *pair) ping(from ident.Member, o *pb.PingOrder) *pb.PingResult {
	results := make(chan *pb.PingResult, 1)
	p.first.Ping(from, o, func(r *pb.PingResult) { results <- r })
	return <-results
}

func TestNoControllerCanAlterAResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair("out")
		good := p.ping(1, order(1))
		if answered, err := p.Check(ident.Cluster{}, order(1), good); !answered || err != nil || good.RoundTripUs != 10_000 {
			t.Fatalf("%v gives %v, %v", good, answered, err)
		}
		p.dark = true
		lost := p.ping(1, order(2))
		if answered, err := p.Check(ident.Cluster{}, order(2), lost); answered || err != nil {
			t.Fatalf("%v gives %v, %v", lost, answered, err)
		}
		p.dark = false
		if again := p.ping(2, order(2)); !proto.Equal(again, lost) || p.sent != 2 {
			t.Errorf("an order was carried out twice: %v", again)
		}
		for name, forge := range map[string]func(*pb.PingResult){
			"an old result":         func(r *pb.PingResult) { proto.Merge(r, good) },
			"an old far signature":  func(r *pb.PingResult) { r.FarSignature = good.FarSignature },
			"another round trip":    func(r *pb.PingResult) { r.RoundTripUs++ },
			"a refusal":             func(r *pb.PingResult) { r.Refusal = "no" },
			"another order's probe": func(r *pb.PingResult) { r.Order.HopsBack[0]++; r.Signature = p.ping(3, r.Order).Signature },
		} {
			forged := proto.CloneOf(lost)
			forge(forged)
			if _, err := p.Check(ident.Cluster{}, order(2), forged); err == nil {
				t.Errorf("%s passes", name)
			}
		}
		// Nor can the first switch say alone that a probe arrived.
		if answered, _ := p.Check(ident.Cluster{}, order(9), p.first.Sign(&pb.PingResult{Order: order(9), FarSignature: p.first.Arrived(order(9))})); answered {
			t.Error("the first switch's word is taken for the last one's")
		}
	})
}

func TestTheLastSwitchSaysWhetherAProbeArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair("out")
		ask := func(question *pb.PingOrder) (r *pb.PingResult) {
			p.last.Ping(1, question, func(got *pb.PingResult) { r = got })
			return r
		}
		early := ask(ping.Question(order(1), 7))
		p.darkBack = true
		if r := p.ping(1, order(1)); r.FarSignature != nil {
			t.Fatalf("the answer came: %v", r)
		}
		p.dark = true
		p.ping(1, order(2))
		for nonce, want := range map[uint64]bool{1: true, 2: false} {
			question := ping.Question(order(nonce), 8)
			if arrived, err := p.Check(ident.Cluster{}, question, ask(question)); arrived != want || err != nil || p.sent != 2 {
				t.Errorf("of probe %d it says %v, %v, and %d were sent", nonce, arrived, err, p.sent)
			}
		}
		question := ping.Question(order(1), 9)
		for name, forged := range map[string]*pb.PingResult{"an answer from before the probe": early, "the first switch's word": p.first.Sign(&pb.PingResult{Order: question})} {
			if _, err := p.Check(ident.Cluster{}, question, forged); err == nil {
				t.Errorf("%s passes", name)
			}
		}
	})
}

func TestAProbeThatWouldLeaveByAnotherPortIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if r := newPair("elsewhere").ping(1, order(1)); r.FarSignature != nil {
			t.Errorf("the result is %v", r)
		}
	})
}

func TestAControllerUsesUpOnlyItsOwnShareOfProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair("out")
		for i := range uint64(10_000) {
			p.first.Ping(1, order(i), func(*pb.PingResult) {})
			time.Sleep(time.Millisecond)
		}
		if p.sent > 221 || p.ping(2, order(1<<20)).FarSignature == nil {
			t.Errorf("%d probes were sent in 10 s, or another controller's was lost", p.sent)
		}
	})
}
