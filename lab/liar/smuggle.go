package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const smuggleEvery = 100 * time.Millisecond

// contraband is a source of entries that must never commit.
type contraband interface {
	// learn sees every Flush.
	learn(*scene)
	// entry returns one that is provably bad in v and in later views, or nil.
	entry(s *scene, v *view.View) []byte
}

// smuggle puts bad entries in its lane. It signs them
// under its own stamp and a true root, just as it would honest ones.
type smuggle struct {
	deaf
	kind   workload.LieKind
	source contraband
	next   time.Time
	// settled is the view of one interval ago, which every honest peer has reached by now.
	settled *view.View
}

func (a *smuggle) speak(s *scene) {
	a.source.learn(s)
	if !s.every(smuggleEvery, &a.next) {
		return
	}
	if a.settled != nil {
		if bad := a.source.entry(s, a.settled); bad != nil && s.extend(s.honest(), s.signBatch(a.settled, bad)) {
			s.acted(a.kind, "batch")
		}
	}
	a.settled = s.view
}
