package drill

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/fleet"
)

func TestADrillWaitsForABacklogOnlyWhileItMoves(t *testing.T) {
	const patience, length = time.Minute, 300
	for name, c := range map[string]struct {
		at      func(second uint64) fleet.Progress
		verdict string
	}{
		"every switch waits, and receipts keep coming": {func(s uint64) fleet.Progress { return fleet.Progress{Unsettled: 9, Saved: s, Headway: s} }, ""},
		"only switches that had settled get receipts":  {func(s uint64) fleet.Progress { return fleet.Progress{Unsettled: 9, Saved: s} }, "9 switches still have reports"},
		"the harness has not played its events":        {func(uint64) fleet.Progress { return fleet.Progress{} }, "the switches' processes"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				team := &crew{progress: map[int]fleet.Progress{0: c.at(0)}}
				for second := range uint64(length + 1) {
					p := c.at(second)
					if second == length {
						p = fleet.Progress{Stage: history.Stage_STAGE_SETTLED}
					}
					defer time.AfterFunc(time.Duration(second)*time.Second, func() {
						team.mu.Lock()
						defer team.mu.Unlock()
						team.progress[0] = p
					}).Stop()
				}
				err := team.await(t.Context(), history.Stage_STAGE_SETTLED, patience)
				if (err == nil) != (c.verdict == "") || err != nil && !strings.Contains(err.Error(), c.verdict) {
					t.Errorf("got %v, want %q", err, c.verdict)
				}
			})
		})
	}
}
