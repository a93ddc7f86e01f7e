package rescue

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// How many of a step's records a controller may have stored.
const (
	prepared  = 2
	locked    = 3
	committed = 5
)

const recovery = "this one"

// now is later than any block of a test.
var now = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)

// site is what is left of a cluster: members 4 to 7, which have all committed one block.
type site struct {
	*chain.Chain
	t       testing.TB
	folders map[ident.Member]Folder
}

var survivors = []ident.Member{4, 5, 6, 7}

func newSite(t testing.TB) *site { return siteOf(t, survivors...) }

func siteOf(t testing.TB, survivors ...ident.Member) *site {
	s := &site{chain.New(4, 1), t, map[ident.Member]Folder{}}
	for _, id := range survivors {
		f := Folder{memfs.New(), "data", store.Owner{Cluster: s.Plan.Cluster(), Member: id}, s.Genesis}
		must.Pass(t, store.Create(f.Disk, f.Dir, f.Owner, s.Plan.Roster().Member(id).FirstIncarnation))
		s.folders[id] = f
	}
	s.reach(s.Next(3, 3), committed, survivors...)
	return s
}

func (s *site) store(id ident.Member, records ...*pb.Record) {
	f := s.folders[id]
	st, _, err := store.Open(f.Disk, f.Dir, f.Owner, f.Genesis)
	must.Pass(s.t, err)
	must.Pass(s.t, errors.Join(st.Append(records), st.Close()))
}

func (s *site) reach(step chain.Step, stage int, ids ...ident.Member) {
	for _, id := range ids {
		s.store(id, s.Records(id, step)[:stage]...)
	}
}

// vote stores no more than the votes that a step's certificates hold of the survivors.
func (s *site) vote(step chain.Step) {
	for _, id := range []ident.Member{4, 5} {
		records := s.Records(id, step)
		s.store(id, records[prepared-1], records[committed-2])
	}
}

func (s *site) backups(ids ...ident.Member) map[string]snapshot.Snapshot {
	all := map[string]snapshot.Snapshot{}
	for _, id := range ids {
		all[fmt.Sprint("c", id)] = must.Get(s.folders[id].Seal(recovery))
	}
	return all
}

func (s *site) gather(ids ...ident.Member) *Salvage {
	return must.Get(Gather(recovery, s.Cluster.Lineage(), s.backups(ids...)))
}

func withoutDC1(s *Salvage) *pb.Roster {
	next := s.View.Plan().NextRoster()
	next.Members = slices.DeleteFunc(next.Members, func(m *pb.Member) bool { return m.Id <= 3 })
	for _, m := range next.Members { // Those with no backup are replaced.
		if s.Survivors[ident.Member(m.Id)] == "" {
			m.Id, m.Key = m.Id+2, keys.Generate[keys.Controller]().Public().Bytes()
		}
	}
	return next
}

func (s *site) signed(salvage *Salvage) (*Order, snapshot.Snapshot) {
	order, view, err := salvage.Draft(withoutDC1(salvage), false, now)
	must.Pass(s.t, err)
	for _, key := range s.Operators[:2] {
		order = must.Get(ParseOrder(order.Bytes()))
		must.Pass(s.t, order.Sign(key))
	}
	return order, view
}

func TestRecoveryKeepsWhatOnlyTheLostSiteSawCertified(t *testing.T) {
	s := newSite(t)
	saved := s.Next(2, 2) // Members 1 to 5 voted to commit it.
	s.reach(saved, locked, 4, 5)
	s.reach(s.Next(1, 1), prepared, 4)

	backups := s.backups(survivors...)
	liar := backups["c4"] // It hides the lock, forges a higher one, and spoils the block.
	higher := s.Next(1, 1).Lock
	higher.Votes[0].Signature[0] ^= 1
	liar.Lock, liar.Blocks = higher, []*pb.Block{{Header: saved.Block.Header}}
	backups["c4"], backups["z"] = liar, liar

	salvage := must.Get(Gather(recovery, s.Cluster.Lineage(), backups))
	if salvage.View.Root() != saved.Head.Header.Root || len(salvage.Doubts) > 0 || len(salvage.Survivors) != 4 || salvage.Liars != 1 {
		t.Fatalf("version %d: %+v", salvage.View.Version(), salvage)
	}
	order, view := s.signed(salvage)
	for id, f := range s.folders {
		before := must.Get(f.Backup())
		must.Pass(t, f.Recover(order, view, false))
		after := must.Get(f.Backup())
		if after.Head.Header != view.Head.Header || after.Lineage.Roster().N() != 4 || after.Lock != nil || len(after.Blocks) > 0 ||
			after.Memory.String() != before.Memory.String() {
			t.Fatalf("member %d: %+v", id, after.State)
		}
		if _, err := after.Lineage.VerifyCommit(s.Head.Certificate); err == nil {
			t.Fatal("the old epoch is not fenced off")
		}
	}
	if entered := saved.Head.Enter(must.Get(order.Signed())); entered.Header != view.Head.Header {
		t.Fatal("a holder of the salvaged version cannot work out the anchor")
	}
}

func TestApplyingAnOrderAgainKeepsNewPromises(t *testing.T) {
	s := newSite(t)
	order, view := s.signed(s.gather(survivors...))
	must.Pass(t, s.folders[4].Recover(order, view, false))
	s.Lineage, s.Head = must.Get(order.Signed()), view.Head
	s.reach(s.Next(1, 1), locked, 4)
	must.Pass(t, s.folders[4].Recover(order, view, false))
	if must.Get(s.folders[4].Backup()).Lock == nil {
		t.Fatal("the lock is gone")
	}
}

func TestRecoverySurvivesAPowerCut(t *testing.T) {
	s := newSite(t)
	order, view := s.signed(s.gather(survivors...))
	for cut, done := 0, false; !done; cut++ {
		f := s.folders[4]
		disk := f.Disk.(*memfs.FS).Clone()
		f.Disk = disk
		disk.SetFault(memfs.FailAfter(cut, memfs.ErrPowerCut))
		done = f.Recover(order, view, false) == nil
		disk.Crash(uint64(cut))
		must.Pass(t, f.Recover(order, view, false))
		if got := must.Get(f.Backup()); got.Head.Header != view.Head.Header || got.Memory.Lost != "" || must.Get(f.Inspect()).Seal != "" {
			t.Fatalf("cut %d: %+v", cut, got.State)
		}
	}
}

func TestPossibleLossMustBeAccepted(t *testing.T) {
	for want, harm := range map[string]func(*site) *Salvage{
		"only 2 of the controllers": func(s *site) *Salvage { return s.gather(4, 5) },
		"no backup holds the blocks": func(s *site) *Salvage {
			step := s.Next(1, 1)
			s.vote(step)
			s.store(4, &pb.Record{Kind: &pb.Record_Lock{Lock: step.Lock}})
			return s.gather(survivors...)
		},
		"changes the membership": func(s *site) *Salvage {
			last, _ := s.Remove(1)
			s.vote(last)
			s.reach(last, locked, 4)
			return s.gather(survivors...)
		},
	} {
		salvage := harm(newSite(t))
		if _, _, err := salvage.Draft(withoutDC1(salvage), false, now); !errors.Is(err, ErrLoss) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", want, err)
		}
		if order, _, err := salvage.Draft(withoutDC1(salvage), true, now); err != nil || order.Roster.Kept() != 1 {
			t.Errorf("%s, accepted: %v", want, err)
		}
	}
}

func TestRecoveryFollowsAFinalChangeOfMembers(t *testing.T) {
	s := newSite(t)
	last, _ := s.Remove(1)
	s.vote(last)
	s.reach(last, committed, 5)
	salvage := s.gather(survivors...)
	order, view := s.signed(salvage)
	must.Pass(t, s.folders[4].Recover(order, view, false))
	if got := must.Get(s.folders[4].Backup()).Head.Header; got.Epoch != s.Head.Header.Epoch+1 || order.Roster.Kept() != last.Head.Header.Height {
		t.Fatalf("got %+v", got)
	}
}

// Only the lost controllers had seen the blocks that ended the epoch. One survivor has heard that it ended.
func TestRecoveryFromBeforeTheNewestEpoch(t *testing.T) {
	s := newSite(t)
	missed := []chain.Step{s.Next(2, 2), s.Next(2, 2), s.Next(2, 2)}
	last, change := s.Remove(1)
	s.vote(last)
	s.store(4, &pb.Record{Kind: &pb.Record_Epoch{Epoch: change}})

	salvage := s.gather(survivors...)
	if _, _, err := salvage.Draft(withoutDC1(salvage), false, now); !errors.Is(err, ErrLoss) || !strings.Contains(err.Error(), "reach only version 1") {
		t.Fatalf("got %v", err)
	}
	order, view, err := salvage.Draft(withoutDC1(salvage), true, now)
	must.Pass(t, err)
	must.Pass(t, errors.Join(order.Sign(s.Operators[0]), order.Sign(s.Operators[1])))
	for id, f := range s.folders {
		must.Pass(t, f.Recover(order, view, false))
		if got := must.Get(f.Backup()); got.Head.Header != view.Head.Header || got.Lineage.Roster().Epoch != 3 {
			t.Fatalf("member %d: %+v", id, got.State)
		}
	}
	if _, err := must.Get(order.Signed()).VerifyCommit(missed[2].Head.Certificate); err == nil {
		t.Error("a lost version, whose number will be used again, still verifies")
	}

	again := newSite(t)
	again.vote(last)
	backups := again.backups(survivors...)
	backups["removed"] = snapshot.Snapshot{State: durable.State{Head: last.Head, Lineage: s.Lineage}, Member: 1}
	if whole := must.Get(Gather(recovery, s.Lineage, backups)); len(whole.Doubts) > 0 || whole.View.Root() != last.Head.Header.Root {
		t.Errorf("with the removed controller's backup: version %d, %v", whole.View.Version(), whole.Doubts)
	}
}

func TestBadOrdersAreRefused(t *testing.T) {
	s := newSite(t)
	salvage := s.gather(survivors...)
	order, view := s.signed(salvage)
	short, _, err := salvage.Draft(withoutDC1(salvage), false, now)
	must.Pass(t, errors.Join(err, short.Sign(s.Operators[0]), short.Sign(s.Operators[0])))
	must.Pass(t, errors.Join(s.folders[4].Unseal(), s.folders[5].Unseal()))
	later := s.Next(1, 1)
	s.vote(later)
	s.reach(later, committed, 5)
	rival, rivalView := s.signed(s.gather(survivors...))
	must.Pass(t, s.folders[6].Recover(rival, rivalView, false))
	for want, err := range map[string]error{
		"another recovery":     s.folders[6].Recover(order, view, false),
		"signed by 1 of the 2": s.folders[4].Recover(short, view, false),
		"not the one":          s.folders[4].Recover(order, must.Get(s.folders[4].Backup()), false),
		"holds version 2":      s.folders[5].Recover(order, view, false),
		"not one of the":       short.Sign(chain.New(1, 2).Operators[0]),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", want, err)
		}
	}
}

func TestBackupsAreNotSurvivors(t *testing.T) {
	s := newSite(t)
	old := map[string]snapshot.Snapshot{}
	for id, f := range s.folders {
		old[fmt.Sprint("backup", id)], old[fmt.Sprint("rehearsal", id)] = must.Get(f.Backup()), must.Get(f.Seal("another"))
		must.Pass(t, f.Unseal())
	}
	saved := s.Next(2, 2)
	s.reach(saved, committed, survivors...)
	salvage := must.Get(Gather(recovery, s.Cluster.Lineage(), old))
	if _, _, err := salvage.Draft(withoutDC1(salvage), false, now); !errors.Is(err, ErrLoss) || len(salvage.Survivors) > 0 {
		t.Fatalf("%d survivors: %v", len(salvage.Survivors), err)
	}
	old["newest"] = must.Get(s.folders[4].Backup())
	if must.Get(Gather(recovery, s.Cluster.Lineage(), old)).View.Root() != saved.Head.Header.Root {
		t.Fatal("a backup's data was not used")
	}
}

func TestASurvivorCannotVoteUntilTheOrderIsApplied(t *testing.T) {
	s := newSite(t)
	f := s.folders[4]
	open := func() (*store.Store, error) {
		st, _, err := store.Open(f.Disk, f.Dir, f.Owner, f.Genesis)
		return st, err
	}
	running := must.Get(open())
	if _, err := f.Seal(recovery); !errors.Is(err, vfs.ErrLocked) {
		t.Fatalf("sealing a running controller: %v", err)
	}
	must.Pass(t, running.Close())
	order, view := s.signed(s.gather(survivors...))
	f.Disk.(*memfs.FS).Crash(1)
	if _, err := open(); !errors.Is(err, store.ErrSealed) {
		t.Fatalf("opening a sealed folder: %v", err)
	}
	must.Pass(t, f.Recover(order, view, false))
	must.Pass(t, must.Get(open()).Close())

	must.Get(f.Seal("the next one"))
	must.Pass(t, f.Recover(order, view, false))
	if _, err := open(); !errors.Is(err, store.ErrSealed) {
		t.Fatalf("an old order lifted a later seal: %v", err)
	}
}

func TestALiftedSealVoidsTheOrder(t *testing.T) {
	s := newSite(t)
	order, view := s.signed(s.gather(survivors...))
	f := s.folders[4]
	must.Pass(t, f.Unseal())
	s.reach(s.Next(1, 1), locked, 4)
	unsealed := f.Recover(order, view, false)
	must.Get(f.Seal(recovery))
	for _, err := range []error{unsealed, f.Recover(order, view, false)} {
		if !errors.Is(err, ErrLoss) || !strings.Contains(err.Error(), "seal was lifted") {
			t.Errorf("got %v", err)
		}
	}
	must.Pass(t, f.Recover(order, view, true))
}

func TestRestoreTakesOnlyCertifiedViews(t *testing.T) {
	s := newSite(t)
	backup, empty := must.Get(s.folders[4].Backup()), s.folders[5]
	empty.Disk = memfs.New()
	forged := backup
	forged.Head = durable.Head{View: s.Next(1, 1).Head.View, Header: s.Head.Header, Certificate: backup.Head.Certificate}
	if empty.Restore(forged, s.Lineage) == nil || empty.Restore(backup, chain.New(4, 2).Lineage) == nil {
		t.Fatal("a forged or foreign backup was restored")
	}
	must.Pass(t, empty.Restore(backup, s.Lineage))
	if got := must.Get(empty.Backup()); got.Head.Header != backup.Head.Header || got.Memory.Lost == "" {
		t.Fatalf("got %+v", got.State)
	}
}

func FuzzParseOrder(f *testing.F) {
	s := newSite(f)
	order, _ := s.signed(s.gather(survivors...))
	f.Add(order.Bytes())
	f.Fuzz(func(t *testing.T, raw []byte) {
		o, err := ParseOrder(raw)
		if err != nil {
			return
		}
		if _, err := order.Lineage.Follow(o.Change); err == nil && o.Digest() != order.Digest() {
			t.Fatal("an order that nobody signed was followed")
		}
	})
}
