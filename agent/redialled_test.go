package agent

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

// After an outage, one home holds each handshake for a second and then hangs up, with or without answering first.
func TestAHomeThatKeepsHangingUpHoldsUpNoOtherCall(t *testing.T) {
	for _, answers := range []bool{false, true} {
		calling(t, withChange, func(cs *caller) {
			time.Sleep(5 * time.Second)
			failing, honest := cs.dial(false, receipt.Homeless), cs.dial(false, receipt.Spare)
			for range 4 {
				time.Sleep(time.Second)
				if cs.finish(failing.call, answers); answers {
					cs.closed()
				}
				time.Sleep(redialUrgent - time.Millisecond)
				failing = cs.dial(false, receipt.Homeless)
			}
			cs.after(0, errMorePressing, honest)
		})
	}
}
