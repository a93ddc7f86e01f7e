package keeper

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/storage/blocklog"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxSharing bounds the archives of one key.
	maxSharing = 4
	// firstHandFor is how long an archive's own call outranks a later-dated claim that a peer passes on. Its clock may have been set back.
	firstHandFor = time.Minute
	// retirement is the number of the claim that retires a key's archives.
	retirement = 0
)

var (
	errFalse    = errors.New("a false claim")
	errOld      = errors.New("a later claim is held")
	errUnlisted = errors.New("the plan does not list this key as a reader's")
	errShared   = fmt.Errorf("%d archives have used this key; give each a key of its own, or run `cairn mirror --retire`", maxSharing)
)

// archive is what is known of one. Its fields are under the keeper's lock.
type archive struct {
	*line
	claim blocklog.Claim
	// heard is when it last called.
	heard time.Time
}

// take keeps a claim if it is a reader's own, and is first-hand or newer than what is held. It returns the line to its archive.
func (k *Keeper) take(c *pb.ArchiveClaim, firstHand bool) (*line, error) {
	return k.takeAt(time.Now(), c, firstHand)
}

// takeAt is take for a claim that came at a time. An archive's clock only orders its claims: their ages go by this one.
func (k *Keeper) takeAt(came time.Time, c *pb.ArchiveClaim, firstHand bool) (*line, error) {
	if len(c.Key) != keys.PublicSize || !k.Ring.Plan().MayRead(key(c.Key)) { // A peer may have a later plan.
		return nil, errUnlisted
	}
	k.claiming.Lock()
	defer k.claiming.Unlock()
	if err := k.admits(c, firstHand); err != nil {
		return nil, err
	}
	c, err := backfill.VerifyClaim(k.Ring.Lineage().Cluster(), c)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errFalse, err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.archives[key(c.Key)] == nil {
		k.archives[key(c.Key)] = map[uint64]*archive{}
	}
	ofKey := k.archives[key(c.Key)]
	if c.Archive == retirement {
		k.Blocks.Doubt(came) // One of them may only have moved, or be stopped.
		k.news = true
		maps.DeleteFunc(ofKey, func(_ uint64, a *archive) bool { return a.claim.Time <= c.Time })
	}
	a := ofKey[c.Archive]
	if a == nil {
		a, k.news = &archive{line: newLine(fmt.Sprintf("archive %x-%x", c.Key[:8], c.Archive))}, true
	}
	if a.claim.ArchiveClaim != nil && a.claim.Time == c.Time { // An archive that cannot list its blocks repeats its last claim.
		came = a.claim.Came
	}
	if a.claim, ofKey[c.Archive] = (blocklog.Claim{ArchiveClaim: c, Came: came}), a; firstHand {
		a.heard = time.Now()
	}
	return a.line, nil
}

// claimsOf returns the last claim of each archive that has a key.
func (k *Keeper) claimsOf(reader key) (claims []*pb.ArchiveClaim) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, a := range k.archives[reader] {
		claims = append(claims, a.claim.ArchiveClaim)
	}
	return claims
}

// admits says why a claim is not worth checking.
func (k *Keeper) admits(c *pb.ArchiveClaim, firstHand bool) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	ofKey := k.archives[key(c.Key)]
	held, retired, sharing := ofKey[c.Archive], ofKey[retirement], len(ofKey)
	if retired != nil {
		sharing--
	}
	switch {
	case held == nil && c.Archive != retirement && sharing == maxSharing:
		return errShared
	case firstHand:
	case retired != nil && c.Time <= retired.claim.Time, held != nil && (c.Time <= held.claim.Time || time.Since(held.heard) < firstHandFor):
		return errOld
	}
	return nil
}
