package bridge

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A service with no first port gets only what the operator's flows hand over. If those are lost, the operator's routes take its packets
// round its waypoints. So while they would, and no flow can hand them over, a flow in the operator's bridge drops them: a hold.
const (
	// holdCookie is outside the range of an earlier release's rules. So the view shows a hold as the flow that it is.
	holdCookie = 0xca13_0000_0000_0001
	// holdPriority, plus a prefix's length, stays below those of the flows that a move writes or asks for.
	holdPriority = 59800
)

// handed has the prefixes of the services that start at the hand-over and have a waypoint, and of those that end there.
type handed struct{ policed, delivered map[netip.Prefix]int }

func (h *handed) count(r *segment.Rule, delta int) {
	add := func(counts *map[netip.Prefix]int, holds bool) {
		if !holds || !r.Payload.Prefix.IsValid() {
			return
		} else if *counts == nil {
			*counts = map[netip.Prefix]int{}
		}
		if (*counts)[r.Payload.Prefix] += delta; (*counts)[r.Payload.Prefix] == 0 {
			delete(*counts, r.Payload.Prefix)
		}
	}
	add(&h.policed, r.Ingress != nil && r.Ingress.Port == "" && slices.ContainsFunc(r.Chain.Stops, func(s segment.Stop) bool { return s.Filter }))
	add(&h.delivered, r.Deliver != nil && r.Deliver.Circuit.Port == "")
}

// destinations has those of some flows.
type destinations map[netip.Prefix]bool

func (d destinations) add(f openflow.Flow, described *pb.Match) {
	if p, _ := evidence.ParsePrefix(described.GetPrefix()); p.IsValid() {
		d[p] = true
		return
	}
	named, typed := f.Match.Number(openflow.EthType)
	for _, zero := range [...]netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		all := netip.PrefixFrom(zero, 0)
		if family, _ := openflow.BoundFor(all).Number(openflow.EthType); !typed || named == family {
			d[all] = true
		}
	}
}

func (d destinations) overlap(p netip.Prefix) bool {
	for some := range d {
		if p.Overlaps(some) {
			return true
		}
	}
	return false
}

// isForControl reports whether a flow takes one protocol, or multicast frames, whatever their destination, and only switches them, or shows them to a controller.
// So a bridge treats DHCP or neighbour discovery, and not a service's packets.
func isForControl(f openflow.Flow, described *pb.Flow) bool {
	const multicast = 1 << 40
	_, oneProtocol := f.Match.Find(openflow.IPProto)
	to, _ := f.Match.Bits(openflow.EthDst)
	prefix, _ := evidence.ParsePrefix(described.Match.Prefix)
	return (oneProtocol || to&multicast != 0) && prefix.Bits() <= 0 &&
		!slices.ContainsFunc(described.Actions, func(a *pb.Action) bool { return mayHandOver(a) && !switching.MatchString(a.GetOther()) })
}

// switching matches the texts of those actions.
var switching = regexp.MustCompile(`(?i)^(output:)?(normal|flood|all|controller)\b`)

// stayingActions begin the texts of those that send a packet nowhere.
var stayingActions = []string{"set_field", "dec_nw_ttl", "set_nw_ttl", "push_vlan", "pop_vlan", "set_queue", "meter", "write_metadata", foreign.ClearInPort}

// mayHandOver takes a group, NORMAL or a controller to do so, since a hold must stop no service that works.
func mayHandOver(a *pb.Action) bool {
	text := a.GetOther()
	return a.GetOutput() == layout.FarHandover || text != "" && !slices.ContainsFunc(stayingActions, func(s string) bool { return strings.HasPrefix(text, s) })
}

// holds returns the changes that leave the operator's bridge with those that it needs, and the prefixes that those drop.
func (h *handed) holds(flows []openflow.Flow, names describe.Names) (changes []openflow.Change, held map[netip.Prefix]bool) {
	handing, routed := destinations{}, destinations{}
	held = map[netip.Prefix]bool{}
	have, operators := map[string]openflow.Flow{}, map[string]bool{}
	for _, f := range flows {
		if f.Cookie == holdCookie {
			have[f.Key()] = f
		}
		if f.Cookie == holdCookie || len(h.policed) == 0 {
			continue
		} else if f.Priority >= holdPriority {
			operators[f.Key()] = true
		}
		switch d := names.Flow(foreign.Operators, f); {
		case d.Match.InPort == layout.FarHandover:
		case slices.ContainsFunc(d.Actions, mayHandOver) && !isForControl(f, d):
			handing.add(f, d.Match)
		case slices.ContainsFunc(d.Actions, func(a *pb.Action) bool { return a.GetOutput() != "" }):
			routed.add(f, d.Match)
		}
	}
	for p := range h.policed {
		if handing.overlap(p) || !routed.overlap(p) {
			continue
		}
		held[p] = true
		for _, f := range h.holdsOf(p, names) {
			if key := f.Key(); !have[key].Equal(f) && !operators[key] {
				changes = append(changes, openflow.Change{Flow: f})
			}
			delete(have, f.Key())
		}
	}
	for _, f := range have {
		changes = append(changes, openflow.Change{Flow: f, Remove: true})
	}
	return changes, held
}

// holdsOf returns one for all ports. But if another service delivers such packets here, it returns one for each port but the hand-over.
func (h *handed) holdsOf(p netip.Prefix, names describe.Names) (all []openflow.Flow) {
	hold := openflow.Flow{Priority: uint16(holdPriority + p.Bits()), Cookie: holdCookie, Match: openflow.BoundFor(p)}
	if !slices.ContainsFunc(slices.Collect(maps.Keys(h.delivered)), p.Overlaps) {
		return []openflow.Flow{hold}
	}
	for n, name := range names {
		if f := hold; name != layout.FarHandover {
			f.Match = f.Match.With(openflow.Exactly(openflow.InPort, n))
			all = append(all, f)
		}
	}
	return all
}

// holder keeps the holds.
type holder struct {
	// handed is replaced, never changed. It is nil until the rules are known.
	handed atomic.Pointer[handed]
	due    chan struct{}
	// held has the prefixes that are dropped. It is replaced too.
	held atomic.Pointer[map[netip.Prefix]bool]
}

// conditions tells the view of those, so that their services do not count as carrying.
func (h *holder) conditions() (all []segment.Condition) {
	for p := range *cmp.Or(h.held.Load(), new(map[netip.Prefix]bool)) {
		all = append(all, segment.Condition{Kind: segment.Held, Port: p.String()})
	}
	return all
}

func (h *holder) set(now *handed) {
	if was := h.handed.Load(); was == nil || !maps.Equal(was.policed, now.policed) || !maps.Equal(was.delivered, now.delivered) {
		h.handed.Store(&handed{maps.Clone(now.policed), maps.Clone(now.delivered)})
		wake.Signal(h.due)
	}
}

// keepHolds returns when ctx ends, or the operator's bridge fails it. It takes at most a fifth of a core.
func (w *worker) keepHolds(ctx context.Context) error {
	const restPerWork = 4
	wake.Signal(w.holder.due)
	for noneLeft := false; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-w.holder.due:
		}
		began, h := time.Now(), w.holder.handed.Load()
		if h == nil || noneLeft && len(h.policed) == 0 && !w.operator.holdSeen.Swap(false) {
			continue
		}
		flows, names, listed := w.operator.watches[0].Listed()
		if noneLeft = false; !listed {
			continue
		}
		changes, held := h.holds(flows, names)
		if was := w.holder.held.Swap(&held); !maps.Equal(*cmp.Or(was, new(map[netip.Prefix]bool)), held) {
			wake.Signal(w.due)
		}
		if noneLeft = len(h.policed)+len(changes) == 0; len(changes) > 0 {
			if added := slices.IndexFunc(changes, func(c openflow.Change) bool { return !c.Remove }); added >= 0 {
				w.complaints.held.Do(func() {
					w.Log.Warn("no flow of your bridge hands a service's packets to "+layout.FarHandover+", so they are dropped until one does", "match", changes[added].Match)
				})
			}
			conn, err := w.Switch.Daemon.Connect(ctx, *w.operator.bridge.Load(), func(openflow.Event) {}, func(c *openflow.Conn) error { return c.Apply(changes) })
			if err != nil {
				return err
			}
			_ = conn.Close() // It says only that it was closed.
		}
		elapsed.Pause(ctx, max(yield, restPerWork*time.Since(began)))
	}
}
