package lanes

import (
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Waiting for a batch to fall due costs a hop. So while a cut is short, the leader may also name batches that it
// merely holds, if it encloses them. It is never obliged to, and the bytes are bounded, so its duty stays as it is.
// An enclosed batch bears its owner's seal, or a lying leader could write into an honest lane.

// Seal returns an owner's signature of a batch's place.
func Seal(owner cert.Signer, epoch, term uint64, id ID) []byte {
	return owner.Key.Sign(keys.Seal, owner.Cluster, sealDigest(epoch, term, &id))
}

func sealDigest(epoch, term uint64, id *ID) ident.Hash {
	be := binary.BigEndian
	return ident.Sum(id.Append(be.AppendUint64(be.AppendUint64(make([]byte, 0, 16+IDSize), epoch), term)))
}

func (t *Term[P]) sealed(id *ID, seal []byte) bool {
	roster := t.config.Roster
	return roster.Key(id.Owner).Verify(keys.Seal, roster.Cluster, sealDigest(t.epoch(), t.config.Term, id), seal)
}

// mostEnclosed is as many batches as honest lanes get in an interval. Each may cost a voter a signature check on its loop.
func (t *Term[P]) mostEnclosed() int { return len(t.lanes) * int(t.limits.Interval/t.limits.Tick+1) }

// enclose adds sealed batches to a cut while it stays short. The lanes take turns.
func (t *Term[P]) enclose(d *draft) {
	for added := true; added; {
		added = false
		for turn := range t.lanes {
			i := (turn + int(t.lead.last.Wire.Height%uint64(len(t.lanes)))) % len(t.lanes) //nolint:gosec // It is below n.
			b := t.lanes[i].nextSealed(&d.to[i], t.self)
			// A voter takes the whole window, but may not have seen the newest certificates.
			if b == nil || !b.within(t.lanes[i].final, 2) || d.length+b.Length > enclosingLength || len(d.enclosed) == t.mostEnclosed() {
				continue
			}
			if i != t.self && !t.sealed(&b.ID, b.seal) {
				b.seal = nil
				continue
			}
			d.add(i, &b.ID, b.to)
			d.enclosed, added = append(d.enclosed, laneBatch(&b.ID, b.content.wire, b.seal)), true
		}
	}
}

// nextSealed returns a batch with a seal that follows a position and that a member has acked as its holder, or nil.
func (l *lane[P]) nextSealed(at *Position, member int) *batch[P] {
	i, _ := sort.Find(len(l.batches), func(i int) int { return at.compare(&l.batches[i].From) })
	for ; i < len(l.batches) && l.batches[i].From == *at; i++ {
		if b := l.batches[i]; b.seal != nil && b.holders.has(member) {
			return b
		}
	}
	return nil
}

var errEnclosure = errors.New("a proposal encloses what it may not")

// enclosure is a batch that came with a cut.
type enclosure[P any] struct {
	*content[P]
	// seal has yet to be checked, if the batch did not come from its owner.
	seal      []byte
	fromOwner bool
}

// takeEnclosed keeps the batches that come with a cut. Most have come from their owners already, and need no check.
func (t *Term[P]) takeEnclosed(peer int, c *heldCut[P], enclosed []*pb.LaneBatch) error {
	if len(enclosed) == 0 || c.enclosed != nil || c.admitted {
		return nil
	}
	if t.lanes[peer].owner != t.leader() || c.Length > enclosingLength || len(enclosed) > t.mostEnclosed() {
		return errEnclosure
	}
	c.enclosed = make([]enclosure[P], len(c.Batches))
	for _, m := range enclosed {
		id, _ := parseID(m.GetId()) // No cut names the zero ID.
		i := slices.Index(c.Batches, id)
		if i < 0 || len(m.Seal) != keys.SignatureSize {
			return errEnclosure
		}
		if b := t.laneOf(id.Owner).find(id); b != nil && b.content != nil {
			c.enclosed[i] = enclosure[P]{content: b.content, fromOwner: true}
			continue
		}
		content, err := t.unpack(&id, m.Batch)
		if err != nil {
			return err
		}
		c.enclosed[i] = enclosure[P]{content: content, seal: m.Seal}
	}
	return nil
}

// encloses reports whether a cut came with one of its batches, within the window and under the owner's seal.
// It is asked only of the next cut to admit, so a leader cannot have seals checked faster than it gets cuts admitted.
func (t *Term[P]) encloses(c *heldCut[P], i int) bool {
	if id := &c.Batches[i]; c.enclosure(i) == nil || !id.within(t.laneOf(id.Owner).final, 1) {
		return false
	}
	if e := &c.enclosed[i]; !e.fromOwner && !t.sealed(&c.Batches[i], e.seal) {
		e.content, t.cuts.unsealed = nil, true
		return false
	}
	return true
}

func (c *heldCut[P]) enclosure(i int) *content[P] {
	if c.enclosed == nil {
		return nil
	}
	return c.enclosed[i].content
}
