package agent

import (
	"context"
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

var (
	withChange = Status{Booted: true, Unconfirmed: 1}
	starved    = Status{Booted: true, Unconfirmed: 1, Starved: true}
	settled    = Status{Booted: true, Settled: true}
)

// caller is a switch's calls under test.
type caller struct {
	calls
	t *testing.T
}

type dialled struct {
	*call
	ctx context.Context
}

func calling(t *testing.T, from Status) *caller {
	cs := &caller{t: t}
	cs.follow(from)
	return cs
}

func (cs *caller) dial(want receipt.Errand) dialled {
	cs.t.Helper()
	ctx, cancel := context.WithCancelCause(cs.t.Context())
	c := cs.begin(cancel)
	if c.errand != want {
		cs.t.Fatalf("the errand is %s, not %s", c.errand.Protocol(), want.Protocol())
	}
	return dialled{c, ctx}
}

// ended checks why each handshake has been given up. Nil is for one that goes on.
func (cs *caller) ended(want error, handshakes ...dialled) {
	cs.t.Helper()
	for _, h := range handshakes {
		if got := context.Cause(h.ctx); !errors.Is(got, want) {
			cs.t.Fatalf("a call as %s has ended with %v, not %v", h.errand.Protocol(), got, want)
		}
	}
}

func TestASwitchNeverDependsOnASpareHandshake(t *testing.T) {
	cs := calling(t, withChange)
	cs.finish(cs.dial(receipt.Homeless).call, true)
	spare := cs.dial(receipt.Spare)
	cs.ended(nil, spare)
	cs.closed()
	cs.ended(errMorePressing, spare)
	cs.dial(receipt.Homeless)
}

func TestAnIdleSwitchCallsAgainAsHomelessOnceItHasAChange(t *testing.T) {
	cs := calling(t, settled)
	first, second := cs.dial(receipt.Idle), cs.dial(receipt.Spare)
	cs.ended(nil, first, second)
	cs.follow(withChange)
	cs.ended(errMorePressing, first, second)
	cs.dial(receipt.Homeless)
	cs.dial(receipt.Backup)
}

func TestASwitchWithNothingToReportKeepsItsPlaceAmongTheSpares(t *testing.T) {
	cs := calling(t, settled)
	cs.finish(cs.dial(receipt.Idle).call, true)
	spare := cs.dial(receipt.Spare)
	cs.closed()
	cs.ended(nil, spare)
	cs.follow(withChange)
	cs.ended(errMorePressing, spare)
}

func TestASwitchWhoseHomesAreAllSilentIsPressing(t *testing.T) {
	cs := calling(t, withChange)
	cs.finish(cs.dial(receipt.Homeless).call, true)
	cs.finish(cs.dial(receipt.Spare).call, true)
	third := cs.dial(receipt.Spare)
	cs.ended(nil, third)
	cs.follow(starved)
	cs.ended(errMorePressing, third)
	// In an overload it is starved at every report, and must not dial again for each.
	third = cs.dial(receipt.Backup)
	cs.follow(withChange)
	cs.follow(settled)
	cs.ended(nil, third)
}

func TestAPressingCallThatIsNotAnsweredHoldsUpNoOther(t *testing.T) {
	for errand, from := range map[receipt.Errand]Status{receipt.Homeless: withChange, receipt.Booting: {}} {
		cs := calling(t, from)
		starting, second, third := cs.dial(errand), cs.dial(receipt.Backup), cs.dial(receipt.Backup)
		cs.finish(second.call, true)
		cs.ended(nil, starting, third) // That home may be lying.
		cs.follow(settled)
		cs.ended(errLessPressing, starting, third)
		cs.dial(receipt.Spare)
	}
}

func TestAfterAnOutageASwitchHasOneFirstChoice(t *testing.T) {
	cs := calling(t, withChange)
	first, second := cs.dial(receipt.Homeless), cs.dial(receipt.Backup)
	cs.finish(first.call, true)
	cs.follow(starved)
	cs.ended(nil, second, cs.dial(receipt.Backup))
}

// One home holds each handshake and then hangs up, with or without answering first.
func TestAHomeThatKeepsHangingUpHoldsUpNoOtherCall(t *testing.T) {
	for _, answers := range []bool{false, true} {
		cs := calling(t, withChange)
		failing, honest := cs.dial(receipt.Homeless), cs.dial(receipt.Backup)
		for range 4 {
			if cs.finish(failing.call, answers); answers {
				cs.closed()
			}
			failing = cs.dial(receipt.Homeless)
		}
		cs.ended(nil, honest)
	}
}
