package client

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// claimTimeout is how long a controller has to prove a version that too few others have. One that fails
// to gets less for the next unbackedFor.
const claimTimeout, unbackedFor = time.Second, 10 * time.Second

// fetchBest runs fetch at h's version. But if h is stale, it first tries each newer version that a controller
// claims to have. A certificate needs no second witness, so liars cannot hold the read back.
func (c *Client) fetchBest(ctx context.Context, h head, fetch fetcher) (stamp, error) {
	for _, version := range h.newerClaims() {
		claimed := h
		claimed.version = version
		of, err := c.fetchClaimed(ctx, claimed, fetch)
		if !mayPass(err) {
			return of, err
		}
		for _, p := range claimed.holders() {
			p.failedClaim()
		}
		if ctx.Err() != nil {
			return of, err
		}
	}
	return fetch(ctx, h)
}

// newerClaims returns the versions above h's that controllers claim, highest first.
func (h head) newerClaims() (versions []uint64) {
	for _, r := range h.replies {
		if !h.exact && r.Version > h.version {
			versions = append(versions, r.Version)
		}
	}
	slices.SortFunc(versions, func(a, b uint64) int { return cmp.Compare(b, a) })
	return slices.Compact(versions)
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
