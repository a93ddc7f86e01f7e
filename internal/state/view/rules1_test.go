package view_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func underRules1(t *testing.T) *vt.Net {
	n := vt.New(t, vt.Ring(4, 1))
	n.Rules = evidence.Rules1
	return n.Boot()
}

// The first rules had no roll call until a report held a heartbeat, and a slower one until a report held a paced heartbeat.
func TestTheRollCallsOfTheFirstRulesReplayAndGiveWay(t *testing.T) {
	n := underRules1(t)
	plain := &pb.Observation{Kind: &pb.Observation_Heartbeat{Heartbeat: &pb.Heartbeat{}}}
	paced := &pb.Observation{Kind: &pb.Observation_PacedHeartbeat{PacedHeartbeat: &pb.Heartbeat{}}}
	for _, era := range []struct {
		name      string
		rules     evidence.Rules
		heartbeat []*pb.Observation
		// marked is the report, of one every 10 s, that has a silent switch marked.
		marked int
	}{
		{"no heartbeat", evidence.Rules1, nil, 0},
		{"plain", evidence.Rules1, []*pb.Observation{plain}, 16},
		{"paced", evidence.Rules1, []*pb.Observation{paced}, 10},
		{"the second rules", evidence.Rules2, nil, 10},
		{"the present rules", evidence.CurrentRules, nil, 10},
	} {
		n.Rules = era.rules
		n.Commit(n.S[1].Report(era.heartbeat...))
		marked := 0
		for i := 1; i <= 40; i++ {
			n.Pass(10*time.Second - time.Millisecond)
			if n.Commit(n.S[0].Report()); marked == 0 && n.View.Absent(1) {
				marked = i
			}
		}
		if marked != era.marked || n.View.Rules() != era.rules {
			t.Errorf("%s: marked at report %d, under rules %d", era.name, marked, n.View.Rules())
		}
	}
	if v := must.Get(view.Replay(view.Genesis(n.Plan), n.Blocks)); v.Rules() != evidence.CurrentRules {
		t.Errorf("the replay ends under rules %d", v.Rules())
	}
}

func TestNewRulesCallTheRollWithoutAnyHeartbeat(t *testing.T) {
	n := underRules1(t)
	n.Rules = evidence.Rules2
	hear(n, 0, 1)
	untilAbsent(t, n, 0, 1)
}

func TestLaterRulesAreToldFromDamage(t *testing.T) {
	n := ring(t)
	later := evidence.CurrentRules + 1
	block := n.Propose(1, n.View.Root(), later.Entry().Raw, []byte("\xffa kind of entry that came with them"))
	if _, err := view.Replay(n.View, []*pb.Block{block}); !errors.Is(err, evidence.TooOldError{Needs: later, Knows: evidence.CurrentRules}) {
		t.Errorf("the replay gives %v", err)
	}
	for _, rules := range []evidence.Rules{0, evidence.Rules1, evidence.CurrentRules, later} {
		if n.View.Screen(rules.Entry()) == nil || n.View.Edit().Apply(rules.Entry(), 0) == nil {
			t.Errorf("the view takes a move to rules %d", rules)
		}
	}
}
