package rescue

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ErrLoss refuses a step that may lose saved updates, until the operators accept that.
var ErrLoss = errors.New("saved updates may be lost")

// Salvage is the newest version that survivors can prove.
type Salvage struct {
	Lineage *cert.Lineage
	View    *view.View
	// Survivors are the members that were sealed for this recovery with their own
	// memory, and their seals' tokens. Only they can show that no higher lock exists.
	Survivors map[ident.Member]string
	// Liars is how many of them may lie with no saved update lost.
	Liars int
	// Doubts are the reasons to fear that saved updates are missing all the same.
	Doubts []string
}

// Gather finds the highest lock in the backups, which it does not trust, and builds
// that block's view. Every certified block was locked by a quorum, so if enough
// survive, it is that block or one of its ancestors. A backup that was not sealed
// for the named recovery only lends its data, since its controller may have voted on.
func Gather(recovery string, trusted *cert.Lineage, backups map[string]snapshot.Snapshot) (*Salvage, error) {
	s := &Salvage{Lineage: trusted}
	var sources []snapshot.Snapshot
	for _, name := range slices.Sorted(maps.Keys(backups)) {
		var err error
		if s.Lineage, err = extend(s.Lineage, backups[name].Lineage); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		sources = append(sources, backups[name])
	}
	for _, source := range sources {
		// A survivor may have stopped between an epoch's last commit and the change that it proves.
		proof := &pb.EpochChange_Certificate{Certificate: source.Head.Certificate}
		if next, err := s.Lineage.Follow(&pb.EpochChange{Roster: source.Head.View.Plan().Roster().Raw, Proof: proof}); err == nil {
			s.Lineage = next
		}
	}
	s.count(recovery, sources)
	records := evidence(s.Lineage, sources)
	var doubt string
	for _, lock := range locks(s.Lineage, sources) {
		why := "no backup holds the blocks that lead to it"
		if !lock.NextRoster.IsZero() {
			why = "it changes the membership, and no backup shows that change final"
		} else if s.View = build(s.Lineage, sources, records, lock); s.View != nil {
			if doubt != "" {
				s.Doubts = append(s.Doubts, doubt)
			}
			return s, nil
		}
		if doubt == "" {
			doubt = fmt.Sprintf("block %d may have been certified, but %s", lock.Height, why)
		}
	}
	return s.fallBack(sources)
}

// fallBack is for survivors that know of the newest epoch, but not the version that it started from: they
// had joined too lately, or had fallen behind. It brings their newest version under the newest roster.
func (s *Salvage) fallBack(sources []snapshot.Snapshot) (_ *Salvage, err error) {
	sources = slices.DeleteFunc(sources, func(b snapshot.Snapshot) bool { return checkHead(s.Lineage, b.Head) != nil })
	if len(sources) == 0 {
		return nil, fmt.Errorf("%w: no backup holds a certified version", ErrLoss)
	}
	s.View = slices.MaxFunc(sources, func(a, b snapshot.Snapshot) int { return durable.Compare(&a.Head.Header, &b.Head.Header) }).Head.View
	anchor, _ := s.Lineage.Anchor()
	s.Doubts = append(s.Doubts, fmt.Sprintf(
		"epoch %d started from version %d, but the backups reach only version %d; a removed controller's may hold the rest", anchor.Epoch, anchor.Height, s.View.Version()))
	for _, change := range s.Lineage.Since(s.View.Plan().Roster().Epoch) {
		if s.View, err = s.View.Recover(change.Roster); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *Salvage) count(recovery string, sources []snapshot.Snapshot) {
	roster, remembers := s.Lineage.Roster(), map[ident.Member]string{}
	for _, b := range sources {
		if roster.Member(b.Member) != nil && b.Memory.GetLost() == "" && b.Seal != "" && b.Recovery == recovery {
			remembers[b.Member] = b.Seal
		}
	}
	outside := roster.N() - roster.Quorum() // the most that a certificate leaves out
	s.Survivors = remembers
	s.Liars = max(0, len(remembers)-outside-1)
	if len(remembers) <= outside {
		s.Doubts = append(s.Doubts, fmt.Sprintf(
			"only %d of the controllers were sealed for this recovery with their memory whole, and it takes %d to be sure of seeing every certified block", len(remembers), outside+1))
	}
}

// evidence returns the backups' sound blocks, and the certificates that ended epochs.
func evidence(l *cert.Lineage, sources []snapshot.Snapshot) []*pb.Record {
	var records []*pb.Record
	for _, source := range sources {
		for _, b := range source.Blocks {
			if h, err := cert.ParseHeader(b.Header); err == nil && durable.CheckBody(b, &h) == nil {
				records = append(records, &pb.Record{Kind: &pb.Record_Block{Block: b}})
			}
		}
	}
	for _, change := range l.Since(0) {
		if c := change.GetCertificate(); c != nil {
			records = append(records, &pb.Record{Kind: &pb.Record_Commit{Commit: c}})
		}
	}
	return records
}

// locks returns the true locks of the newest epoch, its anchor included, highest first.
func locks(l *cert.Lineage, sources []snapshot.Snapshot) []cert.Header {
	var found []cert.Header
	if anchor, known := l.Anchor(); known {
		found = append(found, anchor)
	}
	for _, source := range sources {
		for _, c := range []*pb.Certificate{source.Lock, source.Head.Certificate} {
			if h, err := l.Roster().VerifyLock(c); err == nil {
				found = append(found, h)
			}
		}
	}
	slices.SortFunc(found, func(a, b cert.Header) int { return b.Mark().Compare(a.Mark()) })
	return slices.Compact(found)
}

// build returns the view of a locked block, or nil. A head needs no check of its
// own, since only the true one is linked to the lock by hashes.
func build(l *cert.Lineage, sources []snapshot.Snapshot, records []*pb.Record, lock cert.Header) *view.View {
	asFinal := &pb.Certificate{Kind: cert.Commit, Header: lock.Bytes()}
	records = append(slices.Clip(records), &pb.Record{Kind: &pb.Record_Commit{Commit: asFinal}})
	for _, source := range sources {
		state, err := durable.Fold(durable.State{Head: source.Head, Lineage: l}, records)
		if err == nil && state.Head.Header == lock {
			return state.Head.View
		}
	}
	return nil
}
