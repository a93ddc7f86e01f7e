package api

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/query/versions"
)

const (
	// A held version may keep a whole copy of the view alive, so there are few. An enrolled reader's first is taken even past maxHolds.
	// Reads under way have one place more of each, so that idle holds cannot keep them waiting.
	maxHolds, maxHoldsPerReader = 8, 4
	// maxHolders bounds one reader's holds of one version.
	maxHolders = 256
	// holdIdle is over a minute, since a client tells of its use of a version only every few seconds.
	holdIdle, holdAtMost = 70 * time.Second, 10 * time.Minute
)

// holds keeps the versions that readers have asked for, after the ring has let them go.
type holds struct {
	ring *versions.Ring

	mu   sync.Mutex
	list []*hold
}

// hold is one version, and who wants it.
type hold struct {
	*versions.Version
	// holders has, for each reader, the numbers that it has given its holds.
	holders map[string][]uint64
	until   time.Time
	expiry  *time.Timer
}

// add holds v, or says why it cannot. It displaces nothing.
func (hs *holds) add(reader string, holder uint64, v *versions.Version, reading bool) error {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := hs.find(v.Header.Version())
	switch err := hs.room(reader, h, reading); {
	case err != nil:
		return err
	case h == nil:
		h = &hold{Version: v, holders: map[string][]uint64{}, until: time.Now().Add(holdAtMost)}
		h.expiry = time.AfterFunc(holdIdle, func() {
			hs.mu.Lock()
			defer hs.mu.Unlock()
			hs.drop(h)
		})
		hs.list = append(hs.list, h)
	case reading, hs.ring.At(v.Header.Version()) != nil: // While the ring has the version, the hold has cost nothing.
		h.until = time.Now().Add(holdAtMost)
		h.expiry.Reset(holdIdle)
	}
	if slices.Contains(h.holders[reader], holder) {
		return nil
	} else if len(h.holders[reader]) == maxHolders {
		return noRoom("this reader holds the version %d times already", maxHolders)
	}
	h.holders[reader] = append(h.holders[reader], holder)
	return nil
}

// room returns nil if a reader may join a hold, or start one for nil.
func (hs *holds) room(reader string, h *hold, reading bool) error {
	own, spare := 0, 0
	if reading {
		spare = 1
	}
	for _, other := range hs.list {
		if other != h && len(other.holders[reader]) > 0 {
			own++
		}
	}
	switch {
	case own >= maxHoldsPerReader+spare:
		return noRoom("this reader holds %d versions already", own)
	case h == nil && len(hs.list) >= maxHolds+spare && own > 0:
		return noRoom("readers hold %d versions already", len(hs.list))
	}
	return nil
}

func noRoom(format string, limit int) error {
	return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf(format, limit))
}

// release ends one hold. The version goes with its last.
func (hs *holds) release(reader string, holder, number uint64) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := hs.find(number)
	if h == nil {
		return
	}
	if h.holders[reader] = slices.DeleteFunc(h.holders[reader], func(n uint64) bool { return n == holder }); len(h.holders[reader]) == 0 {
		delete(h.holders, reader)
	}
	if len(h.holders) == 0 {
		hs.drop(h)
	}
}

// use returns a held version, or nil, and keeps it for longer.
func (hs *holds) use(number uint64) *versions.Version {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := hs.find(number)
	if h == nil {
		return nil
	}
	h.expiry.Reset(min(holdIdle, time.Until(h.until)))
	return h.Version
}

// find first drops what a recovery has given up, whose numbers now belong to other versions. It needs the lock.
func (hs *holds) find(number uint64) *hold {
	hs.list = slices.DeleteFunc(hs.list, func(h *hold) bool { return hs.ring.Lineage().GivenUp(h.Header) })
	if i := slices.IndexFunc(hs.list, func(h *hold) bool { return h.Header.Version() == number }); i >= 0 {
		return hs.list[i]
	}
	return nil
}

func (hs *holds) drop(h *hold) {
	h.expiry.Stop()
	hs.list = slices.DeleteFunc(hs.list, func(other *hold) bool { return other == h })
}
