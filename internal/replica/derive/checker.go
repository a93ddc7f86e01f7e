package derive

import (
	"errors"
	"iter"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// minJob is the least work that is worth a core of its own. Less is left for whoever makes the block.
const minJob = 48 * evidence.SignatureWork

// Views gives the views that parcels are checked under.
type Views interface {
	// Head returns the newest final view.
	Head() *view.View
	// Named returns the recent view that a batch names, or nil.
	Named(*pb.Batch) *view.View
}

// Checker queues the parcels that have not been checked.
type Checker struct {
	// Rules are the latest that a change may name. They start as the current ones.
	Rules evidence.Rules
	// Declines has every change to later rules left out of peers' batches, as a controller that does not know them leaves it out.
	Declines bool

	views            Views
	memo             *view.Memo
	workers, running int
	// urgent holds those that a cut has named, and rest the others. Both may hold some that have been taken since.
	urgent, rest []*Parcel
	// waiting is the length of those that have not.
	waiting evidence.Work
	// resting is the length of each owner's parcels in rest.
	resting map[uint32]evidence.Work
}

// NewChecker returns a checker that runs that many jobs at once.
func NewChecker(views Views, memo *view.Memo, workers int) *Checker {
	return &Checker{Rules: evidence.CurrentRules, views: views, memo: memo, workers: max(workers, 1), resting: map[uint32]evidence.Work{}}
}

// Add queues a batch that a cut is likely to name. If its owner has no room, it is checked once a cut does.
// A lane forgets a batch that loses its place, so an owner whose batches are slow to check could otherwise fill the queue without end.
func (c *Checker) Add(p *Parcel) {
	if owner := p.Batch.Member; p.stage == idle && !p.spent && c.resting[owner]+p.length <= lanes.MostHeld {
		p.stage, c.rest, c.waiting = queued, append(c.rest, p), c.waiting+p.length
		c.resting[owner] += p.length
	}
}

// Hurry queues parcels that a block is to be made from, ahead of the others.
func (c *Checker) Hurry(parcels []*Parcel) {
	for _, p := range parcels {
		if p.stage == idle {
			c.waiting += p.length
		}
		if p.stage < hurried {
			p.stage, c.urgent = hurried, append(c.urgent, p)
		}
	}
}

// Clear empties the queues.
func (c *Checker) Clear() {
	for _, queue := range [][]*Parcel{c.urgent, c.rest} {
		for _, p := range queue {
			if p.stage < running {
				p.stage = idle
			}
		}
	}
	clear(c.urgent)
	clear(c.rest)
	clear(c.resting)
	c.urgent, c.rest, c.waiting = c.urgent[:0], c.rest[:0], 0
}

// Job checks some parcels. It is run once, on any goroutine, and then given to Done.
type Job struct {
	head        *view.View
	memo        *view.Memo
	rules       evidence.Rules
	declines    bool
	inspections []inspection
	length      evidence.Work
	counted     bool
	// reads lists the parcels of the block that is made after it.
	reads []*Parcel
}

func (c *Checker) take(j *Job, p *Parcel) {
	if p.stage >= running {
		return
	}
	if p.stage != idle {
		c.waiting -= p.length
	}
	in := inspection{Parcel: p}
	if p.Batch != nil {
		in.named = c.views.Named(p.Batch)
	}
	p.stage, p.spent, j.inspections, j.length = running, false, append(j.inspections, in), j.length+p.length
}

// Next returns a job for an idle worker, or nil. Too little to be worth one waits, unless all is wanted.
func (c *Checker) Next(all bool) *Job {
	free := c.workers - c.running
	if free <= 0 || c.waiting == 0 || c.waiting < minJob && !all {
		return nil
	}
	j, limit := &Job{head: c.views.Head(), memo: c.memo, rules: c.Rules, declines: c.Declines, counted: true}, min(max(c.waiting/evidence.Work(free), minJob), lanes.BatchLength)
	for _, queue := range []*[]*Parcel{&c.urgent, &c.rest} {
		for ; len(*queue) > 0 && j.length < limit; *queue = (*queue)[1:] {
			p := (*queue)[0]
			if p.stage != idle { // It may have been retired since.
				c.take(j, p)
			}
			if queue == &c.rest {
				c.resting[p.Batch.Member] -= p.length
			}
			(*queue)[0] = nil
		}
	}
	c.running++
	return j
}

// Finish returns the job that completes the check of a block's parcels, for whoever makes the block to run
// first. It returns nil while other jobs hold some of them, or should. They are in use until the job is Done.
func (c *Checker) Finish(parcels []*Parcel) *Job {
	var left evidence.Work
	for _, p := range parcels {
		if p.stage == running {
			return nil
		} else if p.stage != checked {
			left += p.length
		}
	}
	if left >= minJob {
		return nil
	}
	j := &Job{head: c.views.Head(), memo: c.memo, rules: c.Rules, declines: c.Declines, reads: parcels}
	for _, p := range parcels {
		p.readers++
		c.take(j, p)
	}
	if c.waiting == 0 {
		c.Clear()
	}
	return j
}

// Len returns the number of entries in its parcels.
func (j *Job) Len() (n int) {
	for i := range j.inspections {
		n += len(j.inspections[i].raw)
	}
	return n
}

// Run parses the parcels and verifies their signatures.
func (j *Job) Run() {
	s := scratches.Get().(*scratch)
	defer s.release()
	for i := range j.inspections {
		in := &j.inspections[i]
		if in.parse(j.head); !in.trusted {
			s.entries = append(s.entries, in.entries...)
		}
	}
	if len(s.entries) == 0 {
		return
	}
	verdicts := j.memo.Verify(j.head, s.entries)
	for i := range j.inspections {
		in := &j.inspections[i]
		if in.trusted {
			continue
		}
		var later []*evidence.Entry
		for k, err := range verdicts[:len(in.entries)] {
			if e := in.entries[k]; e.Kind == evidence.KindChange && j.namesLaterRules(e, err, j.declines && in.Batch != nil) {
				later = append(later, e)
			} else if err != nil {
				in.refute(j.head, k, err)
			}
		}
		in.plan, verdicts = j.head.Plan().Hash(), verdicts[len(in.entries):]
		for _, e := range later {
			in.entries = slices.DeleteFunc(in.entries, func(other *evidence.Entry) bool { return other == e })
		}
	}
}

// namesLaterRules reports whether the operators have signed a change to rules that the controller does not know, or declines. It
// makes no block with that, but an upgraded peer is right to send it.
func (j *Job) namesLaterRules(change *evidence.Entry, verdict error, declined bool) bool {
	if verdict != nil {
		return errors.As(verdict, new(evidence.TooOldError))
	}
	next, err := j.head.Plan().Apply(change.Body)
	return err == nil && (next.Rules() > j.rules || declined && next.Rules() > j.head.Plan().Rules())
}

// Verified yields the batches in which a job that has run found no bad signature.
// Their entries are good until the next Retire.
func (j *Job) Verified() iter.Seq[*Parcel] {
	return func(yield func(*Parcel) bool) {
		for i := range j.inspections {
			if in := &j.inspections[i]; in.Batch != nil && len(in.refuted) == 0 && !yield(in.Parcel) {
				return
			}
		}
	}
}

// Done takes a job that has run, and returns one flaw of each batch that has any.
func (c *Checker) Done(j *Job) (flaws []Flaw) {
	if j.counted {
		c.running--
	}
	for _, p := range j.reads {
		p.readers--
	}
	for i := range j.inspections {
		in := &j.inspections[i]
		if in.stage = checked; in.flaw.Err != nil {
			flaws = append(flaws, in.flaw)
		}
	}
	return flaws
}
