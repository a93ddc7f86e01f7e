package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"
)

// claimTimeout is how long a controller has to prove a version that too few others have. One that fails
// to gets less for the next unbackedFor.
const claimTimeout, unbackedFor = time.Second, 10 * time.Second

// fetchBest runs fetch at h's version. But if h is stale, it first tries each newer version that a controller
// claims to have, and at last each older one. A certificate needs no second witness, so liars cannot hold the read back.
func (c *Client) fetchBest(ctx context.Context, h head, fetch fetcher) (stamp, error) {
	newer, older := h.claims()
	if of, err := c.fetchFirst(ctx, h, newer, fetch); !mayPass(err) {
		return of, err
	}
	of, err := fetch(ctx, h)
	if mayPass(err) {
		if of, err := c.fetchFirst(ctx, h, older, fetch); !mayPass(err) {
			return of, err
		}
	}
	return of, err
}

// fetchFirst runs fetch at the first of some versions whose claimants prove it, or else gives ErrUnavailable.
func (c *Client) fetchFirst(ctx context.Context, h head, versions []uint64, fetch fetcher) (stamp, error) {
	for i := 0; i < len(versions) && ctx.Err() == nil; i++ {
		h.version = versions[i]
		if of, err := c.fetchClaimed(ctx, h, fetch); !mayPass(err) {
			return of, err
		} else if errors.Is(err, errSlowLoad) {
			continue
		}
		for _, p := range h.holders() {
			p.failedClaim()
		}
	}
	return stamp{}, ErrUnavailable
}

// claims returns the other versions that controllers claim and that the read may be of, highest first.
func (h head) claims() (newer, older []uint64) {
	var versions []uint64
	for _, r := range h.replies {
		if !h.exact && r.Version != h.version && r.Version >= max(h.oldest, 1) {
			versions = append(versions, r.Version)
		}
	}
	slices.SortFunc(versions, func(a, b uint64) int { return cmp.Compare(b, a) })
	versions = slices.Compact(versions)
	n := count(versions, func(v uint64) bool { return v > h.version })
	return versions[:n], versions[n:]
}

// fetchClaimed has the claimants show the certificate first, so that nobody else waits for a version that was made up.
// Those that have just failed to back a claim get less time, but still count.
func (c *Client) fetchClaimed(ctx context.Context, h head, fetch fetcher) (stamp, error) {
	claimants := h
	claimants.members, claimants.proofTimeout = h.only(h.holders()...), claimTimeout
	if count(claimants.peers, (*peer).unbacked) == len(claimants.peers) {
		claimants.proofTimeout, h.proofTimeout = h.roundTrips()+timePerProof, claimTimeout
	}
	if _, _, err := c.scan(ctx, claimants, nil); err != nil {
		return stamp{}, err
	}
	return fetch(ctx, h)
}

func (p *peer) failedClaim() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); now.After(p.unbackedTil) {
		p.unbackedTil = now.Add(unbackedFor)
	}
}

func (p *peer) unbacked() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Now().Before(p.unbackedTil)
}

// holders returns those that told a stale poll that they have reached h's version.
func (h head) holders() (peers []*peer) {
	for _, r := range h.replies {
		if r.Version >= h.version {
			peers = append(peers, r.from)
		}
	}
	return peers
}

// hasStarter reports whether a controller has told a stale poll that it shows no version yet.
func (h head) hasStarter() bool {
	return slices.ContainsFunc(h.replies, func(r headReply) bool { return r.Version == 0 })
}

// inReach returns how many controllers have h's version, or will in a moment, as far as the poll shows.
func (h head) inReach() int {
	if h.replies == nil {
		return len(h.peers)
	}
	return count(h.replies, func(r headReply) bool { return r.Version >= h.version || !r.Stale })
}

// leastAge returns how old a version is at least, by the clocks of all that have reached it.
func (h head) leastAge(version uint64) time.Duration {
	var ages []time.Duration
	for _, r := range h.replies {
		if r.Version >= version {
			ages = append(ages, r.Age.AsDuration())
		}
	}
	if ages == nil {
		return 0
	}
	return slices.Min(ages)
}

// greatestAge returns how old a version is at most, by the word of an honest controller that has no newer one. That covers a clock that is ahead here.
func (h head) greatestAge(version uint64) time.Duration {
	var ages []time.Duration
	for _, r := range h.replies {
		if r.Version != 0 && r.Version <= version {
			ages = append(ages, max(r.Age.AsDuration(), 0))
		}
	}
	if len(ages) < h.need {
		return math.MaxInt64
	}
	slices.Sort(ages)
	return max(ages[h.need-1], ages[h.need-1]+time.Since(h.began)) // A liar's may overflow.
}
