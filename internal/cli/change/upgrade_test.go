package change_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/query/health"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// readiness judges seven upgraded controllers, after each has been given a fault.
func readiness(faults ...func(*health.Member)) change.Readiness {
	members := make([]health.Member, 7)
	for i := range members {
		members[i] = health.Member{ID: ident.Member(i + 1), Name: fmt.Sprint("c", i+1), Status: &pb.ServerStatus{Phase: health.Voting, KnownRules: uint32(evidence.Rules4)}}
		if i < len(faults) {
			faults[i](&members[i])
		}
	}
	return change.ReadinessOf(members, health.Sum(members, nil, 2, 5), 2, evidence.Rules4)
}

func sound(*health.Member)      {}
func old(m *health.Member)      { m.Status.KnownRules = 0 }
func down(m *health.Member)     { m.Status = nil }
func catching(m *health.Member) { m.Status.Phase = "catching up" }

// missing denies that it gets anyone's votes.
func missing(m *health.Member) {
	for i := range 7 {
		m.Status.Peers = append(m.Status.Peers, &pb.PeerStatus{Name: fmt.Sprint("c", i+1), Voting: ident.Member(i+1) == m.ID})
	}
}

func serving(host string, rules uint32) func(*health.Member) {
	return func(m *health.Member) {
		m.Status.Followers = slices.Repeat([]*pb.FollowerStatus{{Reader: "noc", Host: host, KnownRules: rules}}, 3)
	}
}

func TestFinalizingWaitsForAllAndLeavesAtMostFBehind(t *testing.T) {
	type faults = []func(*health.Member)
	for name, c := range map[string]struct {
		faults  faults
		refused bool
		words   string
	}{
		"all are ready":              {},
		"two are not":                {faults: faults{old, down}, words: "c1 (not upgraded), c2 (unreachable)"},
		"three are not":              {faults: faults{old, down, catching}, refused: true, words: "c3 (not voting"},
		"liars slander the others":   {faults: faults{missing, missing}, words: "c1 (not voting with the others), c2 ("},
		"liars invent a mirror":      {faults: faults{serving("10.0.0.9", 0), serving("10.0.0.9", 0)}},
		"liars deny a mirror":        {faults: faults{sound, sound, serving("10.0.0.9", 0), serving("10.0.0.9", 0), serving("10.0.0.9", 0)}, words: "noc at 10.0.0.9"},
		"a mirror has two addresses": {faults: faults{serving("10.0.0.9", 0), serving("10.0.0.9", 0), serving("10.1.0.9", 0)}, words: "upgraded: noc"},
		"a mirror is upgraded":       {faults: slices.Repeat(faults{serving("10.0.0.9", 4)}, 7)},
	} {
		err := readiness(c.faults...).Check()
		_, refused := errors.AsType[change.Refusal](err)
		if refused != c.refused || (err == nil) != (c.words == "") || err != nil && (!strings.Contains(err.Error(), c.words) || change.IsObjection(err) == refused) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// An override covers only the harms that the last refusal showed.
func TestLiarsCannotVetoByTakingTurnsToBeUnready(t *testing.T) {
	first, _ := errors.AsType[change.Objection](readiness(old).Check())
	second, _ := errors.AsType[change.Objection](readiness(sound, down).Check())
	if more := change.Beyond(first.Harms, second.Harms); len(first.Harms) == 0 || len(more) > 0 {
		t.Errorf("after %q there is %q", first.Harms, more)
	}
}
