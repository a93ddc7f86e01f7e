package agent

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

func TestASwitchNeverDependsForLongOnASpareHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cs calls
		begin := func(want receipt.Errand) (*call, context.Context) {
			t.Helper()
			ctx, cancel := context.WithCancelCause(t.Context())
			c := cs.begin(true, cancel)
			if c.errand != want {
				t.Fatalf("the errand is %s, not %s", c.errand.Protocol(), want.Protocol())
			}
			return c, ctx
		}
		first, _ := begin(receipt.Homeless)
		second, secondCtx := begin(receipt.Spare)
		third, thirdCtx := begin(receipt.Spare)
		cs.end(first)
		cs.opened(second)
		if time.Sleep(time.Second); secondCtx.Err() != nil || thirdCtx.Err() != nil {
			t.Fatal("a handshake was given up although the switch has a home")
		}
		cs.end(second)
		if time.Sleep(2 * spareGrace); !errors.Is(context.Cause(thirdCtx), errMorePressing) {
			t.Fatal("the last handshake goes on waiting as a spare")
		}
		cs.end(third)
		begin(receipt.Homeless)
	})
}

func TestAnIdleSwitchCallsAgainAsHomelessOnceItHasAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cs calls
		cs.setSettled(true)
		ctx, cancel := context.WithCancelCause(t.Context())
		c := cs.begin(true, cancel)
		if time.Sleep(time.Second); c.errand != receipt.Idle || ctx.Err() != nil {
			t.Fatalf("a settled switch calls as %s, and its call has ended with %v", c.errand.Protocol(), ctx.Err())
		}
		cs.setSettled(false)
		if synctest.Wait(); !errors.Is(context.Cause(ctx), errMorePressing) {
			t.Fatal("it goes on waiting among the idle")
		}
		if cs.end(c); cs.begin(true, cancel).errand != receipt.Homeless {
			t.Error("its next call is no more pressing")
		}
	})
}

func TestASwitchWithNothingToReportKeepsItsPlaceAmongTheSpares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cs calls
		cs.setSettled(true)
		home := cs.begin(true, func(error) {})
		cs.opened(home)
		ctx, cancel := context.WithCancelCause(t.Context())
		cs.begin(true, cancel)
		cs.end(home)
		if time.Sleep(time.Second); ctx.Err() != nil {
			t.Fatal("it gave up a handshake, only to make another that is no more pressing")
		}
		cs.setSettled(false)
		if synctest.Wait(); !errors.Is(context.Cause(ctx), errMorePressing) {
			t.Error("with a change to report, it goes on waiting as a spare")
		}
	})
}
