package agent

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// After an outage, one home holds each handshake for a second and then hangs up.
func TestAHomeThatKeepsHangingUpHoldsUpNoOtherCall(t *testing.T) {
	var symptom error
	calling(t, withChange, func(cs *caller) {
		time.Sleep(5 * time.Second)
		failing, honest := cs.dial(false, receipt.Homeless), cs.dial(false, receipt.Spare)
		for range 20 {
			time.Sleep(time.Second)
			cs.finish(failing.call, false)
			if time.Sleep(redialUrgent - time.Millisecond); errors.Is(context.Cause(honest.ctx), errMorePressing) {
				return
			}
			failing = cs.dial(false, receipt.Homeless)
		}
		symptom = errors.New("after 30 s the call to an honest home is still a spare one")
	})
	known.Bug(t, "redials-keep-call-spare", symptom)
}
