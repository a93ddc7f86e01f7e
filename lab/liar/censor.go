package liar

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// censusEvery is how often the busiest switch is looked for, until the victim is one that speaks.
const censusEvery = 500 * time.Millisecond

// censor keeps some switches' reports from its replica, which therefore puts none in its lane. As leader it
// hides the acks for every batch that holds one, and so names neither that nor the rest of its lane.
type censor struct {
	// one narrows the victims from every tenth switch to the busiest. Fellows count the same
	// blocks, so they mostly agree on it.
	one     bool
	victim  *ident.Switch
	spoke   bool
	reports map[ident.Switch]int
	census  time.Time
	// banned holds the digests of those batches, while it leads.
	banned map[ident.Hash]bool
}

func (a *censor) drops(s *scene, e *evidence.Entry, how string) bool {
	if e == nil || e.Report == nil {
		return false
	}
	sw := e.Report.Switch
	if a.one && (a.victim == nil || sw != *a.victim) || !a.one && sw%10 != 0 {
		return false
	}
	a.spoke = true
	s.acted(workload.Censor, how)
	return true
}

func (a *censor) hear(s *scene, event replica.Event) replica.Event {
	switch e := event.(type) {
	case replica.Submitted:
		if a.drops(s, e.Entry, "report") {
			return nil
		}
	case replica.Received:
		if s.leading() {
			return a.screen(s, e)
		}
		a.banned = nil
	}
	return event
}

func (a *censor) screen(s *scene, e replica.Received) replica.Event {
	offends := func(raw []byte) bool {
		entry, _ := evidence.Parse(raw)
		return a.drops(s, entry, "batch")
	}
	if id, ok := s.batchID(e.Message); ok && slices.ContainsFunc(e.Message.GetLane().GetBatch().GetBatch().GetEntries(), offends) {
		if a.banned == nil {
			a.banned = map[ident.Hash]bool{}
		}
		a.banned[id.Digest] = true
		return unsealed(e)
	}
	if ids := s.acked(e.Message); len(ids) > 0 {
		ids = slices.DeleteFunc(ids, func(id lanes.ID) bool { return a.banned[id.Digest] })
		e.Message = lanes.AcksMessage(s.roster.Epoch, s.term(), ids, nil, false)
	}
	return e
}

func (a *censor) speak(s *scene) {
	if !a.one || a.spoke {
		return
	}
	if a.reports == nil {
		a.reports, a.census = map[ident.Switch]int{}, s.now.Add(censusEvery)
	}
	for _, c := range s.out.Commits {
		for _, sw := range c.Switches {
			a.reports[sw]++
		}
	}
	if !s.every(censusEvery, &a.census) {
		return
	}
	most := 0
	for sw, n := range a.reports {
		if n > most || n == most && sw < *a.victim {
			a.victim, most = &sw, n
		}
	}
	clear(a.reports)
}
