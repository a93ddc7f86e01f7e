package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	history "github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// renew ends a history's epoch with a change that keeps every member.
func renew(h *history.Chain) {
	p := h.Head.View.Plan()
	roster := p.NextRoster()
	roster.Members[1].ApiAddress = "c2.example:7000"
	h.Commit(must.Get(h.Sign(p, &pb.PlanEdit{Roster: must.Get(roster.MarshalVT())})).Entry())
	h.NextEpoch()
}

// branch returns a history of so many blocks. Those with different numbers of flows share only their founding.
func branch(blocks, flows int) *history.Chain {
	h := history.New(2, 1)
	for range blocks {
		h.Next(1, flows)
	}
	return h
}

// onDisks returns stopped controllers, each with the head of one of the histories on its disk.
func onDisks(t *testing.T, histories ...*history.Chain) *cluster {
	c := &cluster{tb: t, Net: viewtest.Of(t, histories[0].Cluster)}
	for i, h := range histories {
		incarnation := h.Plan.Roster().Members[i].FirstIncarnation
		c.members = append(c.members, &member{
			id: ident.Member(i + 1), mark: durable.Watermark{Incarnation: incarnation, Written: 1 << 60},
			stored: durable.State{Head: h.Head, Lineage: h.Lineage, Memory: &pb.Memory{Incarnation: incarnation, Counter: 1 << 60}},
		})
		c.now = max(c.now, time.Duration(h.Head.Header.Time-h.Plan.Founded())*time.Microsecond)
	}
	return c
}

func (c *cluster) startAll() {
	for _, m := range c.members {
		c.start(m.id)
	}
}

func TestBranchesThatMeetAcrossTheEndOfAnEpochHalt(t *testing.T) {
	for name, c := range map[string]struct {
		blocks int
		// byTrustFile has the six start with the change, and retired has that remove one of their signers.
		byTrustFile, retired bool
	}{
		"a longer branch":                     {blocks: 20},
		"a shorter branch":                    {blocks: 3},
		"a longer branch, and a trust file":   {blocks: 20, byTrustFile: true},
		"a longer branch, and a retired key":  {blocks: 20, retired: true},
		"a shorter branch, and a retired key": {blocks: 3, retired: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost, kept := branch(c.blocks, 2), branch(3, 1)
			third := kept.Head.Certificate
			for range 7 {
				kept.Next(1, 1)
			}
			if c.retired {
				kept.Remove(1)
			} else {
				renew(kept)
			}
			kept.Commit()
			w := onDisks(t, append(slices.Repeat([]*history.Chain{lost}, 6), kept)...)
			for _, m := range w.members[:6] {
				if c.byTrustFile {
					m.stored.Lineage = kept.Lineage
				}
			}
			w.intercept = func(_, to ident.Member, m *pb.PeerMessage) *pb.PeerMessage {
				if to == 7 && m.GetProbeReply() != nil { // As if c7 had run all along.
					return nil
				}
				return m
			}
			w.startAll()
			w.member(7).forks.compare(readCommit(third)) // As from its log.
			w.run(time.Second)
			for _, m := range w.members[1:6] {
				if w.start(m.id); m.last.Phase != Halted || m.head.Header.Epoch != 1 {
					t.Errorf("after a restart, controller %d is %s with a head of epoch %d", m.id, m.last.Phase, m.head.Header.Epoch)
				}
			}
		})
	}
}

func TestAWitnessShowsAForkInAnEarlierEpochOnlyByPresentKeys(t *testing.T) {
	for removed, want := range map[ident.Member]Phase{7: Halted, 1: Voting} {
		kept, other := branch(3, 1), branch(20, 2).Head.Certificate // c1 to c5 have signed it.
		_, change := kept.Remove(removed)
		kept.Commit()
		w := onDisks(t, slices.Repeat([]*history.Chain{kept}, 7)...)
		w.startAll()
		w.run(time.Second)
		w.step(w.member(2), Witnessed{Certificate: other}, Recalled{Kept: change.GetCertificate(), Shown: other})
		w.step(w.member(3), Received{4, certificateMessage(other)})
		w.step(w.member(5), Received{4, &pb.PeerMessage{Kind: &pb.PeerMessage_Fork{Fork: &pb.Fork{One: change.GetCertificate(), Other: other}}}})
		w.run(time.Second)
		for _, m := range w.members[1:6] {
			if m.last.Phase != want {
				t.Errorf("with c%d removed, controller %d is %s", removed, m.id, m.last.Phase)
			}
		}
	}
}

// rolledBack returns controllers that run on disks from before the end of an epoch, and the history that they have forgotten.
func rolledBack(t *testing.T) (*cluster, *history.Chain) {
	t.Parallel()
	h := branch(3, 1)
	w := onDisks(t, slices.Repeat([]*history.Chain{h}, 7)...)
	renew(h)
	h.Commit()
	return w, h
}

func TestItsOwnVoteInALaterEpochShowsThatADiskIsOld(t *testing.T) {
	w, forgotten := rolledBack(t)
	m := w.member(1)
	m.stored.Memory.Counter = 0
	w.start(1)
	w.step(m, Witnessed{Certificate: forgotten.Head.Certificate})
	w.await("c1 loses its memory", func() bool { return strings.Contains(m.last.Why, "its disk is old") })
}

func TestVotesInALaterEpochStopTheOldOneUnlessLiarsCouldHaveCastThem(t *testing.T) {
	w, forgotten := rolledBack(t)
	w.startAll()
	show := func(signers ...int) {
		all := forgotten.Head.Certificate
		shown := &pb.Certificate{Kind: all.Kind, Header: all.Header, Roster: all.Roster}
		for _, i := range signers {
			shown.Votes = append(shown.Votes, all.Votes[i])
		}
		shown.Votes = append(shown.Votes, &pb.Endorsement{Member: 7, Stamp: all.Votes[0].Stamp, Signature: all.Votes[0].Signature})
		w.step(w.member(6), Witnessed{Certificate: shown})
	}
	show(0, 1, 1, 0)
	w.wantAll(Voting)
	show(0, 1, 2)
	w.wantAll(CatchingUp)
}

func TestASwitchsChangesShowAForkToControllersThatHaveForgottenThem(t *testing.T) {
	w, forgotten := rolledBack(t)
	w.startAll()
	w.wantAll(Voting)
	w.step(w.member(6), Testified{forgotten.Lineage.Testify(1, nil, cert.MaxChangeSize)})
	w.wantAll(Halted)
}

func TestAStartWaitsForItsMeetingsUnlessItsPeersVote(t *testing.T) {
	t.Parallel()
	c := foundCluster(t, 4, 2, false)
	for _, m := range c.members {
		m.meets = true
	}
	c.startAll()
	c.wantAll(Probing)
	for _, m := range c.members[:3] {
		c.step(m, Met{})
	}
	c.wantAll(Voting)
}

func TestARemovedControllerNamesTheFirstVersionThatAnOrderLoses(t *testing.T) {
	t.Parallel()
	h := branch(3, 1)
	kept := h.Head.View
	order := h.Drafted(kept, h.Commit().Head.Header.Time, 1)
	replayed := []durable.Final{{Certificate: h.Head.Certificate}, {Certificate: h.Commit().Head.Certificate}}
	now := time.UnixMicro(h.Commit().Head.Header.Time)
	r := New(now, Config{Signer: h.Signer(1), Workers: 1, Replayed: replayed}, durable.State{Head: h.Head, Lineage: order})
	if lost := r.Flush(now).Status.Lost; lost == nil || lost.First != replayed[1].Certificate {
		t.Errorf("it names %v", lost)
	}
}

func TestAVersionThatAnEarlierEpochsOrderLostHaltsNobodyAndAllTellOfIt(t *testing.T) {
	t.Parallel()
	recovered := branch(3, 1)
	recovered.Lineage = recovered.Abandoned(recovered.Head.View)
	recovered.Head = recovered.Head.Enter(recovered.Lineage)
	recovered.Commit()
	renew(recovered)
	recovered.Commit()
	w := onDisks(t, slices.Repeat([]*history.Chain{recovered}, 7)...)
	w.startAll()
	w.step(w.member(1), Witnessed{Certificate: branch(3, 1).Pause(time.Hour).Head.Certificate})
	w.wantAll(Voting)
	for _, m := range w.members {
		if m.last.Outlived == 0 {
			t.Errorf("controller %d does not say that a version is lost", m.id)
		}
	}
}

func TestAQuorumThatIsBackAfterLongIsFreshOnlyOnceItHasLookedForNews(t *testing.T) {
	t.Parallel()
	c := foundCluster(t, 4, 2, false)
	for _, m := range c.members {
		m.meets = true
		c.start(m.id)
		c.step(m, Met{})
	}
	c.wantAll(Voting)
	c.intercept = func(_, _ ident.Member, _ *pb.PeerMessage) *pb.PeerMessage { return nil }
	c.run(2 * CanvassTime)
	c.intercept = nil
	met, unmet := c.member(1), c.member(2)
	fresh := func(m *member) func() bool { return func() bool { return c.clock().Before(m.last.FreshUntil) } }
	before := met.head.Header.Height
	c.await("c1 has a new block", func() bool { return met.head.Header.Height > before })
	if c.runUntil(100*ms, fresh(met)) {
		t.Fatal("c1 is fresh before its meetings")
	}
	c.step(met, Met{met.last.Round})
	if !c.runUntil(50*ms, fresh(met)) || fresh(unmet)() {
		t.Error("the meetings make no difference")
	}
	c.await("c2 gives up waiting", fresh(unmet))
}
