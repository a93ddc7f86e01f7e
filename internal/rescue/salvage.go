package rescue

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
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
	// Source is the version that View was taken from, with the votes for it. Order.Start checks it.
	Source snapshot.Snapshot
	// last is the encoded header of the block that made the view, if that is of the newest epoch.
	last []byte
	// Survivors are the members that were sealed for this recovery with their own
	// memory, and their seals' tokens. Only they can show that no higher lock exists.
	Survivors map[ident.Member]string
	sealed    []*pb.Survivor
	// Liars is how many of them may lie with no saved update lost.
	Liars int
	// Doubts are the reasons to fear that saved updates are missing all the same.
	Doubts []string
	// Lost are the changes of the plan that have receipts, and that View lacks. lostAt is the newest of those receipts' times.
	Lost   []*plan.Change
	lostAt int64
	// Rivals are the histories that the order is to supersede.
	Rivals []*cert.Lineage
	// Now is the time of the draft, unless that is the end of its accepted loss. ApplyBy, unless it is zero, is when its order expires.
	Now, ApplyBy time.Time
}

// Gather finds the highest lock in the backups, which it does not trust, and builds
// that block's view. Every certified block was locked by a quorum, so if enough
// survive, it is that block or one of its ancestors. A backup that was not sealed
// for the named recovery only lends its data, since its controller may have voted on.
// Receipts hold no data, but show what must not be missing.
func Gather(recovery string, trusted *cert.Lineage, backups map[string]snapshot.Snapshot, receipts ...desk.Receipt) (*Salvage, error) {
	s := &Salvage{Lineage: trusted}
	backups = s.heedOrders(backups, receipts)
	var sources []snapshot.Snapshot
	for _, name := range slices.Sorted(maps.Keys(backups)) {
		var err error
		if s.Lineage, err = extend(s.Lineage, backups[name].Lineage); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		sources = append(sources, backups[name])
	}
	for _, r := range receipts {
		if next, err := extend(s.Lineage, r.Lineage); err == nil {
			s.Lineage = next
		} else if r.Lineage.Founders() != s.Lineage.Founders() {
			return nil, fmt.Errorf("the receipt of version %d: %w", r.Header.Version(), err)
		}
	}
	for _, source := range sources {
		// A survivor may have stopped between an epoch's last commit and the change that it proves.
		proof := &pb.EpochChange_Certificate{Certificate: source.Head.Certificate}
		if next, err := s.Lineage.Follow(&pb.EpochChange{Roster: source.Head.View.Plan().Roster().Raw, Proof: proof}); err == nil {
			s.Lineage = next
		}
	}
	for _, name := range slices.Sorted(maps.Keys(backups)) {
		if err := spares(s.Lineage, backups[name]); err != nil {
			epoch := backups[name].Lineage.Roster().Epoch
			followers := slices.DeleteFunc(slices.Sorted(maps.Keys(backups)), func(other string) bool { return backups[other].Lineage.Roster().LastRecovery <= epoch })
			return nil, fmt.Errorf("%s shows that %w; leave out the files, the controllers and the trust file that have followed that order: %q", name, err, followers)
		}
	}
	found := locks(s.Lineage, certificatesIn(sources, receipts))
	top, err := s.rebuild(sources, found)
	if err != nil {
		return nil, err
	}
	top = s.preferReceipted(sources, found, top, receipts)
	s.account(sources, found, receipts)
	s.count(recovery, sources, found)
	s.doubtForks(sources)
	if s.doubtPledges(sources, found); len(s.Doubts) > 0 && top >= 0 {
		// A later term, which no file shows, may have abandoned a locked block and certified others of those
		// numbers. So the locked view is kept, but as the successor of the last version that is known to be final.
		var final uint64
		if i := slices.IndexFunc(found[top:], lock.final); i >= 0 {
			final = found[top+i].Version()
		}
		s.View = s.View.At(final, s.View.Time())
	}
	return s, nil
}

// rebuild sets the view to that of the highest lock that the sources lead to, and returns that lock's index, or -1.
func (s *Salvage) rebuild(sources []snapshot.Snapshot, locks []lock) (int, error) {
	records := blocksOf(s.Lineage, sources)
	var doubts []string
	for i, l := range locks {
		if i > 0 && l.Header == locks[i-1].Header {
			continue
		}
		why := "no backup holds the blocks that lead to it"
		if !l.NextRoster.IsZero() {
			why = "it changes the membership, and no backup shows that change final"
		} else if s.View = build(s.Lineage, sources, records, l.Header); s.View != nil {
			s.Doubts = append(s.Doubts, doubts...)
			s.take(l, s.View)
			return i, nil
		}
		if doubts == nil && l.final() {
			doubts = []string{fmt.Sprintf("version %d is certified, but %s", l.Version(), why)}
		} else if doubts == nil {
			doubts = []string{fmt.Sprintf("block %d may have been certified, but %s", l.Height, why)}
		}
	}
	return -1, s.fallBack(sources)
}

// take goes on from a lock, whose view that is.
func (s *Salvage) take(l lock, v *view.View) {
	s.View, s.last = v, l.Bytes()
	s.Source.State = durable.State{Head: durable.Head{View: v, Header: l.Header}, Lineage: s.Lineage, Lock: l.certificate}
}

// fallBack is for survivors that know of the newest epoch, but not the version that it started from: they
// had joined too lately, or had fallen behind. It brings their newest version under the newest roster.
func (s *Salvage) fallBack(sources []snapshot.Snapshot) error {
	sources = slices.DeleteFunc(slices.Clone(sources), func(b snapshot.Snapshot) bool { return checkHead(s.Lineage, b.Head) != nil })
	if len(sources) == 0 {
		return fmt.Errorf("%w: no backup holds a certified version", ErrLoss)
	}
	head := slices.MaxFunc(sources, func(a, b snapshot.Snapshot) int { return durable.Compare(&a.Head.Header, &b.Head.Header) }).Head
	s.View, s.Source.State = head.View, durable.State{Head: head, Lineage: s.Lineage}
	anchor, _ := s.Lineage.Anchor()
	s.Doubts = append(s.Doubts, fmt.Sprintf(
		"epoch %d started from version %d, but the backups reach only version %d; a removed controller's may hold the rest", anchor.Epoch, anchor.Height, s.View.Version()))
	var err error
	s.View, err = durable.UnderNewestRoster(s.View, s.Lineage)
	return err
}

// blocksOf returns the backups' sound blocks, and the certificates that ended epochs.
func blocksOf(l *cert.Lineage, sources []snapshot.Snapshot) []*pb.Record {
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

// lock is a block that a quorum voted for, or an anchor, which has no certificate.
type lock struct {
	cert.Header
	certificate *pb.Certificate
}

func (l lock) final() bool { return l.certificate.GetKind() != cert.Prepare }

// locks returns the true locks of the newest epoch, its anchor included, highest first.
func locks(l *cert.Lineage, certificates []*pb.Certificate) []lock {
	var found []lock
	if anchor, known := l.Anchor(); known {
		found = append(found, lock{Header: anchor})
	}
	for _, c := range certificates {
		if h, err := l.Roster().VerifyLock(c); err == nil {
			found = append(found, lock{h, c})
		}
	}
	slices.SortFunc(found, func(a, b lock) int { return b.Mark().Compare(a.Mark()) })
	return found
}

// build returns the view of a locked block, or nil. A head needs no check of its
// own, since only the true one is linked to the lock by hashes, and an anchor's time is the lineage's.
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
