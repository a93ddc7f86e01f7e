package durable

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAWatermarkJudgesADisk(t *testing.T) {
	synced := Watermark{Epoch: 2, Incarnation: 7, Synced: 10, Written: 10}
	syncing := synced.Towards(Watermark{Epoch: 2, Incarnation: 7, Synced: 12, Written: 12})
	for name, c := range map[string]struct {
		mark                           Watermark
		incarnation, counter, recovery uint64
		want                           Age
	}{
		"after a reboot":            {Watermark{}, 0, 0, 0, Unknown},
		"its own disk":              {synced, 7, 10, 0, Current},
		"killed before a write":     {syncing, 7, 10, 0, Current},
		"killed after a write":      {syncing, 7, 12, 0, Current},
		"one vote short":            {syncing, 7, 9, 2, Old},
		"it has run elsewhere":      {synced, 7, 11, 0, Unknown},
		"another incarnation":       {synced, 8, 10, 0, Unknown},
		"a recovery gave up a vote": {synced, 7, 9, 3, Unknown},
	} {
		state := &State{Memory: &pb.Memory{Incarnation: c.incarnation, Counter: c.counter}, Lineage: cert.NewLineage(&cert.Roster{LastRecovery: c.recovery})}
		if got := c.mark.Judge(state); got != c.want {
			t.Errorf("%s: %d, not %d", name, got, c.want)
		}
	}
}
