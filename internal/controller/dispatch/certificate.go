package dispatch

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// kept is how many rounds a signature waits for its match: over a second's worth.
	kept = 32
	// maxShareSize is a little over the largest honest encoding.
	maxShareSize = 96 + ed25519.SignatureSize
)

var errShare = errors.New("a decision's signature is malformed or false")

// round is what this controller derived at a version. Only the certifying goroutine changes it.
type round struct {
	set *decision.Set
	// digests tell each switch's change from those of other rounds, whose salts all differ.
	digests map[ident.Switch]uint64
	roster  *cert.Roster
	trip    time.Duration
	own     *pb.DecisionSeal
	// signatures are good. Asked has the peers whose signature has been checked, as each gets one try.
	signatures []*pb.DecisionSignature
	asked      map[ident.Member]bool
}

// Receive takes a peer's signature. It is cheap, and never blocks.
func (d *Dispatcher) Receive(from ident.Member, share *pb.DecisionSeal) {
	if share.GetRules() != uint32(decision.Rules) {
		return // Until an upgrade is finalized, the former release signs its own.
	}
	if len(share.Signatures) != 1 || share.Signatures[0].GetMember() != uint32(from) || share.SizeVT() > maxShareSize {
		d.config.Offence(from, errShare)
		return
	}
	d.mu.Lock()
	d.shares[from] = keep(d.shares[from], cert.Bare(share))
	waited := len(d.open) > 0
	d.mu.Unlock()
	if waited {
		d.nudge()
	}
}

// keep appends an item, and forgets the oldest. It leaves what others may be reading as it is.
func keep[T any](items []T, item T) []T { return append(items[max(0, len(items)+1-kept):], item) }

func (d *Dispatcher) nudge() {
	wake.Signal(d.wake)
}

// certify sends out each round that gets its signatures, unless a later one has gone before.
func (d *Dispatcher) certify(ctx context.Context) {
	recent := sent{}
	for {
		select {
		case <-d.wake:
		case <-ctx.Done():
			return
		}
		d.mu.Lock()
		open, shares := d.open, maps.Clone(d.shares)
		d.mu.Unlock()
		for _, r := range open {
			if certificate := d.gather(r, shares); certificate != nil {
				d.mu.Lock()
				d.open = slices.Clone(d.open[slices.Index(d.open, r)+1:])
				d.mu.Unlock()
				d.send(time.Now(), r, certificate, recent)
			}
		}
	}
}

// gather checks the signatures that match a round, and returns its certificate once it has enough.
func (d *Dispatcher) gather(r *round, shares map[ident.Member][]*pb.DecisionSeal) *pb.DecisionSeal {
	for member, theirs := range shares {
		i := slices.IndexFunc(theirs, func(s *pb.DecisionSeal) bool {
			return s.Version == r.own.Version && s.Epoch == r.own.Epoch && bytes.Equal(s.Root, r.own.Root)
		})
		if i < 0 || r.asked[member] || member == d.config.Signer.ID || r.roster.Member(member) == nil {
			continue
		}
		r.asked[member] = true
		if !decision.Signed(r.roster, r.own, theirs[i].Signatures[0]) {
			d.config.Offence(member, errShare)
			continue
		}
		if r.signatures = append(slices.Clip(r.signatures), theirs[i].Signatures[0]); len(r.signatures) > r.roster.F() {
			slices.SortFunc(r.signatures, func(a, b *pb.DecisionSignature) int { return cmp.Compare(a.Member, b.Member) })
			return &pb.DecisionSeal{Epoch: r.own.Epoch, Version: r.own.Version, Root: r.own.Root, Rules: r.own.Rules, Signatures: r.signatures}
		}
	}
	return nil
}
