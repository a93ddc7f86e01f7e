package ovs

import (
	"encoding/binary"
	"slices"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The fence drops every labelled frame that no gate has admitted, since a host could claim with a label to
// have passed the firewall. A gate takes the frames from one port whose source address is that link's token. It wipes
// the token, marks them, and has table 0 look at them again. A rule has the neighbour's token stamped on a frame just
// before it leaves. So a port is fenced from the moment that it exists, and against any newcomer, with no help from the agent.

// admitted is the bit of the last register that a gate sets.
const admitted = 31

var (
	markedAddress = openflow.Field{ID: openflow.EthDst, Masked: true, Data: []byte{mark, 0, 0, 0, 0, 0, markMask, 0, 0, 0, 0, 0}}
	isMPLS        = openflow.Exactly(openflow.EthType, typeMPLS)
	notAdmitted   = openflow.BitClear(openflow.LastRegister, admitted)

	// labelled matches every frame that bears a service's label.
	labelled   = openflow.Match{markedAddress, isMPLS}
	unadmitted = openflow.Match{markedAddress, isMPLS, notAdmitted}
	// noToken is the source address of a frame that has passed a gate.
	noToken = agent.Token{0x02, 0xca, 0x12}
	admit   = []openflow.Action{setSource(noToken), openflow.SetBit(openflow.LastRegister, admitted), openflow.Resubmit(0)}

	fence = openflow.Flow{Priority: rule.FencePriority, Cookie: rule.FenceCookie, Match: unadmitted}
	// addressed drops the other frames whose address could be a part of a label. An operator's flow might push the rest.
	addressed = openflow.Flow{Priority: fence.Priority - 1, Cookie: rule.FenceCookie, Match: openflow.Match{markedAddress, notAdmitted}}
	// stray drops the admitted labels that have no rule.
	stray = openflow.Flow{Priority: rule.LabelPriority - 1, Cookie: rule.FenceCookie, Match: labelled}
	// unstamped drops the frames for a port that has no stamp, since anyone may be on its cable.
	unstamped = openflow.Flow{Table: rule.StampTable, Priority: fence.Priority - 1, Cookie: rule.StampCookie, Match: labelled, Actions: []openflow.Action{openflow.Exit()}}
)

func setSource(t agent.Token) openflow.Action {
	return openflow.SetField(openflow.Exactly(openflow.EthSrc, t))
}

// gate also keeps a note for the agent's next run: how often the port's carrier has changed, and the neighbour.
func gate(n openflow.PortNumber, g agent.Gate, resets uint32) openflow.Flow {
	return openflow.Flow{
		Priority: trap.Priority - 1, Cookie: rule.FenceCookie,
		Match:   append(openflow.Match{openflow.Exactly(openflow.InPort, n), openflow.Exactly(openflow.EthSrc, g.In)}, unadmitted...),
		Actions: append([]openflow.Action{openflow.Note(append(binary.BigEndian.AppendUint32(nil, resets), g.Neighbour...))}, admit...),
	}
}

// stamp is looked up as if the frame had come in by the port that it is to leave by.
func stamp(n openflow.PortNumber, t agent.Token) openflow.Flow {
	return openflow.Flow{
		Table: rule.StampTable, Priority: fence.Priority, Cookie: rule.StampCookie,
		Match: append(openflow.Match{openflow.Exactly(openflow.InPort, n)}, labelled...), Actions: []openflow.Action{setSource(t)},
	}
}

// sendOn returns a rule's actions for an output. A path may turn back at its firewall.
func sendOn(n openflow.PortNumber) []openflow.Action {
	return []openflow.Action{openflow.ResubmitAs(n, rule.StampTable), openflow.ForgetInPort(), openflow.Output(n)}
}

func sameEffect(a, b openflow.Flow) bool {
	return slices.EqualFunc(a.Actions, b.Actions, openflow.Action.Equal) && len(a.Others)+len(b.Others) == 0 && a.Goto == b.Goto
}

// admits reports whether a flow does as a gate does.
func admits(f openflow.Flow) bool {
	if len(f.Actions) == 0 {
		return false
	}
	_, noted := f.Actions[0].Noted()
	f.Actions = f.Actions[1:]
	return noted && sameEffect(f, openflow.Flow{Actions: admit})
}

func isFencePart(f openflow.Flow) bool {
	return f.Table == 0 && f.Cookie == rule.FenceCookie || f.Table == rule.StampTable && f.Cookie == rule.StampCookie || f.Cookie == rule.FailoverCookie || f.Cookie == rule.DoorCookie
}

// withoutTokens returns a part of the fence as the view may show it, however it has been tampered with.
func withoutTokens(f openflow.Flow) openflow.Flow {
	f.Match, f.Actions = slices.Clone(f.Match), slices.Clone(f.Actions)
	for i, field := range f.Match {
		if field.ID == openflow.EthSrc && !field.Masked {
			f.Match[i] = openflow.Exactly(openflow.EthSrc, noToken)
		}
	}
	for i, a := range f.Actions {
		if _, sets := a.Sets(openflow.EthSrc); sets {
			f.Actions[i] = setSource(noToken)
		}
	}
	return f
}

// describeFence returns the view's form of a gate or a stamp, or nil for another flow. The flow holds no token.
func (ports portTable) describeFence(f openflow.Flow) *pb.Flow {
	n, _ := f.Match.Number(openflow.InPort)
	port, number := ports.describeMatch(f.Match.Without(openflow.EthSrc)), openflow.PortNumber(n)
	flow := &pb.Flow{Table: uint32(f.Table), Priority: uint32(f.Priority), Cookie: f.Cookie, Match: port}
	switch {
	case port.Label == rule.AnyLabel && f.Match.Equal(gate(number, agent.Gate{In: noToken}, 0).Match) && admits(f):
		flow.Match.Other, flow.Actions = rule.WithToken, []*pb.Action{describe.Other(rule.Admit)}
	case f.Key() == stamp(number, noToken).Key() && sameEffect(f, stamp(number, noToken)):
		flow.Actions = []*pb.Action{describe.Other("set the neighbour's token")}
	case f.Key() == unstamped.Key() && sameEffect(f, unstamped):
	default:
		return nil
	}
	return flow
}

// has reports whether the bridge has a part of the fence.
func (s *session) has(part openflow.Flow) bool {
	f, ok := s.fences[part.Key()]
	return ok && sameEffect(f, part)
}

func tokenOf(address uint64) agent.Token {
	return agent.Token(binary.BigEndian.AppendUint64(nil, address)[2:])
}

// standingGates returns the gates that the bridge has, each with its stamp. If the carrier has changed with no agent to
// see it, a host may have been on the cable and heard a token, so the tokens are left out.
func (s *session) standingGates() (gates []agent.Gate) {
	for _, f := range s.fences {
		n, _ := f.Match.Number(openflow.InPort)
		in, _ := f.Match.Number(openflow.EthSrc)
		port, named := s.ports.numbered[openflow.PortNumber(n)]
		stamped := s.fences[stamp(port.Number, noToken).Key()].Actions
		if !named || !admits(f) || len(stamped) != 1 {
			continue
		}
		note, _ := f.Actions[0].Noted()
		if len(note) < 4 {
			continue
		}
		resets := binary.BigEndian.Uint32(note)
		out, _ := stamped[0].Sets(openflow.EthSrc)
		switch g := (agent.Gate{Port: port.Name, In: tokenOf(in), Out: tokenOf(out), Neighbour: string(note[4:])}); {
		case !s.has(gate(port.Number, g, resets)) || !s.has(stamp(port.Number, g.Out)):
		case resets == s.links[port.Number].resets:
			gates = append(gates, g)
		default:
			gates = append(gates, agent.Gate{Port: g.Port, Neighbour: g.Neighbour})
		}
	}
	return s.remembered(gates)
}

// fixedFence is the parts that every bridge has.
var fixedFence = []openflow.Flow{fence, addressed, departed, stray, unstamped, toBypassTable, bypassEnd, unknownRing, noDoor, noGuard, noAdmission}

// wantedFence returns, by key, the fence, the bypasses' fixed flows, the doors, and the agent's gates with their echoes and stamps. A link that is too narrow gets no gate.
func (s *session) wantedFence() map[string]openflow.Flow {
	parts := map[string]openflow.Flow{}
	for _, f := range fixedFence {
		parts[f.Key()] = f
	}
	for n, p := range s.ports.numbered {
		f := door(n, p.Name)
		parts[f.Key()] = f
	}
	for _, g := range s.shut {
		if p, present := s.ports.named[g.Port]; present {
			f := memo(p.Number, g.Neighbour)
			parts[f.Key()] = f
		}
	}
	for _, n := range openflow.Injected {
		f := dropping(door(n, "")) // No tenant is there, so there is nothing to look for.
		parts[f.Key()] = f
	}
	for _, g := range s.gates {
		p, present := s.ports.named[g.Port]
		if !present {
			continue
		}
		in, out := gate(p.Number, g, s.links[p.Number].resets), stamp(p.Number, g.Out)
		parts[out.Key()] = out
		if _, open := s.fences[in.Key()]; s.links[p.Number].passes(open) {
			back := echo(p.Number, g)
			parts[in.Key()], parts[back.Key()] = in, back
			if l := s.links[p.Number]; l.lasts(g) {
				in, back = formerGate(p.Number, l.former), formerEcho(p.Number, g, l.former)
				parts[in.Key()], parts[back.Key()] = in, back
			}
		}
	}
	return parts
}

// mendFence returns the next step towards the wanted fence. Wrong gates and stamps go first and by themselves, which needs
// no room, and since the view cannot tell two tokens apart. If table 0 is full, the rest is written but for what needs room there.
func (s *session) mendFence() (j job) {
	wanted := s.wantedFence()
	var shut, roomless []openflow.Change
	for key, f := range s.fences {
		_, tokened := f.Match.Number(openflow.EthSrc)
		switch want, right := wanted[key]; {
		case !right && (len(f.Actions) > 0 || tokened):
			shut = append(shut, openflow.Change{Flow: f, Remove: true})
		case !right:
			j.changes = append(j.changes, openflow.Change{Flow: f, Remove: true})
		case sameEffect(f, want) && f.HardTimeout == 0:
			delete(wanted, key)
		}
	}
	if len(shut) > 0 {
		return job{changes: shut} // The monitor's word of them brings the next turn.
	}
	for key, f := range wanted {
		j.changes = append(j.changes, openflow.Change{Flow: f})
		if _, replaces := s.fences[key]; replaces || f.Table == rule.StampTable || f.Cookie == rule.DoorCookie {
			roomless = append(roomless, openflow.Change{Flow: f})
		}
	}
	j.fallbacks = [][]openflow.Change{roomless}
	return j
}
