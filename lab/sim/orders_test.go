package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// drafted stops all but some nodes, and has an order signed from those. The oracle does not let its epoch begin.
func (s scene) drafted(kept []*Node, acceptLoss bool) (*rescue.Order, snapshot.Snapshot, []*Node) {
	each(where(s.Members(), func(n *Node) bool { return !slices.Contains(kept, n) }), (*Node).Kill)
	s.run(time.Second)
	salvage := must.Get(rescue.Gather(recovery, s.Cluster.Lineage(), must.Get(s.Operators.collect(kept))))
	order, start, joiners, err := s.Operators.sign(salvage, kept, acceptLoss)
	must.Pass(s.t, err)
	return order, start, joiners
}

func TestALostSiteIsRecoveredFromTheDeskUnderLoad(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := stage(t, Config{Seed: seed}).boot()
		stop := s.Load(100)
		s.run(s.Within(time.Second))
		each(s.Nodes[:3], (*Node).Kill)
		s.run(time.Second)
		must.Pass(t, s.Operators.RecoverFromDesk(s.Nodes[3:7]))
		stop()
		s.save(2 * replica.CanvassTime)
		s.await("all vote", time.Second, func() bool { return every(s.Members(), (*Node).Voting) })
	}
}

func TestASiteThatReturnsBeforeTheOrderIsAppliedMakesItVoid(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	old, kept := s.Nodes[:7], s.Nodes[3:7]
	order, start, joiners := s.drafted(kept, false)
	each(old, (*Node).Start)
	s.save(5 * time.Second)
	if err := s.Operators.apply(order, start, kept, joiners); !errors.Is(err, rescue.ErrVotedSince) {
		t.Fatal(err)
	}
	s.save(time.Second)
}

func TestAnOrderThatTheOldClusterHasOvertakenNeverBegins(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	old := s.Nodes[:6]
	order, start, joiners := s.drafted(s.Nodes[5:7], true)
	s.Oracle.voided = order.Roster.Epoch
	s.Nodes[6].Kill()
	each(old, (*Node).Start)
	s.save(5 * time.Second)
	each(s.Nodes[5:7], func(n *Node) { order.Promises[uint32(n.Signer.ID)] = order.Promise(n.Signer.Key) }) // Their seals have been lifted.
	order.Consents[uint32(s.Nodes[6].Signer.ID)] = order.Consent(s.Nodes[6].Signer.Key)
	for _, n := range joiners {
		must.Pass(t, n.folder().Recover(order, start, true))
		n.Start()
	}
	// Only one is in reach of the old controllers.
	for _, n := range joiners[1:] {
		each(old, func(o *Node) { s.Network.Cut(n, o) })
	}
	s.run(2 * replica.CanvassTime)
	s.save(time.Second)
	each(s.Nodes, (*Node).Kill)
	each(joiners, (*Node).Start)
	if s.run(2 * replica.CanvassTime); !every(joiners, inPhase(replica.Halted)) {
		t.Error(s.Summary())
	}
}

// The liar and four newcomers are a quorum of the order, and the liar gives them its view.
func TestOneSurvivorBeginsNoOrderThatWasNeverApplied(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	old, liar := s.Nodes[:6], s.Nodes[6]
	order, start, joiners := s.drafted(s.Nodes[4:7], false)
	order.Promises[uint32(liar.Signer.ID)], order.Consents[uint32(liar.Signer.ID)] = order.Promise(liar.Signer.Key), order.Consent(liar.Signer.Key)
	signed := must.Get(order.Signed())
	liar.Faulty = true
	liar.Kill()
	folder, held, err := store.Open(liar.Disk, dataDir, liar.owner(), liar.genesis)
	must.Pass(t, err)
	start.Lineage, start.Memory = signed, held.Memory
	must.Pass(t, errors.Join(must.Get(folder.Checkpoint(start.State))(), folder.Close()))
	for _, n := range append(joiners, liar) {
		each(old, func(o *Node) { s.Network.Cut(n, o) })
		n.trusted = signed
		n.Vouch()
		n.Start()
	}
	each(old, (*Node).Start)
	s.run(3 * replica.CanvassTime)
	s.save(5 * time.Second)
	if !every(joiners, func(n *Node) bool { return n.Status.Newest == nil && strings.Contains(n.Status.Why, "consent") }) {
		t.Error(s.Summary())
	}
}

// recovered returns a cluster that a recovery has begun, and a maker of certificates of the old one that the order did not keep.
func recovered(t *testing.T, acceptLoss bool) (_ scene, lostAt func(time int64) *pb.Certificate) {
	s := stage(t, Config{Seed: 1}).boot()
	old := s.Oracle.Roster()
	each(s.Nodes[:3], (*Node).Kill)
	s.run(time.Second)
	top := s.Oracle.Top.Header
	order, start, joiners, err := s.Operators.order(must.Get(s.Operators.collect(s.Nodes[3:7])), s.Nodes[3:7], acceptLoss)
	must.Pass(t, err)
	must.Pass(t, s.Operators.apply(order, start, s.Nodes[3:7], joiners))
	return s, func(time int64) *pb.Certificate {
		return chain.Certify(s.Cluster, old, cert.Commit, &cert.Header{Epoch: top.Epoch, Term: top.Term, Height: top.Height + 100, Time: time})
	}
}

func TestWhichOfASwitchsCertificatesHaltARecoveredCluster(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		acceptLoss, forged, halts bool
		// after is its time, from the draft on.
		after time.Duration
	}{
		"any that a lossless order lost":    {after: -time.Second, halts: true},
		"one with too few votes":            {forged: true},
		"one within the accepted loss":      {acceptLoss: true},
		"one from before the first block":   {acceptLoss: true, after: time.Second, halts: true},
		"one of a site that came back late": {acceptLoss: true, after: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, lostAt := recovered(t, c.acceptLoss)
			shown := lostAt(s.start.Add(s.now + c.after).UnixMicro())
			if c.forged {
				shown.Votes[0].Signature = shown.Votes[1].Signature
			}
			s.save(2 * replica.CanvassTime)
			if c.halts {
				s.Oracle.voided = s.Oracle.Roster().Epoch
			}
			s.Members()[0].Deliver(replica.Witnessed{Certificate: shown})
			s.run(2 * promise)
			if halted := len(where(s.Members(), inPhase(replica.Halted))); c.halts && (halted != 7 || slices.ContainsFunc(s.Members(), (*Node).Fresh)) || !c.halts && halted > 0 {
				t.Error(s.Summary())
			}
		})
	}
}

func TestAMemberThatStartsLateIsNotHaltedForGoodByASiteThatCameBack(t *testing.T) {
	t.Parallel()
	s, lostAt := recovered(t, true)
	late := s.Members()[0]
	late.Kill()
	s.save(2 * replica.CanvassTime)
	s.Network.Isolate(late)
	late.Start()
	s.Oracle.voided = s.Oracle.Roster().Epoch
	late.Deliver(replica.Witnessed{Certificate: lostAt(s.start.Add(s.now + time.Second).UnixMicro())})
	s.await("it halts", promise, func() bool { return late.Status.Phase == replica.Halted })
	s.Network.Heal()
	s.awaitVote(late, 2*replica.CanvassTime)
	s.Oracle.voided = 0
	late.Kill()
	late.Start()
	s.awaitVote(late, replica.CanvassTime)
	s.save(time.Second)
}
