package api

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// followerIdle outlasts a follower's longest pause between two polls.
	followerIdle = 10 * time.Second
	// A controller remembers so many followers, and at most half of them under one reader's key.
	maxFollowers = 1024
)

// follower is what tells apart those who poll for certificates, as every mirror does at every controller.
type follower struct {
	identity, host string
	knownRules     uint32
}

// followers remembers who has polled lately, so that an upgrade is not finalized over a mirror that nobody named.
type followers struct {
	mu   sync.Mutex
	seen map[follower]time.Time
}

func (f *followers) note(now time.Time, who caller, knownRules uint32) {
	host, _, _ := net.SplitHostPort(who.address) // It is only shown.
	key := follower{who.identity, host, knownRules}
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, known := f.seen[key]; known || f.hasRoom(now, who.identity) {
		f.seen[key] = now
	}
}

func (f *followers) hasRoom(now time.Time, identity string) bool {
	f.forgetIdle(now)
	sameKey := 0
	for other := range f.seen {
		if other.identity == identity {
			sameKey++
		}
	}
	return len(f.seen) < maxFollowers && sameKey < maxFollowers/2
}

func (f *followers) forgetIdle(now time.Time) {
	maps.DeleteFunc(f.seen, func(_ follower, at time.Time) bool { return now.Sub(at) > followerIdle })
}

// list returns the first maxNames followers, the oldest programs first.
func (f *followers) list(now time.Time, p *plan.Plan) (list []*pb.FollowerStatus) {
	f.mu.Lock()
	f.forgetIdle(now)
	all := slices.Collect(maps.Keys(f.seen))
	f.mu.Unlock()
	slices.SortFunc(all, func(a, b follower) int {
		return cmp.Or(cmp.Compare(a.knownRules, b.knownRules), strings.Compare(a.identity, b.identity), strings.Compare(a.host, b.host))
	})
	readers := p.Access()
	for _, one := range all[:min(len(all), maxNames)] {
		if i := slices.IndexFunc(readers, func(a plan.Access) bool { return string(a.Key[:]) == one.identity }); i >= 0 {
			list = append(list, &pb.FollowerStatus{Reader: readers[i].Name, Host: one.host, KnownRules: one.knownRules})
		}
	}
	return list
}
