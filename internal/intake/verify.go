package intake

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/view"
)

const (
	// A job is worth a core of its own at about 48 signatures, and gains little past 512.
	minJob = 48 * evidence.SignatureWork
	maxJob = 512 * evidence.SignatureWork
	// largeJob is a number of reports that gain little by waiting for more.
	largeJob = int(maxJob / 2 / evidence.ReportWork)
)

type stage uint8

const (
	waiting stage = iota
	verifying
	verified
	refuted
)

// verifier queues the entries whose signatures have not been checked.
//
// Entries wait while every worker is busy, so batches grow, and signatures get cheaper, as cores get scarce.
// Senders in good standing share batches, which is what makes them large enough to pay. A peer that
// forges spoils one batch and is then shunned by the caller; a switch that does is kept apart for good.
type verifier struct {
	workers int
	// urgent holds the entries of blocks. Only their jobs count as the controller's own lag, which excuses
	// the leader, so nothing that another peer can send belongs here.
	urgent []*Item
	// lanes holds the others: two lanes for each sender, one of them for what it calls overdue, served in turn.
	lanes    []lane
	suspects map[ident.Switch]bool
	apart    []*Item
	// running and runningUrgent count the jobs of each kind, and started is when the last of the former began.
	running, runningUrgent int
	runningApart           bool
	started                time.Duration
}

type lane struct {
	from    ident.Member
	overdue bool
	items   []*Item
}

func (v *verifier) enqueue(it *Item) {
	from := it.offer.From
	if from == 0 && it.Report != nil && v.suspects[it.Report.Switch] {
		v.apart = append(v.apart, it)
		return
	}
	v.join(it, from, false)
}

// expedite lets an entry that a peer calls overdue pass that peer's backlog.
func (v *verifier) expedite(it *Item, from ident.Member) {
	if it.stage == waiting {
		v.join(it, from, true)
	}
}

func (v *verifier) join(it *Item, from ident.Member, overdue bool) {
	i := slices.IndexFunc(v.lanes, func(l lane) bool { return l.from == from && l.overdue == overdue })
	if i < 0 {
		i, v.lanes = len(v.lanes), append(v.lanes, lane{from: from, overdue: overdue})
	}
	v.lanes[i].items = append(v.lanes[i].items, it)
}

func (v *verifier) hurry(it *Item) {
	if it.stage == waiting {
		v.urgent = append(v.urgent, it)
	}
}

// Job is a batch of signatures to check.
type Job struct {
	// Urgent jobs hold up a vote.
	Urgent bool

	apart    bool
	view     *view.View
	items    []*Item
	entries  []*evidence.Entry
	work     evidence.Work
	verdicts []error
}

// Run does the work. It may be called on any goroutine.
func (j *Job) Run() { j.verdicts = j.view.Verify(j.entries) }

// take moves waiting items from the front of a queue until the job has that much work, and returns the rest.
func (j *Job) take(queue []*Item, limit evidence.Work) []*Item {
	for ; len(queue) > 0 && j.work < limit; queue = queue[1:] {
		if it := queue[0]; it.stage == waiting && (!it.gone || it.inBlock) {
			it.stage = verifying
			j.items, j.entries, j.work = append(j.items, it), append(j.entries, it.Entry), j.work+it.work
		}
		queue[0] = nil
	}
	return queue
}

// Jobs returns the verifications to start now, each of which must be given to Done, and how long
// until there may be more. That is 0 if there will be none before the next entry or result. Entries
// that hold up no vote or deadline wait up to gather for others to share a batch with.
func (p *Pool) Jobs(now, gather time.Duration) (jobs []*Job, wait time.Duration) {
	v := &p.verifier
	start := func(j *Job) bool {
		if j.view = p.view; len(j.items) > 0 {
			jobs = append(jobs, j)
		}
		return len(j.items) > 0
	}
	for v.nextJob(len(v.urgent), v.runningUrgent) > 0 {
		j := &Job{Urgent: true}
		if v.urgent = j.take(v.urgent, v.nextJob(len(v.urgent), v.runningUrgent)); start(j) {
			v.runningUrgent++
		}
	}
	if len(v.apart) > 0 && !v.runningApart {
		j := &Job{apart: true}
		v.apart = j.take(v.apart, minJob)
		v.runningApart = start(j)
	}
	pressing := slices.ContainsFunc(v.lanes, func(l lane) bool { return l.overdue && len(l.items) > 0 })
	if due := v.started + gather; v.queued() > 0 && now < due && v.queued() < largeJob && !pressing {
		return jobs, due - now
	}
	for v.nextJob(v.queued(), v.running) > 0 {
		if start(v.gather(v.nextJob(v.queued(), v.running))) {
			v.running, v.started = v.running+1, now
		}
	}
	return jobs, 0
}

// Verifying reports whether a job is running whose entries are for the leader's next block.
func (p *Pool) Verifying() bool { return p.verifier.running > 0 }

// nextJob returns the work for one more job, or 0 if there should be none. Waiting entries are spread over
// the idle workers. In a backlog each worker also has a job in reserve, or it would idle until the next turn.
func (v *verifier) nextJob(waiting, running int) evidence.Work {
	switch idle := v.workers - running; {
	case waiting > 0 && idle > 0:
		return min(max(evidence.Work(waiting/idle+1)*evidence.ReportWork, minJob), maxJob)
	case waiting >= largeJob && running < 2*v.workers:
		return maxJob
	}
	return 0
}

func (v *verifier) queued() int {
	n := 0
	for _, l := range v.lanes {
		n += len(l.items)
	}
	return n
}

// gather makes a job from all the lanes, in equal parts while they last.
func (v *verifier) gather(limit evidence.Work) *Job {
	j := &Job{}
	for j.work < limit && v.queued() > 0 {
		l := v.lanes[0]
		l.items = j.take(l.items, j.work+minJob)
		copy(v.lanes, v.lanes[1:])
		v.lanes[len(v.lanes)-1] = l
	}
	return j
}

// Done takes the verdicts of a job that has run.
func (p *Pool) Done(now time.Duration, j *Job) {
	v := &p.verifier
	switch {
	case j.apart:
		v.runningApart = false
	case j.Urgent:
		v.runningUrgent--
	default:
		v.running--
	}
	plan := j.view.Plan().Hash()
	for i, it := range j.items {
		it.stage, it.err, it.plan = verified, j.verdicts[i], plan
		switch {
		case it.err != nil:
			it.stage = refuted
			// Under another plan the sender may have been right.
			lie := plan == p.view.Plan().Hash() && p.view.Screen(it.Entry) == nil
			if lie && it.home && it.Report != nil {
				v.suspects[it.Report.Switch] = true
			}
			p.reject(it, it.err, lie)
		case it.offer != nil && !it.gone:
			p.place(now, it)
		}
	}
}
