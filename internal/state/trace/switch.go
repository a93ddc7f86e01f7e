package trace

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Switch is what one has reported.
type Switch struct {
	// bridges has the flows of each but Cairn's.
	bridges [foreign.Cairns]table
	links   map[string]link

	facts              foreign.Facts
	isBridge, isRouter bool
	// OldRules counts its flows that are of the pipeline before Cairn had a bridge of its own. Nothing is known of what they do.
	OldRules int
	// Unread says what its agent cannot read, and Hidden what else may decide the fate of its packets. Both are in order.
	Unread, Hidden []string
	// Unrecorded says that the view has not kept some of its entries, as they came before the upgrade was finalized.
	Unrecorded bool
	// shared has the VLANs of each tenant's port that are the operator's, and appliance the ports of that.
	shared    map[string][]uint16
	appliance []string
	// gateways has those of each port and family.
	gateways map[foreign.Fact][]foreign.Fact
	// handing has the destinations of the operator's flows that may hand packets over.
	handing []netip.Prefix

	entries    []segment.Entry
	conditions map[segment.Condition]bool
	// open has the adopted ports that the switch's own Linux is not kept off.
	open []string
	// cutOff says that the appliance is.
	cutOff bool
	// claims has those on each circuit, as flows with their lengths for priorities.
	claims   map[segment.Circuit]*table
	arrivals map[segment.Leg]*segment.Rule

	ready, learnt bool
}

func (sw *Switch) add(f *pb.Flow, outputs map[string]*details) {
	if e, isEntry := segment.EntryOf(f); isEntry {
		sw.entries = append(sw.entries, e)
		return
	}
	switch bridge, conditions := foreign.BridgeOf(f); {
	case f.Table == evidence.MaxTable && f.Priority == 0 && f.Cookie == 0 && len(f.Actions) == 0 && f.Match.SizeVT() == 0:
		sw.Unrecorded = true
	case bridge == foreign.Operators && isTrap(f):
		sw.isBridge = true
	case bridge == foreign.Operators && fact.Cairns(f.Cookie):
		sw.OldRules++
	default:
		prefix, _ := evidence.ParsePrefix(f.GetMatch().GetPrefix()) // The voters checked it.
		sw.bridges[bridge].add(entry{key{f.Table, f.GetMatch().GetLabel(), prefix}, f.Priority, detailsOf(f, conditions, outputs)})
	}
}

func isTrap(f *pb.Flow) bool {
	return f.Cookie == foreign.TrapCookie && len(f.Actions) == 1 && f.Actions[0].GetOther() == foreign.ToAgent &&
		strings.Contains(f.GetMatch().GetOther(), "eth_type="+typeLinkFrame)
}

// prepare decodes the entries, and sorts what is looked up.
func (sw *Switch) prepare() {
	for _, e := range sw.entries {
		if known, isFact := foreign.FactOf(e); isFact {
			sw.addFact(known)
		} else if kind := segment.KindOf(e.Key); kind != segment.KindBackup && kind != segment.KindMembers {
			sw.addItem(e)
		}
	}
	for i := range sw.bridges {
		sw.bridges[i].sort()
	}
	for _, t := range sw.claims {
		t.sort()
	}
	slices.Sort(sw.Unread)
	slices.Sort(sw.Hidden)
	sw.Unread = slices.Compact(sw.Unread)
	if sw.isBridge && len(sw.claims) > 0 {
		for _, e := range sw.bridges[foreign.Operators].entries {
			if slices.ContainsFunc(e.actions, mayHandOver) {
				sw.handing = append(sw.handing, e.prefix)
			}
		}
	}
}

func (sw *Switch) addFact(f foreign.Fact) {
	put((*map[foreign.Fact]bool)(&sw.facts), f, true)
	switch f.Trait {
	case foreign.IsBridge, foreign.HandsOver, foreign.Adopted: // These may be reported first.
		sw.isBridge = true
	case foreign.IsRouter:
		sw.isRouter = true
	case foreign.Unread:
		sw.Unread = append(sw.Unread, f.Text)
	case foreign.InBand, foreign.Mirrors, foreign.FailsOpen:
		sw.Hidden = append(sw.Hidden, cmp.Or(f.Bridge.String(), "the operator's bridge")+" "+f.String())
	case foreign.Shares:
		put(&sw.shared, f.Port, append(sw.shared[f.Port], f.Number))
	case foreign.Appliance:
		sw.appliance = append(sw.appliance, f.Port)
	case foreign.IPv4Gateway, foreign.IPv6Gateway:
		of := foreign.Fact{Port: f.Port, Trait: f.Trait}
		put(&sw.gateways, of, append(sw.gateways[of], f))
	}
}

func (sw *Switch) addItem(e segment.Entry) {
	// A nested claim gives way to its own rule, and takes its packets from all wider ones.
	claim := func(c segment.Claim, rule *segment.Rule, rank uint32) {
		if sw.claims[c.Circuit] == nil {
			put(&sw.claims, c.Circuit, new(table))
		}
		sw.claims[c.Circuit].add(entry{key{prefix: c.Payload.Prefix}, 2*uint32(c.Payload.Prefix.Bits()+1) + rank, &details{rule: rule}})
	}
	switch item, _ := e.Item(); item := item.(type) {
	case segment.Condition:
		put(&sw.conditions, item, true)
		switch item.Kind {
		case segment.ApplianceCutOff:
			sw.cutOff = true
		case segment.HostOpen:
			sw.open = append(sw.open, item.Port)
		case segment.ForeignFlows:
			sw.Hidden = append(sw.Hidden, "another program has lately written flows in Cairn's bridge")
		case segment.TableFull:
			sw.Hidden = append(sw.Hidden, "Cairn's bridge has no room for some flows")
		}
	case segment.Claim:
		claim(item, nil, 0)
	case segment.Rule:
		if item.Ingress != nil {
			claim(segment.Claim{Circuit: *item.Ingress, Payload: item.Payload}, &item, 1)
		} else {
			put(&sw.arrivals, *item.Arrival, &item)
		}
	default:
		sw.Unread = append(sw.Unread, "what a later release reports")
	}
}

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// isOpaque reports whether its operator's bridge may do anything with any packet.
func (sw *Switch) isOpaque() bool { return sw.OldRules > 0 || sw.Unrecorded }

// IsUnseen reports whether the switch may forward by something that the view does not hold.
func (sw *Switch) IsUnseen() bool { return sw.isOpaque() || len(sw.Unread)+len(sw.Hidden) > 0 }

// mayDivert reports whether a bridge may send a frame of some type on by no flow.
func (sw *Switch) mayDivert(b foreign.Bridge, ethType string) bool {
	has := func(t foreign.Trait) bool { return sw.facts[foreign.Fact{Trait: t, Bridge: b}] }
	return sw.isBridge && (len(sw.Unread) > 0 || has(foreign.Mirrors) || has(foreign.FailsOpen) || has(foreign.InBand) && (ethType == typeIPv4 || ethType == typeARP))
}

// outer returns the port that a twin stands in for, and any other as it is.
func (sw *Switch) outer(port string) string {
	if adopted, isTwin := strings.CutSuffix(port, foreign.TwinSuffix); isTwin && (sw.facts.Has(adopted, foreign.Twinned) || len(sw.shared[adopted]) > 0) {
		return adopted
	}
	return port
}

// lacks reports whether a circuit's port is missing or dark.
func (sw *Switch) lacks(port string) bool {
	return sw.conditions[segment.Condition{Kind: segment.PortMissing, Port: port}] || sw.conditions[segment.Condition{Kind: segment.PortDark, Port: port}]
}

// admits reports whether services' packets may come in by a link that is up.
func (sw *Switch) admits(port string) bool {
	has := func(kind segment.ConditionKind, port string) bool {
		return sw.conditions[segment.Condition{Kind: kind, Port: port}]
	}
	return has(segment.Forwards, "") && !has(segment.GateShut, port) && !has(segment.NoRoom, port)
}

func mayHandOver(a *pb.Action) bool {
	text := a.GetOther()
	return a.GetOutput() == foreign.ToCairn || text != "" && !strings.HasPrefix(text, track) && !new(carriage).undergo(text, new(Packet))
}

// mayHandOver reports whether the operator's bridge may hand over some packet for a prefix.
func (sw *Switch) mayHandOver(p netip.Prefix) bool {
	return sw.IsUnseen() || slices.ContainsFunc(sw.handing, func(h netip.Prefix) bool { return !h.IsValid() || !p.IsValid() || h.Overlaps(p) })
}

// hostPorts names, in order, the ports with no link that the operator's flows name. The view does not list a bridge's others.
func (sw *Switch) hostPorts() []string {
	ports := map[string]bool{}
	var last *details
	for _, e := range sw.bridges[foreign.Operators].entries {
		if e.details != last {
			last, ports[sw.outer(e.inPort)] = e.details, true
			for _, action := range e.actions {
				ports[sw.outer(action.GetOutput())] = true
			}
		}
	}
	for port := range sw.shared {
		ports[port] = true
	}
	maps.DeleteFunc(ports, func(port string, _ bool) bool {
		_, linked := sw.links[port]
		return linked || port == "" || sw.isHandOver(port) || !sw.facts.Takes(port)
	})
	return slices.Sorted(maps.Keys(ports))
}

func (sw *Switch) isHandOver(port string) bool {
	return port == foreign.ToCairn && sw.facts.Has("", foreign.HandsOver)
}
