package forwarding

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxFlows bounds one switch's change, which has to fit in a message.
	maxFlows = 4096
	// shareEvery is how often routine work goes along with urgent, which a switch may never report as done.
	shareEvery = 8
)

// urgency sorts a switch's work.
type urgency int

const (
	// urgent work stops packets that must not pass. It only replaces and removes flows, which a full
	// table allows, and is sent by itself, since a switch may refuse a change as a whole.
	urgent urgency = iota
	routine
)

// changes gathers a round's result.
type changes struct {
	index    *index
	bySwitch map[ident.Switch]*[routine + 1]pb.RuleChange
}

func (c *changes) set(u urgency, service uint32, at place, action rule.Action) {
	if at.Label != 0 && c.index.crowded(at.sw) {
		if _, replaces := c.index.byID[service].rules[at]; !replaces {
			return
		}
	}
	if change := c.withRoom(u, at.sw); change != nil {
		change.Set = append(change.Set, rule.Rule{Service: service, Match: at.Match, Action: action}.Flow())
	}
}

func (c *changes) remove(u urgency, service uint32, at place) {
	if change := c.withRoom(u, at.sw); change != nil {
		change.Remove = append(change.Remove, rule.Rule{Service: service, Match: at.Match}.Flow())
	}
}

func (c *changes) withRoom(u urgency, sw ident.Switch) *pb.RuleChange {
	if c.index.restored(sw) {
		return nil
	}
	if c.bySwitch[sw] == nil {
		c.bySwitch[sw] = new([routine + 1]pb.RuleChange)
	}
	if change := &c.bySwitch[sw][u]; size(change) < maxFlows {
		return change
	}
	return nil
}

func size(c *pb.RuleChange) int { return len(c.Set) + len(c.Remove) }

// decide returns what each switch is sent in a round.
func (c *changes) decide(r Round) map[ident.Switch]*pb.RuleChange {
	decided := make(map[ident.Switch]*pb.RuleChange, len(c.bySwitch))
	for sw, work := range c.bySwitch {
		change, rest := &work[urgent], &work[routine]
		if size(change) == 0 || r.Tick%shareEvery == 0 && size(change)+size(rest) <= maxFlows {
			change.Set, change.Remove = append(change.Set, rest.Set...), append(change.Remove, rest.Remove...)
		}
		change.Boot, decided[sw] = r.View.Position(sw).Boot, change
	}
	return decided
}
