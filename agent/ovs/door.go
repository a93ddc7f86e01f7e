package ovs

import (
	"crypto/sha256"

	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A first rule that names no port starts by asking the door of its packet's port, which looks for a bar under the port's name. So
// a port gives such a service nothing until the agent knows its name, and a tenant's bars hold whatever number its port has.

var (
	askDoor = openflow.Resubmit(rule.StampTable)
	noDoor  = openflow.Flow{
		Table: rule.StampTable, Priority: rule.IngressPriority, Cookie: rule.DoorCookie,
		Match: openflow.Match{openflow.BitClear(openflow.Register13, lenient)}, Actions: []openflow.Action{openflow.Exit()},
	}
	// noGuard keeps the packets that meet none from the operator's flows in that table.
	noGuard = openflow.Flow{Table: rule.GuardTable, Priority: rule.IngressPriority, Cookie: rule.DoorCookie}
)

func named(port string) openflow.Field {
	sum := sha256.Sum256([]byte(port))
	return openflow.Exactly(openflow.Metadata, [8]byte(sum[:]))
}

// door also notes the name for the agent's next run, by when another port may have the number.
func door(n openflow.PortNumber, name string) openflow.Flow {
	return openflow.Flow{
		Table: noDoor.Table, Priority: noDoor.Priority + 1, Cookie: rule.DoorCookie, Match: openflow.Match{openflow.Exactly(openflow.InPort, n)},
		Actions: []openflow.Action{
			openflow.Note([]byte(name)), openflow.MetadataBits.Push(), openflow.SetField(named(name)), openflow.Resubmit(rule.GuardTable), openflow.MetadataBits.Pop(),
		},
	}
}

// notedName returns the port's name that a door or a bar starts with, or none.
func notedName(f openflow.Flow) string {
	if len(f.Actions) > 0 {
		if name, noted := f.Actions[0].Noted(); noted {
			return string(name)
		}
	}
	return ""
}

// renamed reports whether a number's door was made for another port than now has it.
func (s *session) renamed(n openflow.PortNumber) bool {
	was := notedName(s.fences[door(n, "").Key()])
	return was != "" && was != s.ports.numbered[n].Name
}

// describeDoor returns the view's form of a flow that is exactly a door or noDoor, or else nil.
func (ports portTable) describeDoor(f openflow.Flow) *pb.Flow {
	if f.Cookie != rule.DoorCookie {
		return nil
	}
	flow := &pb.Flow{Table: uint32(f.Table), Priority: uint32(f.Priority), Cookie: f.Cookie, Match: ports.describeMatch(f.Match)}
	if sameEffect(f, door(0, flow.Match.InPort)) {
		flow.Actions = []*pb.Action{describe.Other("look for a bar")}
	} else if !sameEffect(f, noDoor) {
		return nil
	}
	return flow
}
