package poll

import (
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A sealed round waits for keptFor for the switches that poll. That outlasts the time between two polls, since
	// some changes, such as a move to a better route, are in only a few rounds.
	keptFor = time.Second
	// No round is kept once no switch has polled for pollersFor.
	pollersFor = time.Minute
)

// Recent holds the rounds that were lately sealed, for switches that cannot be sent them. It is safe for
// concurrent use, and its zero value is empty.
type Recent struct {
	mu       sync.Mutex
	rounds   []sealedRound
	polledAt time.Time
}

type sealedRound struct {
	set  *decision.Set
	seal *pb.DecisionSeal
	at   time.Time
}

// Add takes a round that is newer than all before it.
func (r *Recent) Add(now time.Time, set *decision.Set, seal *pb.DecisionSeal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.expire(now); now.Sub(r.polledAt) < pollersFor {
		r.rounds = append(r.rounds, sealedRound{set, seal, now})
	}
}

func (r *Recent) expire(now time.Time) {
	r.rounds = slices.DeleteFunc(r.rounds, func(s sealedRound) bool { return now.Sub(s.at) > keptFor })
}

// Newest returns a switch's newest decision, if that is of a later version than one, or else nil.
func (r *Recent) Newest(now time.Time, sw ident.Switch, after uint64) *pb.Decision {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.polledAt = now
	r.expire(now)
	for _, s := range slices.Backward(r.rounds) {
		if s.seal.Version > after && s.set.Changes()[sw] != nil {
			return s.set.Prove(sw, s.seal)
		}
	}
	return nil
}
