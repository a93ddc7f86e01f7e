package ovs

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

func unconnected() *session {
	return &session{log: slog.New(slog.DiscardHandler), ports: newPortTable(), waypoint: newWaypoint(Filter{}), vacated: map[openflow.PortNumber]bool{}, links: map[openflow.PortNumber]link{}}
}

// plugHost gives the port "host" a number, and writes a flow for it at each priority.
func (s *session) plugHost(number openflow.PortNumber, priorities ...uint16) *session {
	if old, had := s.ports.named["host"]; had {
		s.portChanged(openflow.PortChange{Port: old, Remove: true})
	}
	s.portChanged(openflow.PortChange{Port: openflow.Port{Number: number, Name: "host", Live: true}})
	return s.editFilter(number, false, priorities...)
}

func (s *session) editFilter(number openflow.PortNumber, remove bool, priorities ...uint16) *session {
	for _, priority := range priorities {
		f := openflow.Flow{Table: rule.FilterTable, Priority: priority, Match: openflow.Match{openflow.Exactly(openflow.InPort, number)}}
		s.noteForFilter(f.Key(), openflow.Change{Flow: f, Remove: remove})
	}
	return s
}

// succeed gives a session the plates that an earlier one left.
func (s *session) succeed(earlier *session) *session {
	for _, p := range earlier.movedPorts() {
		s.noteForFilter(p.Key(), openflow.Change{Flow: p.Flow})
	}
	s.readNameplates()
	return s
}

func TestAFiltersDigestDoesNotDependOnItsPortsHistory(t *testing.T) {
	want, replugged := unconnected().plugHost(1, 10, 20), unconnected().plugHost(1, 10, 20).plugHost(2, 10, 20)
	for name, s := range map[string]*session{
		"it is written again for a new number": replugged,
		"the agent then restarts":              unconnected().plugHost(2, 10, 20).editFilter(1, false, 10, 20).succeed(replugged),
		"the old flows are then deleted":       unconnected().plugHost(1, 10, 20).plugHost(2, 10, 20).editFilter(1, true, 10, 20),
		"the port comes after its flows":       unconnected().editFilter(1, false, 10, 20, 30).editFilter(1, true, 30).plugHost(1),
	} {
		if s.waypoint.ingress.digest() != want.waypoint.ingress.digest() {
			t.Errorf("the digest differs if %s", name)
		}
	}
}

func (s *session) shutsHost() bool {
	key := shutPort(s.ports.named["host"]).Key()
	return slices.ContainsFunc(s.movedPorts(), func(p filterPart) bool { return p.Key() == key })
}

func TestAPortThatCameAfterItsFilterIsShutWhenItLeavesThatBehind(t *testing.T) {
	if s := unconnected().editFilter(1, false, 10).plugHost(1); s.shutsHost() || !s.plugHost(2).shutsHost() {
		t.Error("it is shut at its first number, or not at its second")
	}
}

func TestAPortIsShutForEveryTableThatTheFilterLeadsTo(t *testing.T) {
	s := unconnected().plugHost(1)
	write := func(f openflow.Flow) { s.noteForFilter(f.Key(), openflow.Change{Flow: f}) }
	write(openflow.Flow{Table: 6, Match: openflow.Match{openflow.Exactly(openflow.InPort, openflow.PortNumber(1))}})
	if write(openflow.Flow{Table: 5, Goto: 6}); s.plugHost(2).shutsHost() {
		t.Error("it is shut for a table that is no part of the filter")
	}
	if write(openflow.Flow{Table: rule.FilterTable, Actions: []openflow.Action{openflow.Resubmit(5)}}); !s.shutsHost() {
		t.Error("it is not shut")
	}
}

func TestAFilterThatHasFollowedItsPortMayBeEdited(t *testing.T) {
	check := func(s *session, want bool, when string) {
		t.Helper()
		if shut := s.shutsHost(); shut != want {
			t.Errorf("%s, shut is %t", when, shut)
		}
	}
	s := unconnected().plugHost(1, 10, 20)
	check(s.plugHost(2, 10), true, "with half of the flows")
	check(s.editFilter(2, false, 20), false, "with all")
	check(s.editFilter(2, true, 20), false, "after an edit")
	check(unconnected().plugHost(2, 10).editFilter(1, false, 10, 20).succeed(s), false, "after a restart")
	check(s.plugHost(3), true, "at a third number")
	check(s.plugHost(1).editFilter(2, true, 10), false, "back at the first")
	check(s.plugHost(4), true, "having left that again")
}

func TestFlowsThatAreWrittenAgainForAnOldNumberOpenNoPort(t *testing.T) {
	replugged := func() *session { return unconnected().plugHost(1, 10).plugHost(2) }
	for name, s := range map[string]*session{
		"in place":         replugged().editFilter(1, false, 10),
		"after a deletion": replugged().editFilter(1, true, 10).editFilter(1, false, 10),
	} {
		if !s.shutsHost() || !unconnected().plugHost(2).editFilter(1, false, 10).succeed(s).shutsHost() || s.waypoint.ingress.digest() != replugged().waypoint.ingress.digest() {
			t.Errorf("written %s, they open the port or change the digest", name)
		}
	}
}

func TestEveryPortThatHadFlowsUnderOneNumberIsKnownAfterARestart(t *testing.T) {
	for _, earlier := range []string{"a", "z"} {
		s := unconnected()
		other := openflow.Port{Number: 1, Name: earlier, Live: true}
		s.portChanged(openflow.PortChange{Port: other})
		s.editFilter(1, false, 10).portChanged(openflow.PortChange{Port: other, Remove: true})
		s.plugHost(1, 10)
		if next := unconnected().plugHost(1, 10).succeed(s); next.shutsHost() || !next.plugHost(2).shutsHost() {
			t.Errorf("after %s, it is shut at its number, or not once it has left that", earlier)
		}
		if !unconnected().plugHost(2).editFilter(1, false, 10).succeed(s.plugHost(2)).shutsHost() {
			t.Errorf("after %s, a restart opens it", earlier)
		}
	}
}

func TestFlowsThatWereWrittenWhileNoAgentRanKeepToTheirPort(t *testing.T) {
	s := unconnected().plugHost(2).editFilter(1, false, 10)
	s.fences = map[string]openflow.Flow{door(1, "").Key(): door(1, "host")}
	if !s.succeed(unconnected()).shutsHost() {
		t.Error("a port that was also replugged meanwhile is open")
	}
	earlier := unconnected()
	earlier.portChanged(openflow.PortChange{Port: openflow.Port{Number: 1, Name: "other", Live: true}})
	if s := unconnected().plugHost(1, 10).succeed(earlier.editFilter(1, false, 10)); s.shutsHost() || !s.plugHost(2).shutsHost() {
		t.Error("a port that took another's number meanwhile is shut there, or open once it has left that")
	}
}

func TestAnotherPortsFlowsOpenNoPort(t *testing.T) {
	visit := func(s *session, number openflow.PortNumber) *session {
		admin := openflow.Port{Number: number, Name: "admin", Live: true}
		s.portChanged(openflow.PortChange{Port: admin})
		s.editFilter(number, false, 10).portChanged(openflow.PortChange{Port: admin, Remove: true})
		return s
	}
	earlier := visit(unconnected().plugHost(1, 10), 2).plugHost(2, 20)
	for name, s := range map[string]*session{
		"the agent restarts":                    unconnected().plugHost(2, 10, 20).editFilter(1, false, 10).succeed(earlier),
		"the agent then restarts":               unconnected().plugHost(1, 10).succeed(visit(unconnected().plugHost(1, 10).plugHost(2), 1).plugHost(1)),
		"it returns to its first number":        visit(unconnected().plugHost(1, 10).plugHost(2, 10), 1).plugHost(1),
		"it returns with no flows from between": visit(unconnected().plugHost(1, 10).plugHost(2), 1).plugHost(1),
	} {
		if !s.shutsHost() || s.editFilter(s.ports.named["host"].Number, false, 10, 20).shutsHost() {
			t.Errorf("if %s, it is open, or stays shut with its flow back", name)
		}
	}
}
