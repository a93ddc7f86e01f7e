package rescue

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// begun returns an order as it is passed on once the new controllers have certified a block, as they can by themselves if they are a quorum.
func (s *site) begun(change *pb.EpochChange) []*pb.EpochChange {
	next := must.Get(s.Lineage.Follow(change))
	first := cert.Header{Epoch: next.Roster().Epoch, Term: 1, Height: change.GetRecovery().Version + 1}
	return next.News(s.Lineage.Roster().Epoch, chain.Certify(s.Cluster, next.Roster(), cert.Commit, &first))
}

// follows reports whether a running controller enters the epoch that it hears of, from a member or from a stranger.
func (s *site) follows(id ident.Member, change *pb.EpochChange) bool {
	news := &pb.EpochNews{Changes: s.begun(change)}
	var entered []bool
	for _, news := range []replica.Event{
		replica.Received{From: 1, Message: &pb.PeerMessage{Kind: &pb.PeerMessage_EpochNews{EpochNews: news}}},
		replica.Introduced{Change: change},
	} {
		state := must.Get(s.folders[id].Backup()).State
		now := time.UnixMicro(state.Head.Header.Time)
		r := replica.New(now, replica.Config{Signer: s.Signer(id), Workers: 1}, state)
		r.Step(now, news)
		effects := r.Flush(now)
		stored := slices.ContainsFunc(effects.Store, func(r *pb.Record) bool { return r.GetEpoch() != nil })
		if stored == errors.Is(effects.Status.VoidOrder, cert.ErrVoid) {
			s.t.Errorf("entered: %v, and its status says %v", stored, effects.Status.VoidOrder)
		}
		entered = append(entered, stored)
	}
	if entered[0] != entered[1] {
		s.t.Errorf("it follows a member: %v, and a stranger: %v", entered[0], entered[1])
	}
	return entered[0]
}

func TestARunningControllerKeepsWhatAnAbandonedOrderWouldLose(t *testing.T) {
	s := newSite(t)
	order, _ := s.signed(s.gather(survivors...))
	must.Pass(t, s.folders[7].Unseal())
	if !s.follows(7, order.Change) {
		t.Fatal("it refuses an order that loses nothing")
	}
	later := s.Next(2, 2) // It casts no vote, so only its head speaks against the order.
	s.store(7, &pb.Record{Kind: &pb.Record_Block{Block: later.Block}}, &pb.Record{Kind: &pb.Record_Commit{Commit: later.Head.Certificate}})
	if s.follows(7, order.Change) {
		t.Error("it gives up a saved version")
	}
}

func TestALiftedSealVoidsTheOrderBeforeAnyVote(t *testing.T) {
	s := newSite(t)
	order, _ := s.signed(s.gather(survivors...))
	must.Get(s.folders[4].Abandon(""))
	must.Pass(t, s.folders[5].Unseal())
	if s.follows(4, order.Change) {
		t.Error("a survivor follows the order that it was taken out of")
	}
	if !s.follows(5, order.Change) {
		t.Error("a copy of a folder from before the seal cannot catch up")
	}
	if held := must.Get(s.folders[4].Inspect()); held.Seal != "" || held.Memory.Lost != "" {
		t.Errorf("the abandoned folder has the seal %q and the memory %v", held.Seal, held.Memory)
	}
}

// keeping returns a roster in which all but the given controllers are replaced.
func (s *site) keeping(salvage *Salvage, kept ...uint32) *pb.Roster {
	next := salvage.View.Plan().NextRoster()
	for _, m := range next.Members {
		if !slices.Contains(kept, m.Id) {
			key := keys.Generate[keys.Controller]()
			s.Controllers = append(s.Controllers, key)
			m.Id, m.Key = uint32(len(s.Controllers)), key.Public().Bytes()
		}
	}
	slices.SortFunc(next.Members, func(a, b *pb.Member) int { return cmp.Compare(a.Id, b.Id) })
	return next
}

func TestLostSitesThatComeBackKeepNobodyFromTheRecovery(t *testing.T) {
	s := newSite(t)
	salvage := s.gather(6, 7)
	order, _, err := salvage.Draft(s.keeping(salvage, 6, 7), true, time.UnixMicro(s.Head.Header.Time))
	must.Pass(t, err)
	must.Pass(t, errors.Join(order.Sign(s.Operators[0]), order.Sign(s.Operators[1])))
	s.reach(s.Next(1, 1), committed, 4, 5)
	if _, err := s.Lineage.Advance(s.Head.Header.Version(), s.begun(order.Change)); err != nil {
		t.Errorf("a switch or reader stays with the removed controllers: %v", err)
	}
	if !s.follows(5, order.Change) {
		t.Error("a removed controller goes on beside the recovered cluster")
	}
}

func TestAnAcceptedLossEndsWhenTheOrderIsDrafted(t *testing.T) {
	s := newSite(t)
	old := map[string]snapshot.Snapshot{"nightly": must.Get(s.folders[4].Backup())}
	s.reach(s.Next(1, 1), committed, 4, 5)
	drafted := time.UnixMicro(s.Head.Header.Time)
	s.reach(s.Next(1, 1), committed, 5)

	salvage := must.Get(Gather(recovery, s.Lineage, old))
	roster := s.keeping(salvage, 4, 5)
	if _, _, err := salvage.Draft(roster, true, time.Unix(1, 0)); err == nil || !strings.Contains(err.Error(), "clock") {
		t.Errorf("with a clock that is behind the backup: %v", err)
	}
	order, _, err := salvage.Draft(roster, true, drafted)
	must.Pass(t, err)
	must.Pass(t, errors.Join(order.Sign(s.Operators[0]), order.Sign(s.Operators[1])))
	if before, after := s.follows(4, order.Change), s.follows(5, order.Change); !before || after {
		t.Errorf("a version from before the draft is given up: %v, and one from after it: %v", before, after)
	}
}

func TestAVoidOrderReachesNoDraftAndNoBackup(t *testing.T) {
	s := newSite(t)
	order, view := s.signed(s.gather(survivors...))
	must.Get(s.folders[4].Abandon(""))
	s.decide(order, 6, 7)
	s.reach(s.Next(1, 1), committed, 4)
	living, void := must.Get(s.folders[4].Backup()), must.Get(order.Signed())
	misled := snapshot.Snapshot{State: durable.State{Head: view.Head, Lineage: void}}

	disk := memfs.New()
	must.Pass(t, SaveBackup(disk, "nightly", living))
	_, byTrust := Gather(recovery, void, map[string]snapshot.Snapshot{"c4": living})
	_, byFile := Gather(recovery, s.Lineage, map[string]snapshot.Snapshot{"c4": living, "c8": misled})
	for i, err := range []error{byTrust, byFile, SaveBackup(disk, "nightly", misled)} {
		if !errors.Is(err, cert.ErrVoid) {
			t.Errorf("way %d: %v", i, err)
		}
	}
}
