package trace

import (
	"fmt"
	"net"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// move is a step's part in Cairn's bridge.
type move struct {
	// out is the port, or the filter's bridge, that the packet goes to.
	out      string
	crossing fabric.Crossing
	deed     deed
	// claims says that the bridge asks here whose the packet is, of those in that VLAN.
	claims      bool
	circuitVLAN uint16
}

type deed uint8

const (
	noDeed deed = iota
	toIngressFilter
	toAppliance
	toWaypoint
	toLink
	toBackup
	toCircuit
)

// describe returns a flow that says what the bridge has done.
func (s *Step) describe() *pb.Flow {
	match := &pb.Match{Other: fmt.Sprint("service:", s.rule.Service)}
	if s.claims {
		match.Prefix = evidence.PrefixBytes(s.rule.Payload.Prefix)
	}
	flow := &pb.Flow{Match: match}
	say := func(action ...any) {
		flow.Actions = append(flow.Actions, &pb.Action{Kind: &pb.Action_Other{Other: fmt.Sprint(action...)}})
	}
	switch s.deed {
	case toIngressFilter, toWaypoint:
		say("filter")
	case toAppliance:
		say("appliance")
	case toBackup:
		say("backup_path")
	case toCircuit:
		if vlan := s.rule.Deliver.Circuit.VLAN; vlan != segment.Untagged && vlan != segment.WholePort {
			say("set_vlan:", vlan)
		}
		if mac := s.rule.Deliver.MAC; mac != [6]byte{} {
			say("address_to:", net.HardwareAddr(mac[:]))
		}
	}
	if s.out != "" {
		flow.Actions = append(flow.Actions, &pb.Action{Kind: &pb.Action_Output{Output: s.out}})
	}
	return flow
}

// do appends a step with a deed, and returns the next at that switch.
func do(steps []Step, at Step, d deed, out string) (_ []Step, next Step) {
	at.deed, at.out = d, out
	return append(steps, at), Step{End: at.End, Bridge: foreign.Cairns, carriage: at.carriage}
}

// claimOf returns the narrowest claim on a packet at a circuit's port, or nil. One whose tag is not known is taken to have none.
func (f *follower) claimOf(at *Step, port string) *entry {
	claims := f.Switch(at.Switch).claims
	if len(claims) == 0 || at.tagged && !at.tag.Known {
		return nil
	}
	for _, vlan := range [...]segment.VLAN{segment.VLAN(at.tag.VLAN), segment.WholePort} {
		if t := claims[segment.Circuit{Port: port, VLAN: vlan}]; t != nil {
			if found := f.consult(t).matching(at, &f.packet); len(found) > 0 {
				return found[0]
			}
		}
	}
	return nil
}

// claim goes on from where Cairn's bridge takes a packet from a circuit. The hand-over has no port.
func (f *follower) claim(steps []Step, at Step, port string) {
	sw, claim := f.Switch(at.Switch), f.claimOf(&at, port)
	at.claims, at.circuitVLAN = true, at.tag.VLAN
	switch {
	case sw.lacks(port) || !sw.facts.Takes(port):
		f.end(append(steps, at), NotTaken)
	case claim == nil || claim.rule == nil || at.departed || at.spent && claim.prefix.IsValid():
		f.end(append(steps, at), NoRule)
	case port == "" && at.entered && sw.isBridge && !sw.mayHandOver(claim.prefix):
		f.end(append(steps, at), NotHandedOver)
	default:
		if at.rule, at.tagged, at.tag = claim.rule, false, (Tag{at.tag.VLAN, true}); at.rule.Screen != nil && sw.facts.Has(port, foreign.Filtered) {
			f.toFilter(steps, at, foreign.IngressFilter, toIngressFilter)
		} else {
			f.inspect(steps, at)
		}
	}
}

func (f *follower) toFilter(steps []Step, at Step, filter foreign.Bridge, d deed) {
	sw := f.Switch(at.Switch)
	switch steps, _ = do(steps, at, d, filter.String()); {
	case sw.facts[foreign.Fact{Trait: foreign.Shut, Bridge: filter}]:
		f.end(steps, FilterShut)
	case len(sw.bridges[filter].entries) == 0:
		f.end(steps, NoFilter)
	default:
		f.look(steps, Step{End: End{at.Switch, filter.Port()}, Bridge: filter, carriage: at.carriage})
	}
}

// fromFilter goes on with a packet that the last step has sent back. An IP packet must still show whose it is.
func (f *follower) fromFilter(steps []Step, c carriage) {
	last := &steps[len(steps)-1]
	var sent *Step
	for i := len(steps) - 1; sent == nil; i-- {
		if !steps[i].inFilter() {
			sent = &steps[i]
		}
	}
	at := Step{End: sent.End, Bridge: foreign.Cairns, carriage: sent.carriage}
	at.doubtful = c.doubtful
	switch isIP := c.rule.Payload.Prefix.IsValid(); {
	case isIP && (c.readdressed || len(c.labels) > 0):
		f.end(steps, Dropped)
	case c.tag != sent.tag:
		f.end(steps, Unknown)
	case last.Bridge == foreign.IngressFilter:
		f.inspect(steps, at)
	default:
		f.leave(steps, at)
	}
}

// inspect takes a packet through the waypoint, if its rule asks for that. A switch that is no bridge says only whether it has lost its filter.
func (f *follower) inspect(steps []Step, at Step) {
	if at.rule.Payload.Prefix.IsValid() {
		at.tag = untagged
	}
	sw := f.Switch(at.Switch)
	if at.rule.Filter == nil {
		f.leave(steps, at)
		return
	}
	filters := sw.isBridge
	if len(sw.appliance) > 0 || sw.cutOff {
		steps, at = do(steps, at, toAppliance, "")
		filters = slices.ContainsFunc(sw.appliance, func(port string) bool { return sw.facts.Has(port, foreign.Filtered) })
	}
	switch {
	case sw.cutOff:
		f.end(steps, PortDown)
	case filters:
		f.toFilter(steps, at, foreign.WaypointFilter, toWaypoint)
	case sw.isBridge:
		f.leave(steps, at)
	default:
		if steps, at = do(steps, at, toWaypoint, ""); sw.conditions[segment.Condition{Kind: segment.FilterLost}] {
			f.end(steps, NoFilter)
		} else {
			f.leave(steps, at)
		}
	}
}

// leave starts the next leg, or delivers the packet.
func (f *follower) leave(steps []Step, at Step) {
	if at.rule.Send != nil {
		f.travel(steps, at)
		return
	}
	sw, to := f.Switch(at.Switch), at.rule.Deliver
	c := carriage{
		labels: at.labels, tag: Tag{uint16(to.Circuit.VLAN), to.Circuit.VLAN != segment.WholePort}, doubtful: at.doubtful, departed: true,
		spent:     at.rule.Payload.Prefix.IsValid(),
		broadcast: sw.isBridge && to.MAC == [6]byte{} && at.rule.Payload.Prefix.IsValid(),
	}
	port := to.Circuit.Port
	if port == "" {
		port = foreign.HandOver
	}
	switch steps, _ = do(steps, at, toCircuit, port); {
	case sw.lacks(to.Circuit.Port):
		f.end(steps, PortDown)
	case to.Circuit.Port == "" && sw.isBridge:
		f.look(steps, Step{End: End{at.Switch, foreign.ToCairn}, carriage: c})
	default:
		f.deliver(steps, port, c)
	}
}

// travel follows a leg, by the fabric's word on each of its hops.
func (f *follower) travel(steps []Step, at Step) {
	send := at.rule.Send
	if f.fabric() == nil {
		f.end(append(steps, at), Unknown)
		return
	}
	from, _ := f.fabric().View().Plan().Named(at.Switch)
	f.learnWay(from, send.Hops)
	var room [32]fabric.Crossing
	crossings, _, whole := f.fabric().AppendCrossings(room[:0], from, send.Class, send.Hops)
	for ride := (fabric.Ride{}); len(crossings) > 0; {
		x := crossings[0]
		passage := ride.Take(f.passage(x))
		if len(f.fabric().Links(x.Switch, x.Hop)) == 0 { // A later view has come meanwhile.
			f.end(append(steps, at), Unknown)
			return
		}
		if passage.Way == fabric.RoundLink || passage.Way == fabric.RoundSwitch {
			steps, at = f.detour(steps, at, x.Switch, f.backup(x))
		} else if steps, at = f.cross(steps, at, x, toLink); passage.Way == fabric.Cut {
			if f.end(steps, LinkDown); !f.auditing {
				return
			}
			at.doubtful = true
		} else if passage.Way == fabric.Lost && (!passage.Withheld || !f.stillCarries(&steps[len(steps)-1], at.End)) {
			f.end(steps, LinkShut)
			return
		}
		crossings = crossings[passage.Hops():]
	}
	switch next := f.Switch(at.Switch).arrivals[send.Leg]; {
	case !whole:
		f.end(append(steps, at), Dropped)
	case next == nil:
		f.end(append(steps, at), NoRule)
	default:
		at.rule = next
		f.inspect(steps, at)
	}
}

// stillCarries reports whether a link that the plan has barred is up, and neither end has shut it yet.
func (f *follower) stillCarries(from *Step, to End) bool {
	far, up, _ := f.link(from.Switch, from.out)
	return up && far == to && f.Switch(from.Switch).admits(from.out) && f.Switch(to.Switch).admits(to.Port)
}

// cross appends the step by which a packet takes a hop, on the first of its links that carries, and returns the next switch's.
func (f *follower) cross(steps []Step, at Step, x fabric.Crossing, d deed) (_ []Step, next Step) {
	fab := f.fabric()
	links, p := fab.Members(x.Switch, x.Hop), fab.View().Plan()
	if len(links) == 0 {
		links = fab.Links(x.Switch, x.Hop)
	}
	live := max(0, slices.IndexFunc(links, func(id uint32) bool { return fab.LinkState(id).Carries() }))
	wire := p.Link(links[live]).From(x.Switch)
	at.crossing = x
	steps, next = do(steps, at, d, wire.Port)
	next.End, next.entered = End{p.Switch(wire.Peer).Name, wire.PeerPort}, true
	return steps, next
}

// detour is cross for the hops of a backup, as far as they carry.
func (f *follower) detour(steps []Step, at Step, from ident.Switch, hops segment.Hops) (_ []Step, next Step) {
	for _, a := range hops {
		peer, state, _ := f.fabric().Hop(from, a)
		if !state.Carries() {
			break
		}
		steps, at = f.cross(steps, at, fabric.Crossing{Switch: from, BackupKey: fabric.BackupKey{Turn: segment.Turn{Hop: a}}}, toBackup)
		from = peer
	}
	return steps, at
}
