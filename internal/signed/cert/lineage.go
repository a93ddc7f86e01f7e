package cert

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	trustFormat = 1
	// maxProofSize bounds what a change holds besides its roster.
	maxProofSize = 2*HeaderSize + (2*MaxMembers+MaxOperators+2)*maxEndorsementSize
	// MaxChangeSize bounds an encoded change of epoch.
	MaxChangeSize = maxRosterSize + maxProofSize
	// MaxAncestors bounds the headers in a pb.VersionProof.
	MaxAncestors = 1024
)

// ErrUnknownEpoch reports a certificate or a change from an epoch that the lineage has not reached, or from a rival history's.
// The remedy is to get the changes that lead to it, or an order that supersedes one of the two.
var ErrUnknownEpoch = errors.New("it is of a newer or a rival list of controllers")

// Blameless reports whether an honest party may have sent what was refused, since its history is not the receiver's.
func Blameless(err error) bool { return errors.Is(err, ErrUnknownEpoch) || errors.Is(err, ErrVoid) }

// disowns reports whether a certificate names another roster. An earlier release's names none.
func (r *Roster) disowns(c *pb.Certificate) bool { return len(c.GetRoster()) > 0 && !r.Names(c) }

// Lineage is a cluster's rosters from the founding one on, each vouched for by the one before.
// It is immutable.
type Lineage struct{ epochs []epoch }

type epoch struct {
	roster *Roster
	change *pb.EpochChange // It is nil for the first.
	anchor Header
	// kept is the last version that it takes from the epoch before.
	kept uint64
	// last is the block whose view a recovery started from, if the order names it.
	last Header
	// decided is set if an order holds the words that put it in force.
	decided bool
}

func (e *epoch) ordered() bool { return e.change.GetRecovery() != nil }

func (l *Lineage) newest() *epoch { return &l.epochs[len(l.epochs)-1] }

// NewLineage starts a lineage at a roster that the caller trusts.
func NewLineage(first *Roster) *Lineage { return &Lineage{[]epoch{{roster: first}}} }

// ParseLineage decodes the bytes of a trust file, and checks each change in it.
func ParseLineage(b []byte) (*Lineage, error) {
	var t pb.Trust
	if err := t.UnmarshalVT(b); err != nil {
		return nil, fmt.Errorf("not a trust file: %w", err)
	}
	if t.Format != trustFormat {
		return nil, fmt.Errorf("the trust file has format %d; this release reads format %d", t.Format, trustFormat)
	}
	cluster, err := ident.HashOf(t.Cluster)
	if err != nil {
		return nil, fmt.Errorf("the trust file's cluster: %w", err)
	}
	first, err := ParseRoster(ident.Cluster(cluster), t.Roster)
	if err != nil {
		return nil, err
	}
	l := NewLineage(first)
	for _, change := range t.Changes {
		if l, err = l.Follow(change); err != nil {
			return nil, err
		}
	}
	return l, nil
}

// Bytes encodes the lineage as a trust file.
func (l *Lineage) Bytes() []byte {
	first := l.epochs[0].roster
	t := pb.Trust{Format: trustFormat, Cluster: first.Cluster[:], Roster: first.Raw, Changes: l.Since(first.Epoch)}
	b, _ := t.MarshalVT() // It never fails.
	return b
}

// Cluster returns the cluster's name.
func (l *Lineage) Cluster() ident.Cluster { return l.epochs[0].roster.Cluster }

// Roster returns the newest roster.
func (l *Lineage) Roster() *Roster { return l.newest().roster }

// Rosters yields every roster, newest first. An order may have skipped some epochs' numbers.
func (l *Lineage) Rosters() iter.Seq[*Roster] {
	return func(yield func(*Roster) bool) {
		for _, e := range slices.Backward(l.epochs) {
			if !yield(e.roster) {
				return
			}
		}
	}
}

// After returns the first roster after an epoch, or nil.
func (l *Lineage) After(number uint64) *Roster {
	if n := len(l.Since(number)); n > 0 {
		return l.epochs[len(l.epochs)-n].roster
	}
	return nil
}

// Until returns the lineage as it was in an epoch.
func (l *Lineage) Until(number uint64) *Lineage {
	return &Lineage{l.epochs[:len(l.epochs)-len(l.Since(number))]}
}

// At returns the roster of an epoch, or nil.
func (l *Lineage) At(epoch uint64) *Roster {
	if i := l.index(epoch); i >= 0 {
		return l.epochs[i].roster
	}
	return nil
}

func (l *Lineage) index(number uint64) int {
	return slices.IndexFunc(l.epochs, func(e epoch) bool { return e.roster.Epoch == number })
}

// Anchor returns the newest epoch's anchor. The founding epoch's comes from the founding plan, not
// from here.
func (l *Lineage) Anchor() (anchor Header, known bool) {
	return l.newest().anchor, len(l.epochs) > 1
}

// IsAnchor reports whether a header is the anchor of any epoch but the founding one.
func (l *Lineage) IsAnchor(h Header) bool {
	i := l.index(h.Epoch)
	return i > 0 && l.epochs[i].anchor == h
}

// Since returns the changes that lead from an epoch to the newest.
func (l *Lineage) Since(epoch uint64) []*pb.EpochChange {
	var changes []*pb.EpochChange
	for _, e := range l.epochs[1:] {
		if e.roster.Epoch > epoch {
			changes = append(changes, e.change)
		}
	}
	return changes
}

// Follow checks that a change leads from the newest roster to the next, and returns the longer lineage. It takes
// an order that may have been abandoned: see InForce and Advance.
func (l *Lineage) Follow(change *pb.EpochChange) (*Lineage, error) {
	old := l.Roster()
	change = proto.CloneOf(change) // One that was decoded in place would keep its whole message for ever.
	next, err := ParseRoster(old.Cluster, change.GetRoster())
	if err != nil {
		return nil, err
	}
	if err := next.Follows(old); err != nil {
		return nil, err
	}
	if change.SizeVT() > len(next.Raw)+maxProofSize {
		return nil, fmt.Errorf("the change to epoch %d is padded", next.Epoch)
	}
	e := epoch{roster: next, change: Bare(change)}
	if !e.ordered() {
		err = e.checkEnd(old)
	} else if err = l.checkOrder(&e); err == nil && shown(change) {
		err = e.checkFirst()
	} else if err == nil {
		e.decide(nil, change.GetRecovery().Decision)
	}
	if err != nil {
		return nil, fmt.Errorf("the change to epoch %d: %w", next.Epoch, err)
	}
	return &Lineage{append(slices.Clip(l.epochs), e)}, nil
}

// checkEnd checks the certificate that ended the epoch before, and fills in what it says.
func (e *epoch) checkEnd(old *Roster) error {
	if old.disowns(e.change.GetCertificate()) {
		return ErrUnknownEpoch
	}
	h, err := old.VerifyCommit(e.change.GetCertificate())
	if err == nil && h.NextRoster != e.roster.Hash {
		err = errors.New("the certified block does not name this roster")
	}
	e.anchor, e.kept = Anchor(e.roster.Epoch, h.Version(), h.Time, h.Root), h.Version()
	return err
}

// checkFirst checks that an order was carried out. Votes that name no roster may be a rival's, even under an earlier release's order.
func (e *epoch) checkFirst() error {
	first := e.change.GetRecovery().First
	if !e.roster.Names(first) {
		return errors.New("its certificate is of another roster")
	}
	_, err := e.roster.VerifyCommit(first)
	return err
}

// VerifyCommit checks a commit certificate of any known epoch, and returns its block's header.
func (l *Lineage) VerifyCommit(c *pb.Certificate) (Header, error) {
	return l.VerifyVersion(&pb.VersionProof{Certificate: c})
}

// VerifyVersion checks that a version is final, and returns its header. A roster that has been replaced can
// vouch for nothing past the end of its epoch. It can for an earlier version, even through a block past that end.
func (l *Lineage) VerifyVersion(p *pb.VersionProof) (Header, error) {
	top, err := ParseHeader(p.GetCertificate().GetHeader())
	if err != nil {
		return Header{}, err
	}
	i := l.index(top.Epoch)
	if i < 0 || l.epochs[i].roster.disowns(p.Certificate) {
		return Header{}, fmt.Errorf("%w (epoch %d)", ErrUnknownEpoch, top.Epoch)
	}
	h, err := Descend(top, p.Ancestors)
	if err != nil {
		return Header{}, err
	}
	// A recovery with a loss may go back past the start of the epoch that it fences off.
	if slices.ContainsFunc(l.epochs[i+1:], func(later epoch) bool { return h.Version() > later.kept }) {
		return Header{}, fmt.Errorf("epoch %d had ended before version %d", h.Epoch, h.Version())
	}
	// An archive may hold no other proof of the headers that an order names.
	if last, named := l.RecoveredFrom(top.Epoch); (named && last == top || l.IsOrdered(top)) && len(p.Certificate.Votes) == 0 {
		return h, nil
	}
	if _, err := l.epochs[i].roster.VerifyCommit(p.Certificate); err != nil {
		return Header{}, err
	}
	return h, nil
}

// Descend follows encoded headers from h's parent back, and returns the last.
func Descend(h Header, ancestors [][]byte) (Header, error) {
	if len(ancestors) > MaxAncestors {
		return Header{}, fmt.Errorf("%d ancestors; the limit is %d", len(ancestors), MaxAncestors)
	}
	for _, raw := range ancestors {
		if ident.Sum(raw) != h.Parent {
			return Header{}, fmt.Errorf("a header is not the parent of block %d", h.Height)
		}
		var err error
		if h, err = ParseHeader(raw); err != nil {
			return Header{}, err
		}
	}
	return h, nil
}
