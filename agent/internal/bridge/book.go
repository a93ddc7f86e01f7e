package bridge

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// keepUnlaid is how long an entry that the bridge cannot hold is offered to it, unless a newer decision leaves it out. The
// controllers do not see such an entry, so they cannot remove it. They send it again if they still want it.
const keepUnlaid = time.Minute

// book is what the controllers have decided.
type book struct {
	due chan<- struct{}

	mu      sync.Mutex
	decided segment.Decided
	// news is what the worker has yet to take.
	news update
	// unlaid has, by key, since when an entry has been reported gone.
	unlaid map[string]time.Time
}

// update is a change of what has been decided.
type update struct {
	Set     map[string]string
	Removed map[string]bool
	// Adjacencies is nil if they are as before.
	Adjacencies map[segment.Adjacency][]string
}

func newUpdate() update { return update{Set: map[string]string{}, Removed: map[string]bool{}} }

func (u *update) empty() bool { return len(u.Set)+len(u.Removed) == 0 && u.Adjacencies == nil }

func newBook(kept state, due chan<- struct{}) *book {
	return &book{due: due, decided: maps.Clone(kept.Update.Set), news: kept.Update}
}

// Choose implements agent.SegmentRouter. A decision in another form, as from controllers under earlier rules, has no step for this switch.
func (b *book) Choose(change *pb.RuleChange) (set, remove []*pb.Flow) {
	b.mu.Lock()
	defer b.mu.Unlock()
	seen := segment.Decided{}
	for i, f := range slices.Concat(change.Set, change.Remove) {
		e, _ := segment.EntryOf(f)
		_, unlaid := b.unlaid[e.Key]
		sawNone := i < len(change.Expect) && change.Expect[i] == 0
		if value, has := b.decided[e.Key]; has && (!unlaid || !sawNone) {
			seen[e.Key] = value
		}
	}
	taken, _ := seen.Apply(change)
	stale := maps.Clone(b.unlaid)
	for _, s := range taken {
		if delete(stale, s.Key); s.Remove {
			remove = append(remove, s.Flow())
		} else {
			set = append(set, s.Flow())
		}
	}
	for key := range stale {
		b.remove(key)
		wake.Signal(b.due)
	}
	return set, remove
}

// Install implements agent.Installer.
func (b *book) Install(set, remove []*pb.Flow) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, f := range set {
		e, _ := segment.EntryOf(f)
		b.decided[e.Key], b.news.Set[e.Key] = e.Value, e.Value
		delete(b.news.Removed, e.Key)
		delete(b.unlaid, e.Key)
	}
	for _, f := range remove {
		e, _ := segment.EntryOf(f)
		b.remove(e.Key)
	}
	wake.Signal(b.due)
}

func (b *book) remove(key string) {
	b.news.Removed[key] = true
	delete(b.news.Set, key)
	delete(b.decided, key)
	delete(b.unlaid, key)
}

// SetAdjacencies implements agent.SegmentRouter.
func (b *book) SetAdjacencies(ports map[segment.Adjacency][]string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.news.Adjacencies = ports
	wake.Signal(b.due)
}

func (b *book) take() update {
	b.mu.Lock()
	defer b.mu.Unlock()
	news := b.news
	b.news = newUpdate()
	return news
}

// setUnlaid takes the keys of the entries that the bridge does not hold, and gives up those that have waited too long.
func (b *book) setUnlaid(now time.Time, keys map[string]bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	was := b.unlaid
	b.unlaid = map[string]time.Time{}
	for key := range keys {
		if _, replaced := b.news.Set[key]; replaced || b.news.Removed[key] {
			continue
		}
		if b.unlaid[key] = cmp.Or(was[key], now); now.Sub(b.unlaid[key]) >= keepUnlaid {
			b.remove(key)
			wake.Signal(b.due)
		}
	}
}
