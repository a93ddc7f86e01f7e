package sim

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A victim gets one kind of signed message only with one field altered, and no other way to learn
// what it says. It must never act on it, though it does when nothing is altered.
func TestReplicaRejectsEachAlteredField(t *testing.T) {
	t.Parallel()
	const relayed = Certificates | TermEnds | Probes | Transfers | EpochChanges
	certified := func(_ scene, victim *Node, before uint64) bool { return victim.Head.Header.Height > before+2 }
	moved := func(_ scene, victim *Node, _ uint64) bool { return victim.Status.Term > 1 }
	opened := func(s scene, _ *Node, _ uint64) bool { return s.Oracle.ledger(s.Nodes[1]).proposed.Term > 0 }
	killLeader := func(s scene) { s.Nodes[0].Kill() }
	cases := []struct {
		name           string
		kind, withheld Kinds
		cause          func(scene)
		acted          func(s scene, victim *Node, height uint64) bool
	}{
		{"cut", Cuts, Blocks | Transfers, nil, certified},
		{"block", Blocks, Cuts | Transfers, nil, certified},
		{"batch", Batches, Blocks | Transfers, func(s scene) { s.Load(200) }, func(_ scene, victim *Node, _ uint64) bool {
			return victim.Head.View.Position(0).Seq > 3
		}},
		{"prepare", Prepares, relayed | Commits, nil, func(s scene, victim *Node, before uint64) bool {
			return s.Oracle.ballots.promisesOf(speaker{2, victim.Head.View.Standing(2).Incarnation}).committed.Height > before+2
		}},
		{"commit", Commits, relayed, nil, certified},
		{"certificate", Certificates, Commits | Transfers, nil, certified},
		{"complaint", Complaints, relayed, killLeader, moved},
		{"term end", TermEnds, Complaints, killLeader, moved},
		{"handover", Handovers, 0, killLeader, opened},
		{"epoch change", EpochChanges, Commits | Certificates, func(s scene) { s.Operators.Reshuffle(nil, 1) },
			func(_ scene, victim *Node, _ uint64) bool { return victim.Status.Lineage.Roster().Epoch > 1 }},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			// play reports whether the victim acted, and the fields that the messages had.
			play := func(path string) (acted bool, paths []string) {
				s := stage(t, Config{Seed: 1, Controllers: 4}).boot().settle()
				victim := s.Nodes[1]
				for _, n := range s.Nodes {
					n.Faulty = n != victim // The victim may blame them.
				}
				s.Network.Impose(Rule{Kinds: c.withheld, To: []*Node{victim}, For: time.Hour})
				s.Network.Filter = func(_, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
					if signed := m.GetLane().GetCut(); c.kind == Batches && signed != nil {
						signed.Enclosed = nil
					}
					if to != victim || KindOf(m) != c.kind {
						return m
					}
					m = proto.CloneOf(m)
					for _, f := range fieldsOf(m.ProtoReflect(), "") {
						if paths = append(paths, f.path); f.path == path {
							f.alter(0)
							return m
						}
					}
					if path != "" {
						return nil
					}
					return m
				}
				height := victim.Head.Header.Height
				if c.cause != nil {
					c.cause(s)
				}
				acted, err := s.RunUntil(350*time.Millisecond, func() bool { return c.acted(s, victim, height) })
				if err != nil {
					t.Errorf("%s: %v", path, err)
				}
				slices.Sort(paths)
				return acted, slices.Compact(paths)
			}
			acted, paths := play("")
			if !acted || len(paths) < 8 {
				t.Fatalf("with nothing altered, acted is %t and the fields are %v", acted, paths)
			}
			for _, path := range paths {
				// These are no longer in use, and are dropped unread. Only a leader reads a seal.
				if slices.Contains([]string{"/block/signature", "/lane/batch/batch/overdue", "/lane/batch/batch/stamp/counter", "/lane/batch/seal"}, path) {
					continue
				}
				if acted, _ := play(path); acted {
					t.Errorf("the victim acted on messages with an altered %s", path)
				}
			}
		})
	}
}

func TestRepeatedVotesNeitherMakeNorBlockAQuorum(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 2}).boot()
	s.Network.Duplication = 0.7
	s.save(100 * time.Millisecond)
	s.Network.Impose(Rule{Kinds: Prepares | Commits, From: s.Nodes[4:], For: time.Hour})
	s.Network.Impose(Rule{Kinds: Prepares | Commits, To: s.Nodes[4:], For: time.Hour})
	s.run(60 * time.Millisecond)
	top := s.Oracle.Top
	s.run(300 * time.Millisecond)
	if s.Oracle.Top.Header != top.Header {
		t.Error("four controllers' repeated votes certified a block")
	}

	// A certificate for the next height, from one vote five times over, or with a signer out of range.
	for i, signers := range [][]ident.Member{{7, 7, 7, 7, 7}, {7, 8, 9, 10, 1 << 31}} {
		liar, victim, h := s.Nodes[6], s.Nodes[i], top.Header
		h.Height++
		hash, c := h.Hash(), &pb.Certificate{Kind: cert.Commit, Header: h.Bytes(), Roster: top.Certificate.Roster}
		for _, id := range signers {
			signer := liar.Signer
			signer.ID = id
			v := signer.SignVote(&pb.Vote{Kind: cert.Commit, Epoch: h.Epoch, Roster: c.Roster, Term: h.Term, Height: h.Height, Block: hash[:]})
			c.Votes = append(c.Votes, cert.Endorsements([]*pb.Vote{v})...)
		}
		liar.Faulty = true
		blamed := offences(victim)
		victim.Deliver(replica.Received{From: 7, Message: &pb.PeerMessage{Kind: &pb.PeerMessage_Certificate{Certificate: c}}})
		if s.run(time.Millisecond); *blamed != 1 {
			t.Errorf("a certificate by %v gave %d offences", signers, *blamed)
		}
	}
}

func TestForgedLockDoesNotStallTheChangeOfLeader(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 3}).boot()
	liar := s.Nodes[2]
	liar.Faulty = true
	s.Network.Filter = func(from, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if from == liar && KindOf(m) == Handovers {
			m = proto.CloneOf(m)
			handover := m.GetHandover()
			h, _ := cert.ParseHeader(handover.Lock.Header)
			h.Height += 5
			hash := h.Hash()
			handover.Lock.Header, handover.Vote.Height, handover.Vote.Block = h.Bytes(), h.Height, hash[:]
			resign(liar.Signer, m)
		}
		return m
	}
	blamed := offences(s.Nodes[1])
	s.Nodes[0].Kill()
	s.save(250 * time.Millisecond)
	if s.wantTerm(2); *blamed == 0 {
		t.Error("the next leader never saw the forged lock")
	}
}

// It is not parallel, since it weighs the whole heap.
func TestFloodsLeaveMemoryFlat(t *testing.T) {
	s := stage(t, Config{Seed: 5, Controllers: 4}).boot()
	liar, victim := s.Nodes[0], s.Nodes[1]
	liar.Faulty = true
	blamed, serial := offences(victim), uint64(0)
	// Nothing in it is an offence, or the victim would simply stop listening.
	flood := func(rounds int) (heap int64) {
		for range rounds {
			serial++
			h := cert.Header{Epoch: 1, Term: 1 + serial%2*serial, Height: 1000 + serial, Proposer: 1}
			hash := h.Hash()
			batch := &pb.Batch{Member: 1, Root: hash[:], Entries: [][]byte{make([]byte, 2000)}, Signature: make([]byte, 64)}
			id := lanes.ID{Owner: 1, From: lanes.Position{Count: 1000 + serial}, Length: 64, Digest: lanes.Digest(batch, 64)}
			for _, m := range []*pb.PeerMessage{
				{Kind: &pb.PeerMessage_Block{Block: &pb.Block{Header: h.Bytes(), Entries: batch.Entries}}},
				lanes.BatchMessage(1, 1, id, batch),
				lanes.AcksMessage(1, 1, []lanes.ID{id}, nil, false),
				lanes.FetchMessage(1, 1, []lanes.ID{id}),
				signedCut(liar.Signer, &pb.Cut{Epoch: 1, Term: h.Term, Height: 100 + serial, Parent: hash[:], From: lanes.WirePositions(make([]lanes.Position, 4))}),
				voteMessage(&pb.Vote{Kind: cert.Prepare, Member: 1, Epoch: 1, Roster: s.Cluster.Plan.Roster().Hash[:], Term: 1 + serial, Height: 100, Block: hash[:]}),
				voteMessage(&pb.Vote{Kind: cert.Commit, Member: 1, Epoch: 1, Roster: s.Cluster.Plan.Roster().Hash[:], Term: 1, Height: h.Height, Block: hash[:]}),
				voteMessage(&pb.Vote{Kind: cert.Complaint, Member: 1, Epoch: 1, Roster: s.Cluster.Plan.Roster().Hash[:], Term: 10 + serial<<32}),
				{Kind: &pb.PeerMessage_Fetch{Fetch: &pb.Fetch{Block: hash[:], Above: serial}}},
			} {
				victim.Deliver(replica.Received{From: 1, Message: m})
			}
			if serial%500 == 0 {
				s.run(10 * time.Millisecond)
			}
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc) //nolint:gosec // No heap is that large.
	}
	before := flood(4000)
	// The flood that follows offers 64 MB.
	if grown := flood(16000) - before; grown > 1<<20 || *blamed > 0 {
		t.Errorf("the heap grew by %d bytes, with %d offences", grown, *blamed)
	}
	s.save(time.Second)
}

// FuzzPeerMessage gives a live replica any message from a faulty leader, signed afresh if need be.
// The cluster must keep every promise, and go on saving reports.
func FuzzPeerMessage(f *testing.F) {
	config, seen := Config{Seed: 1, Controllers: 4}, map[string]bool{}
	collect := func(_, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if kind, _, _ := strings.Cut(Describe(m), " "); !seen[kind] {
			seen[kind] = true
			wire, _ := m.MarshalVT()
			f.Add(wire, true)
		}
		return m
	}
	s := stage(f, config)
	s.Network.Filter = collect
	s.boot()
	// The rest come from another cluster. From this one's future they would be forgeries that verify.
	s = stage(f, Config{Seed: 2, Controllers: 4}).boot()
	s.Network.Filter = collect
	s.Load(100)
	s.run(100 * time.Millisecond)
	s.Nodes[0].Wipe()
	s.Nodes[0].Start()
	s.Network.Impose(Rule{Kinds: Cuts | Blocks | Batches, To: s.Nodes[:1], For: 400 * time.Millisecond})
	s.run(600 * time.Millisecond)
	s.Operators.Reshuffle(nil, 1)[0].Start()
	s.run(time.Second)
	if len(seen) < 17 {
		f.Fatalf("the corpus has only %v", seen)
	}
	f.Fuzz(func(t *testing.T, wire []byte, signed bool) {
		m := new(pb.PeerMessage)
		if m.UnmarshalVT(wire) != nil {
			return
		}
		s := stage(t, config).boot()
		liar := s.Nodes[0]
		if liar.Faulty = true; signed {
			resign(liar.Signer, m)
		}
		for _, n := range s.Nodes[1:] {
			n.Deliver(replica.Received{From: 1, Message: m})
		}
		s.save(time.Second)
	})
}
