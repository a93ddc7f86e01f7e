package view_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/view"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ring returns five switches, with two links between neighbours, all up.
func ring(tb testing.TB) *vt.Net { return vt.New(tb, vt.Ring(5, 2)).Boot().Connect() }

// wantLink checks the link at a port as a client would, by proof, and against the table that routes use.
func wantLink(t *testing.T, v *view.View, sw ident.Switch, port string, status fact.Status, cost uint32) {
	t.Helper()
	q := fact.LinkAt(sw, port, v.Time())
	_, proof := fact.Prove(v.Tree(), q)
	l, err := fact.Verify(v.Root(), proof, q)
	if err != nil || l == nil {
		t.Fatalf("port %s of switch %d: link %v, error %v", port, sw, l, err)
	}
	if l.Status() != status || l.Cost() != cost {
		t.Fatalf("port %s of switch %d is %q at cost %d; want %q at %d", port, sw, l.Status(), l.Cost(), status, cost)
	}
	if status != fact.Usable {
		cost = 0
	}
	if id, planned := v.Plan().LinkAt(sw, port); planned && v.Costs().At(id) != cost {
		t.Fatalf("routes see cost %d at port %s of switch %d; want %d", v.Costs().At(id), port, sw, cost)
	}
}

func wantRefused(t *testing.T, n *vt.Net, e *evidence.Entry, reason error) {
	t.Helper()
	if err := n.Try(e); !errors.Is(err, reason) {
		t.Fatalf("got %v; want %v", err, reason)
	}
}

// checkpoint returns the view as it is after a trip to the disk.
func checkpoint(t *testing.T, v *view.View) *view.View {
	t.Helper()
	var file bytes.Buffer
	_, writeErr := v.Tree().WriteTo(&file)
	tree, readErr := merkle.Read(&file, v.Root())
	loaded, err := view.FromTree(tree, v.Version(), v.Time(), nil)
	if err := errors.Join(writeErr, readErr, err); err != nil {
		t.Fatal(err)
	}
	return loaded
}

func TestSavedLinksAreThoseThatWouldBeDerived(t *testing.T) {
	n := ring(t)
	below, _ := vt.Handshake(n.S[0], "e0", n.S[1], "w0", vt.Floor-1)
	dear, _ := vt.Handshake(n.S[1], "e0", n.S[2], "w0", 1000)
	n.Commit(n.S[0].Report(below), n.S[1].Report(dear))
	saved := n.View.SaveLinks()
	for size := range len(saved) + 1 {
		restored := checkpoint(t, n.View)
		if restored.RestoreLinks(saved[:size]); size == len(saved) && (restored.SaveLinks() == nil || restored.NumQuarantined() != 1) {
			t.Fatal("the links were not restored")
		}
		for link := range costs.Diff(restored.Costs(), n.View.Costs()) {
			t.Fatalf("with %d of %d bytes, link %d has another cost", size, len(saved), link)
		}
	}
}

func TestWrongSavedLinksAreFoundAndReplaced(t *testing.T) {
	n := ring(t)
	old := n.View.SaveLinks()
	dear, _ := vt.Handshake(n.S[1], "e0", n.S[2], "w0", 1000)
	n.Commit(n.S[1].Report(dear))
	restored := checkpoint(t, n.View)
	restored.RestoreLinks(old)
	later := restored.Edit().Finish(restored.Version()+1, restored.Time())
	if slices.Collect(costs.Diff(later.Costs(), n.View.Costs())) == nil {
		t.Fatal("the saved links were not used")
	}
	restored.DeriveLinks()
	if later.SaveLinks() != nil {
		t.Error("the wrong links would be saved again")
	}
	for _, v := range []*view.View{restored, later, later.Edit().Finish(later.Version()+1, later.Time())} {
		for link := range costs.Diff(v.Costs(), n.View.Costs()) {
			t.Errorf("at version %d, link %d still has the wrong cost", v.Version(), link)
		}
	}
}

func TestReplayedUpAfterDown(t *testing.T) {
	n := ring(t)
	a, b := n.S[0], n.S[1]
	byA, byB := vt.Handshake(a, "e0", b, "w0", 20)
	up := a.Report(byA)
	n.Commit(up)
	wantLink(t, n.View, 0, "e0", fact.Usable, 20)
	n.Commit(b.Report(b.Down("w0")))
	for _, then := range []func(){
		func() {},
		func() { n.View = checkpoint(t, n.View) },
		func() { n.Commit(b.Boot()) },
		func() { n.Commit(a.Boot()) },
		func() { n.Rekey(b); n.Commit(b.Boot()) },
	} {
		then()
		wantRefused(t, n, up, view.ErrReplayed)
		n.Commit(a.Report(byA), b.Report(byB)) // The old statement, in new reports.
		wantLink(t, n.View, 0, "e0", fact.Down, 0)
	}
}

func TestWithheldUpDoesNotOutliveABootOrKey(t *testing.T) {
	for name, then := range map[string]func(n *vt.Net){
		"reporter boots":      func(n *vt.Net) { n.Commit(n.S[0].Boot()) },
		"countersigner boots": func(n *vt.Net) { n.Commit(n.S[1].Boot()) },
		"key retired":         func(n *vt.Net) { n.Rekey(n.S[1]) },
		"revoked":             func(n *vt.Net) { n.Revoke(n.S[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			n := vt.New(t, vt.Ring(3, 1)).Boot()
			withheld, _ := vt.Handshake(n.S[0], "e0", n.S[1], "w0", 20)
			then(n)
			n.Commit(n.S[0].Report(withheld, vt.Set(vt.Flow(1, "e0"))))
			wantLink(t, n.View, 0, "e0", fact.Down, 0)
			if n.View.Stream(0).Flows != 1 {
				t.Error("the rest of the report was lost")
			}
		})
	}
}

func TestBootsAndNewKeysDropNoLink(t *testing.T) {
	n := ring(t)
	late, _ := vt.Handshake(n.S[0], "e0", n.S[1], "w0", 99)
	n.Commit(n.S[1].Boot())
	n.Rekey(n.S[1])
	n.Commit(n.S[1].Boot(), n.S[0].Report(late))
	wantLink(t, n.View, 0, "e0", fact.Usable, vt.Floor)
}

func TestRecabledWhileTheOldPeerIsSilent(t *testing.T) {
	n := ring(t)
	_, byC := vt.Handshake(n.S[0], "e0", n.S[2], "spare", 15)
	n.Commit(n.S[2].Report(byC))
	wantLink(t, n.View, 1, "w0", fact.Down, 0)
	wantLink(t, n.View, 0, "e0", fact.Unplanned, 15)
	wantLink(t, n.View, 0, "e1", fact.Usable, vt.Floor)

	n.Commit(n.Change(&pb.PlanEdit{
		Unwire: []*pb.PlanPort{{Switch: 0, Port: "e0"}},
		Wire:   []*pb.PlanLink{{A: 0, APort: "e0", B: 2, BPort: "spare", Floor: 15}},
	}))
	n.Commit(n.S[1].Report(n.S[1].Down("w0"))) // The old peer wakes.
	wantLink(t, n.View, 0, "e0", fact.Usable, 15)
	if n.View.NumQuarantined() != 0 {
		t.Error("the alarm outlives its cause")
	}
}

func TestRelayedHandshakeIsQuarantined(t *testing.T) {
	n := ring(t)
	up, _ := vt.Handshake(n.S[0], "e0", n.S[3], "w0", vt.Floor)
	n.Commit(n.S[0].Report(up))
	wantLink(t, n.View, 0, "e0", fact.Unplanned, vt.Floor)
	wantLink(t, n.View, 3, "w0", fact.Unplanned, vt.Floor)
	for l := range n.View.Quarantined() {
		if l.A.Switch != 0 || l.B.Switch != 3 || l.Status() != fact.Unplanned {
			t.Errorf("quarantined: %+v", l)
		}
	}
	before := n.View.NumQuarantined()
	n.Commit(n.S[3].Report(n.S[3].Down("w0")))
	if before != 1 || n.View.NumQuarantined() != 0 {
		t.Errorf("%d links quarantined, then %d", before, n.View.NumQuarantined())
	}
}

func TestFlappingLinkEndsInItsLastState(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 7))
		n := vt.New(t, vt.Ring(3, 1)).Boot()
		a, b := n.S[0], n.S[1]
		var streams [2][]*evidence.Entry
		var cost uint32
		for range 20 {
			// One end reports each change, or both do.
			var said [2]*pb.Observation
			who := 1 + rng.IntN(3)
			if cost = uint32(rng.IntN(2)) * (vt.Floor + rng.Uint32N(50)); cost > 0 {
				said[0], said[1] = vt.Handshake(a, "e0", b, "w0", cost)
			} else {
				said[0], said[1] = a.Down("e0"), b.Down("w0")
			}
			for end, s := range []*vt.Switch{a, b} {
				if who>>end&1 == 1 {
					streams[end] = append(streams[end], s.Report(said[end]))
				}
			}
		}
		for len(streams[0])+len(streams[1]) > 0 {
			stream := &streams[rng.IntN(2)]
			if len(*stream) > 1 {
				wantRefused(t, n, (*stream)[1], view.ErrGap)
			}
			if len(*stream) > 0 {
				n.Commit((*stream)[0])
				wantRefused(t, n, (*stream)[0], view.ErrReplayed)
				*stream = (*stream)[1:]
			}
		}
		wantLink(t, n.View, 0, "e0", map[bool]fact.Status{true: fact.Usable, false: fact.Down}[cost > 0], cost)
	}
}

func TestOneOfParallelLinksIsCut(t *testing.T) {
	n := vt.New(t, vt.Ring(3, 3)).Boot().Connect()
	n.Commit(n.S[0].Report(n.S[0].Down("e1")))
	wantLink(t, n.View, 1, "w0", fact.Usable, vt.Floor)
	wantLink(t, n.View, 1, "w1", fact.Down, 0)
	wantLink(t, n.View, 1, "w2", fact.Usable, vt.Floor)
}

func TestOneStolenKey(t *testing.T) {
	n := ring(t)
	thief, neighbour := *n.S[0], n.S[1]
	n.Commit(neighbour.Report(neighbour.Down("w0")))

	// It cannot raise a link alone, or speak for another switch.
	impostor := *neighbour
	impostor.Key = thief.Key
	up, _ := vt.Handshake(&thief, "e0", &impostor, "w0", vt.Floor)
	wantRefused(t, n, thief.Report(up), view.ErrForged)
	wantRefused(t, n, impostor.Report(impostor.Down("e0")), view.ErrForged)
	wantLink(t, n.View, 0, "e0", fact.Down, 0)

	// It can speak for its own switch, which sees that in the stream's hash.
	thief.At = n.View.Position(0)
	before, own := n.View.Stream(0), n.S[0].Report()
	n.Commit(thief.Report(thief.Down("e1")))
	if s := n.View.Stream(0); s.Position != own.Report.Position || s.Hash == evidence.Chain(before.Hash, own.Digest) {
		t.Error("the stream does not show that another has spoken")
	}

	// A new key silences it, and a counter that it ran up is no obstacle.
	n.Commit(thief.Report(&pb.Observation{Kind: &pb.Observation_PortDown{PortDown: &pb.PortDown{Port: "e1", N: 1<<64 - 1}}}))
	n.Rekey(n.S[0])
	wantRefused(t, n, thief.Report(), view.ErrNotEnrolled)
	wantRefused(t, n, thief.Boot(), view.ErrNotEnrolled)
	n.Commit(n.S[0].Boot())
	up, _ = vt.Handshake(n.S[0], "e1", neighbour, "w1", 12)
	n.Commit(n.S[0].Report(up))
	wantLink(t, n.View, 0, "e1", fact.Usable, 12)
}

func TestTwoStolenKeysOpenNoShortCut(t *testing.T) {
	n := ring(t)
	tunnel, _ := vt.Handshake(n.S[0], "tunnel", n.S[2], "tunnel", 1)
	cheap, _ := vt.Handshake(n.S[0], "e0", n.S[1], "w0", 1)
	n.Commit(n.S[0].Report(tunnel, cheap))
	wantLink(t, n.View, 0, "tunnel", fact.Unplanned, 1)
	wantLink(t, n.View, 0, "e0", fact.BelowFloor, 1)
	if n.View.NumQuarantined() != 2 {
		t.Errorf("%d links quarantined", n.View.NumQuarantined())
	}
	n.Revoke(n.S[0])
	wantLink(t, n.View, 1, "w1", fact.Revoked, vt.Floor)
	wantRefused(t, n, n.S[0].Report(), view.ErrNotEnrolled)
}

func TestDrainsExpireByBlockTime(t *testing.T) {
	n := ring(t)
	now := n.View.Time()
	n.Commit(n.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{
		{Target: &pb.PlanPort{Switch: 1}, Until: now + 2000},
		{Target: &pb.PlanPort{Switch: 1, Port: "w0"}, Until: now + 3000},
	}}))
	root := n.View.Root()
	wantLink(t, n.View, 0, "e1", fact.Drained, vt.Floor)
	n.Commit()
	wantLink(t, n.View, 0, "e1", fact.Usable, vt.Floor)
	wantLink(t, n.View, 0, "e0", fact.Drained, vt.Floor)
	n.Commit()
	wantLink(t, n.View, 0, "e0", fact.Usable, vt.Floor)
	if n.View.Root() != root {
		t.Error("an empty block changed the root")
	}
}
