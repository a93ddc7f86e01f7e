package agent

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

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

func calling(t *testing.T, from Status, test func(cs *caller)) {
	synctest.Test(t, func(t *testing.T) {
		cs := &caller{t: t}
		cs.follow(from)
		test(cs)
	})
}

func (cs *caller) dial(hurried bool, want receipt.Errand) dialled {
	cs.t.Helper()
	ctx, cancel := context.WithCancelCause(cs.t.Context())
	c := cs.begin(hurried, cancel)
	if c.errand != want {
		cs.t.Fatalf("the errand is %s, not %s", c.errand.Protocol(), want.Protocol())
	}
	return dialled{c, ctx}
}

// after checks why each handshake has been given up once some time has passed. Nil is for one that goes on.
func (cs *caller) after(d time.Duration, want error, handshakes ...dialled) {
	cs.t.Helper()
	time.Sleep(d)
	synctest.Wait()
	for _, h := range handshakes {
		if got := context.Cause(h.ctx); !errors.Is(got, want) {
			cs.t.Fatalf("a call as %s has ended with %v, not %v", h.errand.Protocol(), got, want)
		}
	}
}

func TestASwitchNeverDependsForLongOnASpareHandshake(t *testing.T) {
	calling(t, withChange, func(cs *caller) {
		first, second, third := cs.dial(false, receipt.Homeless), cs.dial(false, receipt.Spare), cs.dial(false, receipt.Spare)
		cs.finish(first.call, false)
		cs.finish(second.call, true)
		cs.after(time.Second, nil, second, third)
		cs.closed()
		cs.after(0, errMorePressing, third)
		cs.dial(true, receipt.Homeless)
	})
}

func TestAnIdleSwitchCallsAgainAsHomelessOnceItHasAChange(t *testing.T) {
	calling(t, settled, func(cs *caller) {
		c := cs.dial(false, receipt.Idle)
		cs.after(time.Second, nil, c)
		cs.follow(withChange)
		cs.after(0, errMorePressing, c)
		cs.dial(true, receipt.Homeless)
	})
}

func TestASwitchWithNothingToReportKeepsItsPlaceAmongTheSpares(t *testing.T) {
	calling(t, settled, func(cs *caller) {
		cs.finish(cs.dial(false, receipt.Idle).call, true)
		spare := cs.dial(false, receipt.Spare)
		cs.closed()
		cs.after(time.Second, nil, spare)
		cs.follow(withChange)
		cs.after(0, errMorePressing, spare)
	})
}

func TestASwitchWhoseHomesAreAllSilentIsPressing(t *testing.T) {
	calling(t, withChange, func(cs *caller) {
		cs.finish(cs.dial(false, receipt.Homeless).call, true)
		cs.finish(cs.dial(false, receipt.Spare).call, true)
		third := cs.dial(false, receipt.Spare)
		cs.after(time.Second, nil, third)
		cs.follow(starved)
		cs.after(0, errMorePressing, third)
		// In an overload it is starved at every report, and must not dial again for each.
		third = cs.dial(true, receipt.Booting)
		cs.follow(withChange)
		cs.after(time.Second, nil, third)
	})
}

func TestAPressingCallThatIsNotAnsweredHoldsUpNoOther(t *testing.T) {
	for errand, from := range map[receipt.Errand]Status{receipt.Homeless: withChange, receipt.Booting: {}} {
		calling(t, from, func(cs *caller) {
			grace := map[bool]time.Duration{true: callGrace, false: bootGrace}[from.Booted]
			starting, second, third := cs.dial(false, errand), cs.dial(false, receipt.Spare), cs.dial(false, receipt.Spare)
			cs.after(grace-1, nil, second)
			cs.after(1, errMorePressing, second)
			second = cs.dial(true, errand)
			cs.after(grace-1, nil, starting, second, third)
			cs.finish(second.call, true)
			cs.after(callGrace, errLessPressing, starting)
			cs.after(time.Minute, nil, third)
		})
	}
}

func TestAfterAnOutageASwitchPressesOneHome(t *testing.T) {
	calling(t, withChange, func(cs *caller) {
		time.Sleep(10 * time.Second)
		first, second := cs.dial(false, receipt.Homeless), cs.dial(false, receipt.Spare)
		cs.after(time.Second, nil, first, second)
		cs.finish(first.call, true)
		time.Sleep(200 * time.Millisecond)
		cs.follow(starved)
		cs.after(3*time.Second, nil, second)
		cs.after(time.Second, errMorePressing, second)

		// Its next wait is a new one.
		cs.follow(settled)
		third := cs.dial(false, receipt.Spare)
		time.Sleep(relief)
		cs.follow(starved)
		cs.after(0, errMorePressing, third)
	})
}
