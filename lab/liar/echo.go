package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// An echo offers about 130,000 reports a second, or as many as its lane takes.
	echoEvery, echoCount = 2 * time.Millisecond, 256
	echoRenew            = 200 * time.Millisecond
)

// echo fills its lane with reports that have just committed, again and again, under a root from before they did.
// An honest peer that is a little late does the same once, so it proves nothing. The aim is to keep the
// receivers behind with their work.
type echo struct {
	deaf
	next, renew time.Time
	// entries have committed since before.
	before  *view.View
	entries [][]byte
	batch   batch
}

func (a *echo) speak(s *scene) {
	every, count := echoEvery, echoCount
	if s.Gentle {
		every, count = gentleEvery, gentleCount
	}
	for _, c := range s.out.Commits {
		for _, b := range c.Blocks {
			a.keep(b, count)
		}
	}
	if s.every(echoRenew, &a.renew) {
		if a.batch = (batch{}); a.before != nil && len(a.entries) > 0 {
			for i := 0; len(a.entries) < count; i++ {
				a.entries = append(a.entries, a.entries[i])
			}
			a.batch = s.signBatch(a.before, a.entries...)
		}
		a.before, a.entries = s.view, nil
	}
	if a.batch.Batch != nil && s.every(every, &a.next) && s.extend(s.honest(), a.batch) {
		s.acted(workload.Echo, "batch")
	}
}

// keep takes a block's small reports, up to that many in all.
func (a *echo) keep(b *pb.Block, count int) {
	for _, raw := range b.Entries {
		if len(a.entries) == count {
			return
		}
		if e, err := evidence.Parse(raw); err == nil && e.Report != nil && lanes.Length(e) <= lanes.BlockLength/echoCount {
			a.entries = append(a.entries, raw)
		}
	}
}
