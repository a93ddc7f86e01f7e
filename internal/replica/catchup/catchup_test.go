package catchup

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// behind returns a world whose follower lacks 100 blocks that the servers hold.
func behind(t testing.TB) *world {
	w := newWorld(t, loaded, loaded+100)
	w.have = w.head(loaded)
	return w
}

// wiped returns a world whose follower has nothing, and whose servers no old blocks.
func wiped(t testing.TB) *world { return newWorld(t, loaded, loaded+100) }

func lack(r *pb.CatchupRequest, why pb.CatchupLack) *pb.CatchupReply {
	return &pb.CatchupReply{Id: r.Id, Kind: &pb.CatchupReply_Lack{Lack: why}}
}

func TestShortGapTakesOneRun(t *testing.T) {
	w := behind(t)
	w.catchUp(30 * time.Millisecond)
	if w.transfers != 0 || w.follower.Active() {
		t.Fatalf("%d transfers, active %t", w.transfers, w.follower.Active())
	}
}

func TestOnlyWhatDiffersIsFetched(t *testing.T) {
	whole, part := wiped(t), newWorld(t, loaded+100, loaded+100)
	part.have = part.head(loaded)
	whole.catchUp(200 * time.Millisecond)
	part.catchUp(200 * time.Millisecond)
	if size := int(whole.have.View.Tree().Size()); whole.pieceBytes > size*5/4 || part.pieceBytes > size/8 || part.transfers != 1 {
		t.Fatalf("a view of %d bytes took %d from nothing, and %d from near", size, whole.pieceBytes, part.pieceBytes)
	}
}

func TestPreferBlocksTakesALongHistory(t *testing.T) {
	w := newWorld(t, 0, loaded+100)
	w.follower.PreferBlocks = true
	w.catchUp(time.Second)
	if w.transfers != 0 {
		t.Fatal("pieces were used")
	}
}

func TestMisplacedOrAlteredPieceIsRejected(t *testing.T) {
	var previous []byte
	for name, alter := range map[string]func([]byte) []byte{
		"misplaced": func(p []byte) []byte {
			if previous == nil {
				previous = p
			}
			return previous
		},
		"altered": func(p []byte) []byte { p[len(p)/2] ^= 1; return p },
		"cut":     func(p []byte) []byte { return p[:len(p)/2] },
		"empty":   func([]byte) []byte { return []byte{} },
	} {
		t.Run(name, func(t *testing.T) {
			w := wiped(t)
			w.lies[2] = func(_ *pb.CatchupRequest, reply *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
				if p := reply.GetPiece(); p != nil {
					reply.Kind = &pb.CatchupReply_Piece{Piece: alter(p)}
				}
				return reply, -oneWay / 2
			}
			w.lies[3] = w.lies[2]
			w.catchUp(300 * time.Millisecond)
			if !w.blamed[2] || !w.blamed[3] {
				t.Fatalf("blamed %v", w.blamed)
			}
		})
	}
}

func TestEachAlteredFieldOfARunIsRejected(t *testing.T) {
	alterations := map[string]func(*pb.CertifiedRun){
		"empty certificate": func(r *pb.CertifiedRun) { r.Certificate = new(pb.Certificate) },
		"no votes":          func(r *pb.CertifiedRun) { r.Certificate.Votes = nil },
		"nothing":           func(r *pb.CertifiedRun) { r.Blocks, r.Certificate = nil, nil },
		"a lock":            func(r *pb.CertifiedRun) { r.Certificate = shared().steps[loaded+99].Lock },
		"later certificate": func(r *pb.CertifiedRun) { r.Certificate = shared().steps[loaded+200].Head.Certificate },
		"four votes":        func(r *pb.CertifiedRun) { r.Certificate.Votes = r.Certificate.Votes[1:] },
		"overclaim":         func(r *pb.CertifiedRun) { r.Certificate.Header[16] = 0xff },
		"no blocks":         func(r *pb.CertifiedRun) { r.Blocks = nil },
		"first missing":     func(r *pb.CertifiedRun) { r.Blocks = r.Blocks[1:] },
		"swapped":           func(r *pb.CertifiedRun) { r.Blocks[3], r.Blocks[4] = r.Blocks[4], r.Blocks[3] },
		"entry":             func(r *pb.CertifiedRun) { r.Blocks[5].Entries[0][70] ^= 1 },
		"entry dropped":     func(r *pb.CertifiedRun) { r.Blocks[5].Entries = nil },
		"opening":           func(r *pb.CertifiedRun) { r.Blocks[5].Opening = []byte{1} },
	}
	for at := 3; at < cert.HeaderSize; at += 4 {
		alterations[fmt.Sprint("header byte ", at)] = func(r *pb.CertifiedRun) { r.Blocks[5].Header[at] ^= 1 }
	}
	for name, alter := range alterations {
		w := behind(t)
		w.lies[2] = func(_ *pb.CatchupRequest, reply *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
			alter(reply.GetRun())
			return reply, 0
		}
		if w.catchUp(200 * time.Millisecond); !w.blamed[2] {
			t.Errorf("%s: not noticed", name)
		}
	}
}

func TestCatchUpEndsWhateverTwoPeersDo(t *testing.T) {
	const justInTime = hedgeAfter - 3*oneWay
	lies := map[string]lie{
		"silent": func(*pb.CatchupRequest, *pb.CatchupReply) (*pb.CatchupReply, time.Duration) { return nil, 0 },
		"slow": func(_ *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
			return truth, minTimeout - 3*oneWay
		},
		"retract": func(r *pb.CatchupRequest, _ *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
			return lack(r, gone), 0
		},
		"stall": func(r *pb.CatchupRequest, _ *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
			return lack(r, notYet), justInTime
		},
		"trickle": func(r *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
			if run := truth.GetRun(); run != nil {
				run.Blocks, run.Certificate = run.Blocks[:1], shared().steps[r.Height].Head.Certificate
			}
			return truth, justInTime
		},
		"overclaim": func(r *pb.CatchupRequest, _ *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
			far := cert.Header{Epoch: r.Epoch, Height: 1 << 60}
			run := &pb.CertifiedRun{Certificate: &pb.Certificate{Kind: cert.Commit, Header: far.Bytes()}}
			return &pb.CatchupReply{Id: r.Id, Kind: &pb.CatchupReply_Run{Run: run}}, 0
		},
		"never certify": func(r *pb.CatchupRequest, _ *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
			run := &pb.CertifiedRun{Blocks: []*pb.Block{shared().steps[r.Height%100].Block}}
			return &pb.CatchupReply{Id: r.Id, Kind: &pb.CatchupReply_Run{Run: run}}, 0
		},
		"pad": func(_ *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
			if run := truth.GetRun(); run != nil {
				unknownField := []byte{0x7a, 1, 0}
				must.Get(0, run.Certificate.Votes[0].Stamp.UnmarshalVT(unknownField))
				must.Get(0, run.Blocks[0].UnmarshalVT(unknownField))
			}
			return truth, 0
		},
	}
	for name, lie := range lies {
		for start, build := range map[string]func(testing.TB) *world{"behind": behind, "wiped": wiped} {
			for _, storm := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/storm=%t", name, start, storm), func(t *testing.T) {
					w := build(t)
					w.storm, w.lies[2], w.lies[3] = storm, lie, lie
					w.catchUp(time.Second)
					if w.lied == 0 || w.transfers > 1 || w.throttled > 0 {
						t.Fatalf("%d lies, %d transfers, %d requests over the allowance", w.lied, w.transfers, w.throttled)
					}
				})
			}
		}
	}
}

func TestTwoLiarsCannotPassAPieceBackAndForth(t *testing.T) {
	w := wiped(t)
	var hostage string
	w.lies[2] = func(r *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
		part := string(r.GetPiece().GetPart())
		if hostage == "" && w.follower.Progress().Total > 0 {
			hostage = part
		}
		if hostage == "" || part != hostage {
			return truth, 0
		}
		return lack(r, notYet), hedgeAfter - 3*oneWay
	}
	w.lies[3] = w.lies[2]
	if w.catchUp(400 * time.Millisecond); hostage == "" {
		t.Fatal("no piece was held back")
	}
}

func TestSlowOrLossyNetworkOnlyCostsTime(t *testing.T) {
	for name, delay := range map[string]time.Duration{"slow": 3 * time.Second, "lossy": 0} {
		for _, build := range []func(testing.TB) *world{behind, wiped} {
			w := build(t)
			for id := range w.servers {
				w.lies[id] = func(_ *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
					if delay == 0 && w.rng.IntN(3) > 0 {
						return nil, 0
					}
					return truth, delay
				}
			}
			if w.catchUp(time.Minute); len(w.blamed) > 0 {
				t.Errorf("%s: blamed %v", name, w.blamed)
			}
		}
	}
}

func TestTransferMovesOnWhenItsViewIsGone(t *testing.T) {
	w := wiped(t)
	w.storm = true
	w.after(110*time.Millisecond, func() {
		if p := w.follower.Progress(); p.Total == 0 || p.Done == p.Total {
			t.Errorf("no transfer is under way: %v", p)
		}
		for id := range w.servers { // They all restart.
			w.servers[id] = NewServer()
			w.servers[id].Add(w.now, nil, w.head(w.height))
		}
	})
	w.catchUp(time.Second)
}

func TestHeadAdvancesByOtherMeansAtEveryStep(t *testing.T) {
	for _, build := range []func(testing.TB) *world{behind, wiped} {
		for at := time.Duration(0); at < 160*time.Millisecond; at += 11 * time.Millisecond {
			for _, to := range []int{loaded + 50, loaded + 100} {
				w := build(t)
				w.after(at, func() { w.have = w.head(max(to, int(w.have.Header.Height))) })
				w.catchUp(300 * time.Millisecond)
				w.tick()
				if out := w.follower.Poll(w.now, w.have); w.follower.Active() || out.Advance != nil || len(out.Requests) > 0 {
					t.Fatalf("a follower that is current does %+v", out)
				}
			}
		}
	}
}

func TestAnchorOfANewEpochIsReached(t *testing.T) {
	c := chain.New(4, 2)
	have, server, f, now := c.Head, NewServer(), NewFollower(1, 0), time.Unix(1e9, 0)
	c.Next(5, 5)
	c.Remove(7)
	server.Add(now, nil, c.Head)
	f.Want(now, c.Lineage.Roster(), c.Head.Header, nil)
	for range 10 {
		out := f.Poll(now, have)
		for _, r := range out.Requests {
			f.Receive(now, r.To, server.Serve(now, r.To, r.Request)())
		}
		for _, job := range out.Jobs {
			f.Done(now, job())
		}
		if out.Advance != nil {
			have = out.Advance.Head
		}
	}
	if have.Header != c.Head.Header || have.View.Plan().Roster().N() != 6 {
		t.Fatal(f.Progress())
	}
}

func TestServerBoundsPinsAndEachPeersShare(t *testing.T) {
	w := wiped(t)
	s, old := w.servers[2], w.head(w.height).Header
	request := &pb.CatchupRequest{Epoch: old.Epoch, Height: old.Height, Kind: &pb.CatchupRequest_Piece{Piece: &pb.PieceRequest{Root: old.Root[:], Part: []byte{0, 0}}}}
	served := 0
	for range 1000 {
		if s.Serve(w.now, 3, request) != nil {
			served++
		}
	}
	if served != allowedBurst || s.Serve(w.now, 4, request) == nil {
		t.Fatalf("a flood got %d answers, or shut another peer out", served)
	}
	held := time.Duration(0)
	for ; s.Serve(w.now, 4, request)().GetLack() != gone; held += time.Second {
		w.now = w.now.Add(time.Second)
		w.commit(true)
	}
	if held < pinLife || held > pinLife+10*time.Second || len(s.pins) > 0 || len(s.views) > 4 {
		t.Fatalf("held for %v; %d pins and %d views are left", held, len(s.pins), len(s.views))
	}
}

func FuzzServe(f *testing.F) {
	w := behind(f)
	root := w.head(w.height).Header.Root
	f.Add(must.Get((&pb.CatchupRequest{Epoch: w.have.Header.Epoch, Height: loaded, Kind: &pb.CatchupRequest_Run{}}).MarshalVT()))
	f.Add(must.Get((&pb.CatchupRequest{Kind: &pb.CatchupRequest_Piece{Piece: &pb.PieceRequest{Root: root[:], Part: []byte{0, 0}}}}).MarshalVT()))
	f.Fuzz(func(t *testing.T, raw []byte) {
		r := new(pb.CatchupRequest)
		if r.UnmarshalVT(raw) != nil {
			return
		}
		w.now = w.now.Add(time.Second)
		if reply := w.servers[2].Serve(w.now, 1, r)(); reply.Id != r.Id || reply.SizeVT() > MaxReply {
			t.Fatalf("reply %d of %d bytes", reply.Id, reply.SizeVT())
		}
	})
}

func FuzzReply(f *testing.F) {
	step := shared().steps[loaded]
	f.Add(must.Get((&pb.CatchupReply{Kind: &pb.CatchupReply_Run{Run: &pb.CertifiedRun{Blocks: []*pb.Block{step.Block}, Certificate: step.Head.Certificate}}}).MarshalVT()), true)
	f.Add(must.Get((&pb.CatchupReply{Kind: &pb.CatchupReply_Piece{Piece: must.Get(step.Head.View.Tree().Piece([]byte{0, 0}))}}).MarshalVT()), false)
	f.Fuzz(func(t *testing.T, raw []byte, blocksKept bool) {
		forged := new(pb.CatchupReply)
		if forged.UnmarshalVT(raw) != nil {
			return
		}
		w := newWorld(t, map[bool]int{true: loaded, false: loaded + 2}[blocksKept], loaded+2)
		w.have = w.head(loaded)
		w.lies[ident.Member(2)] = func(r *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
			if truth.GetLack() == gone {
				return truth, 0
			}
			return &pb.CatchupReply{Id: r.Id, Kind: forged.Kind}, -oneWay
		}
		w.catchUp(time.Second)
	})
}

func TestViewsGoSoonerOnlyAtAHighRate(t *testing.T) {
	for _, c := range []struct {
		age   time.Duration
		bytes int
		kept  bool
	}{
		{1500 * time.Millisecond, 1 << 20, true},
		{1500 * time.Millisecond, 5 << 20, false},
		{900 * time.Millisecond, 5 << 20, true},
		{2100 * time.Millisecond, 0, false},
	} {
		history, server, now := chain.New(4, 2), NewServer(), time.Unix(1e9, 0)
		root := history.Head.View.Root()
		server.Add(now, nil, history.Head)
		history.Next(5, 5)
		server.Add(now, Keep(history.Head.Finals([]*pb.Block{{Entries: [][]byte{make([]byte, c.bytes)}}})), history.Head)
		server.expire(now.Add(c.age))
		if _, kept := server.pin(now.Add(c.age), 2, root[:]); kept != c.kept {
			t.Errorf("after %v and %d bytes, kept is %v", c.age, c.bytes, kept)
		}
	}
}

// A transfer that stalls starts again with a newer view, and loses its pieces. Liars must not bring that about.
func TestTwoSlowLiarsCostATransferNoPiece(t *testing.T) {
	for _, late := range []time.Duration{hedgeAfter / 2, hedgeAfter - 3*oneWay, minTimeout - 3*oneWay, minStall - 3*oneWay, 2 * minStall} {
		for _, lacks := range []pb.CatchupLack{0, notYet, gone} {
			w := wiped(t)
			w.storm = true
			var first *transfer
			w.lies[2] = func(r *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
				if first = cmp.Or(first, w.follower.transfer); lacks != 0 {
					return lack(r, lacks), late
				}
				return truth, late
			}
			w.lies[3] = w.lies[2]
			w.catchUp(minStall)
			if first == nil || len(first.parts) > 0 || w.transfers != 1 {
				t.Errorf("%v late, lacking %v: the first transfer was not the one that ended", late, lacks)
			}
		}
	}
}
