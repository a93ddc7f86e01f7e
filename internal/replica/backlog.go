package replica

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
)

// maxBacklog bounds the versions that are kept for a disk which hangs. Readers keep about as many.
const maxBacklog = 512

// backlog holds the commits that are not yet backed, oldest first.
type backlog []waiting

type waiting struct {
	Commit
	finalAt time.Time
	shown   bool
	// confirmed is the last that was known while this was the head.
	confirmed confirmation
}

// confirmation says that a version lacks nothing that was saved before at, and so is fresh for a while.
type confirmation struct{ at, until time.Time }

// leap makes a commit stand for those before it, which are left out.
func (w *waiting) leap() { w.Commit = Commit{Head: w.Head, CaughtUp: true} }

func (b *backlog) add(now time.Time, c Commit) {
	w := waiting{Commit: c, finalAt: now}
	if len(*b) == maxBacklog { // The oldest stay, or a disk that always lags would never reach one.
		*b = slices.Delete(*b, maxBacklog/2, maxBacklog)
		w.leap()
	}
	*b = append(*b, w)
}

// through returns the commits up to the last certificate at or before a place.
func (b *backlog) through(limit durable.Place) []waiting {
	all, n := *b, 0
	for i := 0; i < len(all) && all[i].Head.Place().Compare(limit) <= 0; i++ {
		if all[i].Head.Certificate != nil {
			n = i + 1
		}
	}
	return all[:n]
}

// confirm notes what is known of the head, and returns what is known of the version at a place, if that is newer than old.
func (b *backlog) confirm(head, old confirmation, limit durable.Place) confirmation {
	if len(*b) == 0 {
		return head
	}
	(*b)[len(*b)-1].confirmed = head
	for _, w := range b.through(limit) {
		if w.confirmed.at.After(old.at) {
			old = w.confirmed
		}
	}
	return old
}

// show returns the commits up to a place that it has not returned before.
func (b *backlog) show(limit durable.Place) (commits []Commit) {
	due := b.through(limit)
	for i := range due {
		if w := &due[i]; !w.shown {
			commits, w.shown = append(commits, w.Commit), true
		}
	}
	return commits
}

// take removes the commits up to a place.
func (b *backlog) take(limit durable.Place) (commits []Commit) {
	for _, w := range b.through(limit) {
		commits = append(commits, w.Commit)
	}
	*b = slices.Delete(*b, 0, len(commits))
	return commits
}

// skip keeps only the last of the commits up to a place.
func (b *backlog) skip(limit durable.Place) {
	if n := len(b.through(limit)); n > 1 {
		*b = slices.Delete(*b, 0, n-1)
		(*b)[0].leap()
	}
}
