// Package probe is a switch's part in a ping. The first switch sends a probe by its rule of the service, each stop passes it on by its
// own, and the last signs it and sends it back. Between stops the bridges forward it as they do a customer's packet.
// The way back may be one that nothing protects, so the last switch can also be asked whether a probe has arrived.
package probe

import (
	"net/netip"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/ping"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Each controller may have so many probes sent in a second, and as many at once. So a liar uses up only its own share.
const rate = 20

// Prober is safe for concurrent use.
type Prober struct {
	ping.Signer
	// Rule returns the one with a key by which the bridge forwards, or nil.
	Rule func(key string) *segment.Rule
	// Send starts a leg. It must not block.
	Send func(leg *segment.Send, hash uint64, content []byte)

	mu     sync.Mutex
	probes map[ident.Hash]*probe
	shares map[ident.Member]elapsed.Allowance
	// arrived has this switch's signature for each probe that has ended here, by its order's digest.
	arrived map[string][]byte
}

// probe is one that this switch has sent.
type probe struct {
	order  *pb.PingOrder
	sent   time.Time
	askers map[ident.Member]func(*pb.PingResult)
	result *pb.PingResult
}

// Ping carries out a controller's order. It may call answer on any goroutine.
func (p *Prober) Ping(from ident.Member, order *pb.PingOrder, answer func(*pb.PingResult)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.probes == nil {
		p.probes, p.shares = map[ident.Hash]*probe{}, map[ident.Member]elapsed.Allowance{}
	}
	id, share, now := ping.Digest(order), p.shares[from], time.Now()
	if known := p.probes[id]; known != nil {
		if known.askers[from] = answer; known.result != nil {
			answer(known.result)
		}
		return
	}
	if share.Ahead(now) >= time.Second { // The controller asks again.
		return
	}
	share.Spend(now, 1, rate)
	p.shares[from], p.probes[id] = share, &probe{order: order, sent: now, askers: map[ident.Member]func(*pb.PingResult){from: answer}}
	time.AfterFunc(ping.Patience, p.locked(func() { p.finish(id, new(pb.PingResult)) }))
	time.AfterFunc(ping.Memory, p.locked(func() { delete(p.probes, id) }))
	if len(order.About) > 0 {
		p.finish(id, &pb.PingResult{FarSignature: p.arrived[string(order.About)]})
	} else if first := p.ingress(order, order.From); first != nil {
		p.pass(first, &pb.PingResult{Order: order})
	} else {
		p.finish(id, &pb.PingResult{Refusal: "its first switch has no rule for it, or no bridge that works"})
	}
}

func (p *Prober) locked(do func()) func() {
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		do()
	}
}

// Receive takes a probe, or its answer, that has come to the end of a leg.
func (p *Prober) Receive(leg segment.Leg, content []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := new(pb.PingResult)
	if r.UnmarshalVT(content) != nil {
		return
	}
	if leg == (segment.Leg{}) {
		p.answered(r)
	} else if rule := p.Rule(segment.ArrivalKey(leg)); rule != nil {
		p.pass(rule, r)
	}
}

// pass does with a probe what a rule does with packets, but that it shows it to no filter and to no customer.
func (p *Prober) pass(rule *segment.Rule, r *pb.PingResult) {
	o := r.GetOrder()
	switch {
	case rule == nil:
	case rule.Send != nil:
		p.send(rule.Send, r)
	case r.FarSignature != nil:
		if rule.Deliver.Circuit == circuit(o, o.GetFrom()) {
			p.answered(r)
		}
	case rule.Deliver.Circuit == circuit(o, o.GetTo()):
		r.FarSignature = p.Arrived(o)
		p.remember(ping.Digest(o), r.FarSignature)
		p.answer(r)
	}
}

func (p *Prober) remember(id ident.Hash, signature []byte) {
	if p.arrived == nil {
		p.arrived = map[string][]byte{}
	}
	p.arrived[string(id[:])] = signature
	time.AfterFunc(ping.Memory, p.locked(func() { delete(p.arrived, string(id[:])) }))
}

func (p *Prober) answer(r *pb.PingResult) {
	back := &segment.Send{}
	for _, hop := range r.Order.GetHopsBack() {
		back.Hops = append(back.Hops, segment.Adjacency(min(max(hop, 1), uint32(segment.Nowhere))))
	}
	switch {
	case r.Order.GetPrefix() == netfile.Line:
		p.pass(p.ingress(r.Order, r.Order.To), r)
	case len(back.Hops) == 0:
		p.answered(r)
	case back.Hops.Size() <= segment.MaxLegSize:
		p.send(back, r)
	}
}

func (p *Prober) send(leg *segment.Send, r *pb.PingResult) {
	content, _ := r.MarshalVT() // It never fails.
	p.Send(leg, r.Order.GetNonce(), content)
}

func (p *Prober) answered(r *pb.PingResult) {
	if id := ping.Digest(r.GetOrder()); p.probes[id] != nil {
		p.finish(id, &pb.PingResult{FarSignature: r.FarSignature, RoundTripUs: uint32(time.Since(p.probes[id].sent).Microseconds())}) //nolint:gosec // It is some seconds at most.
	}
}

func (p *Prober) finish(id ident.Hash, r *pb.PingResult) {
	if sent := p.probes[id]; sent != nil && sent.result == nil {
		r.Order = sent.order
		sent.result = p.Sign(r)
		for _, answer := range sent.askers {
			answer(r)
		}
	}
}

func (p *Prober) ingress(o *pb.PingOrder, at *pb.ServiceEnd) *segment.Rule {
	prefix, _ := netip.ParsePrefix(o.GetPrefix()) // A line has none.
	return p.Rule(segment.IngressKey(segment.Claim{Circuit: circuit(o, at), Payload: segment.Payload{Prefix: prefix}}))
}

func circuit(o *pb.PingOrder, at *pb.ServiceEnd) segment.Circuit {
	if at.GetVlan() == 0 && o.GetPrefix() == netfile.Line {
		return segment.Circuit{Port: at.GetPort(), VLAN: segment.WholePort}
	}
	return segment.Circuit{Port: at.GetPort(), VLAN: segment.VLAN(min(at.GetVlan(), uint32(segment.WholePort)))}
}
