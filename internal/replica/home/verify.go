package home

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// maxJob entries fill a batch. Fewer than minJob wait for a tick, or a burst would use up the lane's count of batches before its reach.
const minJob, maxJob = maxJob / 2, int(lanes.BatchLength / evidence.ReportWork)

// verifier queues the entries whose signatures have not been checked.
type verifier struct {
	memo             *view.Memo
	waiting          queue[*evidence.Entry]
	workers, running int
	// due is when the next job may start, however little it holds.
	due time.Duration
	// restarts tells which jobs' verdicts still count.
	restarts int
}

func (v *verifier) add(e *evidence.Entry) { v.waiting.push(e) }

func (v *verifier) restart() { v.waiting, v.restarts = queue[*evidence.Entry]{}, v.restarts+1 }

func (h *Home) reverify(it *item) {
	it.stage = unverified
	h.verifier.add(it.Entry)
}

// Job is a set of signatures to check. It is run once, on any goroutine, and then given to Done.
type Job struct {
	view     *view.View
	memo     *view.Memo
	entries  []*evidence.Entry
	verdicts []error
	restarts int
}

// Run does the work.
func (j *Job) Run() {
	j.verdicts = j.memo.Verify(j.view, j.entries)
	for i, e := range j.entries {
		if j.verdicts[i] == nil {
			j.verdicts[i] = j.view.Admit(e, j.view.Time())
		}
	}
}

// Next returns a job for an idle worker, or else nil and when to ask again if nothing else happens. Jobs start
// a tick apart unless many entries wait, and each brings a batch, so this is what spaces the batches.
func (h *Home) Next(now, tick time.Duration) (*Job, time.Duration) {
	v := &h.verifier
	idle := v.workers - v.running
	switch {
	case idle <= 0 || v.waiting.len() == 0:
		return nil, lanes.Never
	case now < v.due && v.waiting.len() < minJob:
		return nil, v.due
	}
	j := &Job{view: h.view, memo: v.memo, restarts: v.restarts, entries: make([]*evidence.Entry, min(v.waiting.len(), max(v.waiting.len()/idle, minJob), maxJob))}
	for i := range j.entries {
		j.entries[i] = v.waiting.pop()
	}
	v.running, v.due = v.running+1, now+tick
	return j, now
}

// Done takes the verdicts of a job that has run.
func (h *Home) Done(j *Job) {
	if h.verifier.running--; j.restarts != h.verifier.restarts {
		return
	}
	for i, e := range j.entries {
		switch it := h.find(e); {
		case it == nil || it.stage != unverified:
		case e.Report == nil && j.view.Plan().Hash() != h.view.Plan().Hash():
			h.reverify(it)
		case j.verdicts[i] != nil || e.Report == nil && h.hasRival(e):
			h.drop(e, j.verdicts[i])
		default:
			if it.stage = verified; e.Report != nil {
				h.offer(e.Report.Switch)
			}
		}
	}
}
