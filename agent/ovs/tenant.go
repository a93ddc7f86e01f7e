package ovs

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// noPortError names a tenant's port that the bridge lacks. A rule for it is left out.
type noPortError string

func (e noPortError) Error() string { return "the bridge has no port " + string(e) }

// The view is told of so many such ports. When there are more, those that it was told of long ago make room.
const maxMissing, missingFor = 1024, 10 * time.Minute

// noteMissing reports the ports that a rule names for its tenant and the bridge lacks, so that the rule is not sent in every round.
func (s *session) noteMissing(f *pb.Flow) {
	r, _ := rule.Parse(f)
	for _, port := range [...]string{r.From.Port, r.Exit().Port} {
		if _, present := s.ports.tenants(port); present || port == "" || !s.missing[port].IsZero() {
			continue
		}
		if len(s.missing) == maxMissing && time.Since(s.pruned) > time.Minute {
			s.pruned = time.Now()
			for old, since := range s.missing {
				if time.Since(since) > missingFor {
					s.forgetMissing(old)
				}
			}
		}
		if len(s.missing) < maxMissing {
			s.missing[port] = time.Now()
			s.warn(s.sink.SetFlow(rule.NoPort(port), 0))
		}
	}
}

func (s *session) forgetMissing(port string) {
	if !s.missing[port].IsZero() {
		delete(s.missing, port)
		s.warn(s.sink.DeleteFlow(rule.NoPort(port), 0))
	}
}

// departed is the part of the fence that drops the frames which have left a service.
var departed = openflow.Flow{
	Priority: addressed.Priority - 2, Cookie: rule.FenceCookie, Match: openflow.Match{openflow.Exactly(openflow.EthSrc, rule.Departed)},
}

// A bridge that reads two tags applies what it has cached for a frame with one to a frame with two, and so a first rule may leave the inner.
// So wherever a label comes off, the tags are cleared twice. The frame is parsed anew in between, which any use of the stack then causes.
var (
	untag    = openflow.Retag(0)[0]
	untagAll = []openflow.Action{untag, isAdmitted.Push(), isAdmitted.Pop(), untag}
)

// departure returns the actions with which every bare packet leaves its service. No tag that it has may choose the VLAN.
func departure(m openflow.Match, vlan uint16) (actions []openflow.Action) {
	if ethType, _ := m.Number(openflow.EthType); !takesLabels(m) {
		actions = append(actions, pushLabel, openflow.PopMPLS(uint16(ethType)))
	}
	actions = append(append(actions, untag, isAdmitted.Push()), openflow.Retag(vlan)...)
	return append(actions, openflow.SetField(openflow.Exactly(openflow.EthSrc, rule.Departed)))
}

// handOver returns the actions that give a bare packet to a tenant.
func handOver(m openflow.Match, e rule.Exit, n openflow.PortNumber) []openflow.Action {
	return append(departure(m, e.VLAN), openflow.SetField(openflow.Exactly(openflow.EthDst, e.Destination())), openflow.ForgetInPort(), openflow.Output(n))
}

// tenants returns the number of a port that a tenant can be on. The bridge's own leads into the switch's operating system.
func (ports portTable) tenants(name string) (openflow.PortNumber, bool) {
	port, present := ports.named[name]
	return port.Number, present && !port.Number.Reserved()
}

// withExit ends a flow's actions with handOver.
func (ports portTable) withExit(flow openflow.Flow, e rule.Exit) (openflow.Flow, error) {
	switch n, present := ports.tenants(e.Port); {
	case present:
		flow.Actions = append(flow.Actions, handOver(flow.Match, e, n)...)
		return flow, nil
	case flow.Priority == rule.LabelPriority:
		return openflow.Flow{}, noPortError(e.Port)
	}
	return dropping(flow), nil
}

// describeExit returns the view's form of a list that handOver made, or else nil.
func (ports portTable) describeExit(m openflow.Match, list []openflow.Action) []*pb.Action {
	if !slices.ContainsFunc(list, untag.Equal) {
		return nil
	}
	n, _ := list[len(list)-1].Output()
	e := rule.Exit{Attachment: rule.Attachment{Port: ports.numbered[n].Name}}
	for _, a := range list {
		if vlan, sets := a.SetsVLAN(); sets {
			e.VLAN = vlan
		} else if address, sets := a.Sets(openflow.EthDst); sets {
			e.MAC = rule.MAC(tokenOf(address))
		}
	}
	if e.Port == "" || !slices.EqualFunc(list, handOver(m, e, n), openflow.Action.Equal) {
		return nil
	}
	return rule.Rule{Action: e.Action()}.Flow().Actions
}
