package view_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/view"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// history plays random reports and plan changes.
type history struct {
	*vt.Net
	rng     *rand.Rand
	pending [][]*evidence.Entry // by switch: signed, not yet committed
}

func (h *history) port() string { return []string{"e0", "e1", "w0", "w1", "x"}[h.rng.IntN(5)] }

func (h *history) pair() (a, b *vt.Switch) {
	i := h.rng.IntN(len(h.S))
	return h.S[i], h.S[(i+1+h.rng.IntN(len(h.S)-1))%len(h.S)]
}

func (h *history) sign() {
	s, other := h.pair()
	var o *pb.Observation
	switch flow := vt.Flow(h.rng.Uint32N(60), h.port()); h.rng.IntN(12) {
	case 0, 1, 2, 3:
		l := h.View.Plan().Link(h.rng.Uint32N(uint32(h.View.Plan().NumLinks())))
		s = h.S[l.B]
		_, o = vt.Handshake(h.S[l.A], l.APort, s, l.BPort, 8+h.rng.Uint32N(10))
	case 4:
		o, _ = vt.Handshake(s, h.port(), other, h.port(), 12)
	case 5:
		o = s.Down(h.port())
	case 6:
		o = []*pb.Observation{vt.Clear(), vt.Delete(flow), vt.Delete(flow)}[h.rng.IntN(3)]
	default:
		o = vt.Set(flow)
	}
	h.pending[s.ID] = append(h.pending[s.ID], s.Report(o))
	if h.rng.IntN(40) == 0 {
		h.pending[s.ID] = append(h.pending[s.ID], s.Boot())
	}
}

func (h *history) step() {
	a, b := h.pair()
	p := h.View.Plan()
	switch h.rng.IntN(16) {
	case 15:
		if e := contest(h.Net, a, a); h.View.Screen(e) == nil {
			h.Commit(e)
		}
	case 14:
		// Minutes pass in which at most one switch is heard.
		for range 5 {
			if h.Pass(time.Duration(30+h.rng.IntN(38)) * time.Second); !p.Switch(a.ID).Revoked {
				h.Commit(append(h.pending[a.ID], a.Report(vt.Heartbeat()))...)
				h.pending[a.ID] = nil
			}
		}
	case 0:
		drain := &pb.PlanDrain{Target: &pb.PlanPort{Switch: uint32(a.ID)}, Until: h.View.Time() + h.rng.Int64N(9000)}
		if h.rng.IntN(2) == 0 {
			l := p.Link(h.rng.Uint32N(uint32(p.NumLinks())))
			drain.Target = &pb.PlanPort{Switch: uint32(l.B), Port: l.BPort}
		}
		h.Commit(h.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{drain}}))
	case 1, 2:
		// Wire two ports together, often two that already have a link up.
		l := &pb.PlanLink{A: uint32(a.ID), APort: h.port(), B: uint32(b.ID), BPort: h.port(), Floor: 7 + h.rng.Uint32N(7)}
		if said := h.View.Port(a.ID, l.APort); said.SaysUp() && h.rng.IntN(3) > 0 {
			l.B, l.BPort = uint32(said.Peer.Switch), said.Peer.Name
		}
		edit := &pb.PlanEdit{Wire: []*pb.PlanLink{l}}
		for _, end := range []*pb.PlanPort{{Switch: l.A, Port: l.APort}, {Switch: l.B, Port: l.BPort}} {
			if _, taken := p.LinkAt(ident.Switch(end.Switch), end.Port); taken {
				edit.Unwire = append(edit.Unwire, end)
			}
		}
		h.Commit(h.Change(edit))
	case 3:
		if !p.Switch(a.ID).Revoked && h.rng.IntN(2) == 0 {
			h.Revoke(a)
			break
		}
		h.Rekey(a)
		a.At = h.View.Position(a.ID)
		h.pending[a.ID] = []*evidence.Entry{a.Boot()}
	default:
		for range 8 {
			h.sign()
		}
		var block []*evidence.Entry
		for _, sw := range h.rng.Perm(len(h.S)) {
			if !p.Switch(ident.Switch(sw)).Revoked {
				n := h.rng.IntN(len(h.pending[sw]) + 1)
				block, h.pending[sw] = append(block, h.pending[sw][:n]...), h.pending[sw][n:]
			}
		}
		h.Commit(block...)
	}
}

// derived lists all that a view holds besides its tree.
func derived(v *view.View) string {
	var text strings.Builder
	for id := range uint32(v.Costs().Len()) {
		fmt.Fprintln(&text, v.Plan().Link(id), v.Costs().Weight(id))
	}
	for _, m := range v.Plan().Roster().Members {
		fmt.Fprintln(&text, v.Standing(m.ID))
	}
	for sw := range ident.Switch(v.Plan().NumSwitches()) {
		fmt.Fprintln(&text, v.Position(sw), v.Absent(sw), v.IsContested(sw))
	}
	fmt.Fprintln(&text, v.Version(), v.Time(), v.NumSilent(), v.Root(), v.Plan().Hash(), slices.Collect(v.Quarantined()))
	return text.String()
}

func TestIncrementalViewEqualsRebuildProofsAndReplay(t *testing.T) {
	seen := map[fact.Status]int{}
	for seed := range uint64(25) {
		h := history{vt.New(t, vt.Ring(4, 2)).Boot(), rand.New(rand.NewPCG(seed, 1)), make([][]*evidence.Entry, 4)}
		for range 60 {
			old, before := h.View, derived(h.View)
			h.step()
			v := h.View
			if got, want := derived(v), derived(checkpoint(t, v)); got != want || derived(old) != before {
				t.Fatalf("seed %d: the view has\n%s\nand a rebuild\n%s", seed, got, want)
			}
			for id := range uint32(v.Plan().NumLinks()) {
				l, planned := v.Link(id), v.Plan().Link(id)
				if proved := fact.Read(v.Tree(), fact.LinkAt(planned.B, planned.BPort, v.Time())); proved.Floor != 0 || proved.Status() == fact.Down {
					wantLink(t, v, planned.B, planned.BPort, l.Status(), l.Cost())
				}
				seen[l.Status()]++
			}
			for l := range v.Quarantined() {
				wantLink(t, v, l.A.Switch, l.A.Name, l.Status(), l.Cost())
				seen[l.Status()]++
			}
			if got := slices.Collect(v.Flows(1)); int64(len(got)) != v.Stream(1).Flows {
				t.Fatalf("seed %d: %d flows, counted as %d", seed, len(got), v.Stream(1).Flows)
			}
		}
		// A view from the disk derives its links only after the replay.
		replayed, restarted := view.Genesis(h.Plan), checkpoint(t, view.Genesis(h.Plan))
		for run := range slices.Chunk(h.Blocks, 1+int(seed)*3) {
			for _, v := range []**view.View{&replayed, &restarted} {
				var err error
				if *v, err = view.Replay(*v, run); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		}
		rebuilt := merkle.Tree{}.Edit()
		for key, value := range h.View.Tree().Scan(merkle.Range{}) {
			rebuilt.Put(key, value)
		}
		if derived(replayed) != derived(h.View) || derived(restarted) != derived(h.View) || rebuilt.Commit().Root() != h.View.Root() {
			t.Fatalf("seed %d: a replay or a rebuild gives another view", seed)
		}
	}
	if len(seen) != int(fact.Usable)+1 {
		t.Errorf("the histories reached only %v", seen)
	}
}

func TestALargeBlockEqualsItsReportsOneByOne(t *testing.T) {
	const switches = 300
	h := history{vt.New(t, vt.Ring(switches, 2)).Boot(), rand.New(rand.NewPCG(1, 1)), make([][]*evidence.Entry, switches)}
	for range 10000 {
		h.sign()
	}
	together, inTurn, before := h.View.Edit(), h.View.Edit(), derived(h.View)
	for left := true; left; {
		left = false
		for _, sw := range h.rng.Perm(switches) {
			if len(h.pending[sw]) == 0 {
				continue
			}
			if e := h.pending[sw][0]; together.Apply(e, 1) != nil || inTurn.Apply(e, 1) != nil {
				t.Fatalf("report %v of switch %d was refused", e.Report.Position, sw)
			}
			inTurn.Finish(1, 1)
			h.pending[sw], left = h.pending[sw][1:], true
		}
	}
	v := together.Finish(1, 1)
	if got := derived(v); got != derived(inTurn.Finish(1, 1)) || got != derived(checkpoint(t, v)) || derived(h.View) != before {
		t.Error("the views differ")
	}
}

func TestRefusedEntriesChangeNothing(t *testing.T) {
	n := ring(t)
	n.Rekey(n.S[4])
	skipping, booting, stranger, ghost := *n.S[0], *n.S[0], *n.S[0], *n.S[1]
	skipping.Report()
	booting.Boot()
	stranger.ID, ghost.Generation = 99, 2
	ghostUp, _ := vt.Handshake(n.S[2], "w0", &ghost, "e0", 50)
	ed := n.View.Edit()
	for name, c := range map[string]struct {
		e    *evidence.Entry
		want error // nil for any
	}{
		"gap":                  {skipping.Report(vt.Clear()), view.ErrGap},
		"boot not committed":   {booting.Report(), view.ErrGap},
		"boot skipped":         {booting.Boot(), view.ErrGap},
		"unknown switch":       {stranger.Boot(), view.ErrNotEnrolled},
		"unknown peer key":     {n.S[2].Report(n.S[2].Down("e0"), ghostUp), view.ErrNotEnrolled},
		"new key, old boot":    {n.S[4].Report(), nil},
		"spent change":         {n.Entry(n.Blocks[len(n.Blocks)-1].Entries[0]), view.ErrReplayed},
		"junk change":          {n.Entry([]byte{byte(evidence.KindChange), 1}), nil},
		"junk proof":           {n.Entry([]byte{byte(evidence.KindProof), 1}), nil},
		"rejoin of a stranger": {n.Entry(evidence.SignRejoin(n.Plan.Cluster(), n.Controllers[0], &pb.Rejoin{Member: 9, Incarnation: 1})), view.ErrNotEnrolled},
	} {
		if err := ed.Apply(c.e, 1); err == nil || c.want != nil && !errors.Is(err, c.want) {
			t.Errorf("%s: Apply gives %v", name, err)
		}
		if err := n.View.Screen(c.e); (err == nil) != errors.Is(c.want, view.ErrGap) {
			t.Errorf("%s: Screen gives %v", name, err)
		}
	}
	if derived(ed.Finish(n.View.Version(), n.View.Time())) != derived(n.View) {
		t.Error("the view changed")
	}
}

func TestVerifyBlamesOnlyTheForgedEntries(t *testing.T) {
	n := ring(t)
	thief := *n.S[1]
	thief.Key = n.S[0].Key
	good, _ := vt.Handshake(n.S[2], "e0", n.S[3], "w0", 11)
	bad, _ := vt.Handshake(n.S[2], "w0", &thief, "e0", 11)
	unsigned, err := n.View.Plan().NewChange(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}}, "")
	if err != nil {
		t.Fatal(err)
	}
	otherCluster := evidence.SignReport(ident.Cluster{1}, n.S[0].Key, &pb.Report{Generation: 1, Boot: 1, Seq: 9})
	var forged []bool
	for _, err := range n.View.Verify([]*evidence.Entry{
		n.S[2].Report(good), thief.Report(), n.S[0].Report(), n.S[2].Report(good, bad), n.Entry(unsigned.Entry()), n.Entry(otherCluster), n.S[2].Report(good),
	}) {
		forged = append(forged, err != nil)
	}
	if want := []bool{false, true, false, true, true, true, false}; !slices.Equal(forged, want) {
		t.Errorf("refused %v; want %v", forged, want)
	}
}

func TestOneSwitchCannotFillTheView(t *testing.T) {
	n := vt.New(t, vt.Ring(3, 1)).Boot()
	s, ed := n.S[0], n.View.Edit()
	apply := func(observations ...*pb.Observation) (superseded int) {
		if err := ed.Apply(s.Report(observations...), 1); err != nil {
			t.Fatal(err)
		}
		return len(ed.Superseded())
	}
	for i := range fact.MaxPorts / 512 {
		var downs []*pb.Observation
		for k := range 512 {
			downs = append(downs, s.Down(fmt.Sprint(i, "/", k)))
		}
		apply(downs...)
	}
	if apply(s.Down("one more")) != 1 || apply(s.Down("e0"), s.Down("0/0")) != 0 {
		t.Error("the limit on ports is wrong")
	}

	large := func(i uint32) *pb.Observation {
		f := vt.Flow(i, "e0")
		f.Actions = slices.Repeat([]*pb.Action{{Kind: &pb.Action_Other{Other: strings.Repeat("a", evidence.MaxText)}}}, evidence.MaxActions)
		return vt.Set(f)
	}
	for i := uint32(0); apply(large(i), large(i+1), large(i+2), large(i+3), large(i+4), large(i+5)) == 0; i += 6 {
		if ed.Stream(0).FlowBytes > fact.MaxFlowBytes+5000 {
			t.Fatal("there is no limit on flows")
		}
	}
	if apply(large(0), vt.Set(vt.Flow(1, "w0")), vt.Clear()) != 0 || ed.Stream(0).Flows != 0 || ed.Stream(0).FlowBytes != 0 {
		t.Errorf("a full switch cannot shrink: %+v", ed.Stream(0))
	}
}

func TestRejoin(t *testing.T) {
	n := ring(t)
	first := n.View.Standing(3).Incarnation
	rejoin := func(signer int, replaces, incarnation uint64) *evidence.Entry {
		return n.Entry(evidence.SignRejoin(n.Plan.Cluster(), n.Controllers[signer-1], &pb.Rejoin{Member: 3, Replaces: replaces, Incarnation: incarnation}))
	}
	wantRefused(t, n, rejoin(2, first, 77), view.ErrForged)
	n.Commit(rejoin(3, first, 77))
	wantRefused(t, n, rejoin(3, first, 77), view.ErrReplayed)
	if first != n.Plan.Roster().Member(3).FirstIncarnation || checkpoint(t, n.View).Standing(3).Incarnation != 77 {
		t.Errorf("the incarnation went from %d to %d", first, n.View.Standing(3).Incarnation)
	}
}

func TestConvictionAndPardon(t *testing.T) {
	n := ring(t)
	equivocate := func(root byte) *evidence.Entry {
		return accuse.DoubleProposal(n.Propose(2, ident.Hash{root}), n.Propose(2, ident.Hash{root + 1}))
	}
	proof, withheld := equivocate(1), equivocate(3)
	n.Commit(proof)
	wantRefused(t, n, withheld, view.ErrReplayed)
	standing := fact.Read(n.View.Tree(), func(r *fact.Reader) fact.Standing { return r.Standing(r.Head(), 2) })
	if !standing.Convicted || standing != checkpoint(t, n.View).Standing(2) || n.View.Standing(1).Convicted {
		t.Fatalf("after the proof: %+v", standing)
	}
	convicted := n.View.Time()
	n.Pardon(2)
	wantRefused(t, n, proof, view.ErrNotEnrolled)
	wantRefused(t, n, withheld, view.ErrNotEnrolled)
	if n.View.Standing(n.View.Plan().Roster().Named("c2").ID).Convicted {
		t.Error("the pardon did not lift the conviction")
	}
	if all := slices.Collect(n.View.Convictions()); len(all) != 1 || all[0].Member != 2 || all[0].Time != convicted || !slices.Equal(all[0].Entry, proof.Raw) {
		t.Errorf("convictions %+v", all)
	}
}

func TestRecover(t *testing.T) {
	n := ring(t)
	roster := n.Plan.NextRoster()
	fresh := roster.Members[0]
	fresh.Id, fresh.FirstIncarnation, fresh.Key = 8, 88, keys.FromSeed[keys.Controller]([32]byte{8}).Public().Bytes()
	roster.Members = append(roster.Members[1:], fresh)
	raw, _ := roster.MarshalVT()
	v, err := n.View.Recover(raw)
	if err != nil {
		t.Fatal(err)
	}
	if v.Version() != n.View.Version()+1 || v.Standing(8).Incarnation != 88 || v.Standing(1) != (view.Standing{}) || derived(v) != derived(checkpoint(t, v)) {
		t.Errorf("after a recovery:\n%s", derived(v))
	}
	wantLink(t, v, 0, "e0", fact.Usable, vt.Floor)
}

func TestWrongBlocksAndTreesAreRefused(t *testing.T) {
	n := ring(t)
	genesis := view.Genesis(n.Plan)
	short := &pb.Block{Header: n.Blocks[1].Header, Entries: n.Blocks[1].Entries[1:]}
	junk := &pb.Block{Header: n.Blocks[1].Header, Entries: [][]byte{{0}}}
	for i, run := range [][]*pb.Block{{n.Blocks[1]}, {n.Blocks[0], short}, {n.Blocks[0], junk}, {n.Blocks[0], n.Blocks[0]}, {{}}} {
		if _, err := view.Replay(genesis, run); err == nil {
			t.Errorf("run %d replays", i)
		}
	}
	future := n.View.Tree().Edit()
	future.Put(fact.RulesKey(), []byte{byte(evidence.CurrentRules + 1)})
	for _, tree := range []merkle.Tree{{}, future.Commit()} {
		if _, err := view.FromTree(tree, 1, 1, n.View); err == nil {
			t.Error("a tree under unknown rules loads")
		}
	}
}

func TestFromTreeReusesOnlyTheSamePlan(t *testing.T) {
	n := ring(t)
	near := n.View
	for _, same := range []bool{true, false} {
		v, err := view.FromTree(n.View.Tree(), n.View.Version(), n.View.Time(), near)
		if err != nil || (v.Plan() == near.Plan()) != same || derived(v) != derived(n.View) {
			t.Errorf("same plan %v: %v", same, err)
		}
		n.Revoke(n.S[int(n.View.Version())%len(n.S)])
	}
}

func FuzzApply(f *testing.F) {
	n := ring(f)
	up, _ := vt.Handshake(n.S[0], "e0", n.S[2], "x", 11)
	f.Add(n.S[0].Report(up, n.S[0].Down("e1"), vt.Set(vt.Flow(1, "e0")), vt.Clear()).Raw)
	f.Add(n.S[1].Boot().Raw)
	n.Grant(&pb.PlanGrant{Name: "b"}).Write(put("x", "10.1.0.0/16", "s0", "s1"), atPort(put("y", "2001:db8::/32", "s0", "s1"), "p", 7))
	a := n.Grant(&pb.PlanGrant{Name: "a"})
	f.Add(a.Sign(constrained(put("x", "10.2.0.0/16", "s0", "s1"), &pb.ServiceConstraints{AvoidLinks: []string{"s0:e0"}}), ifRevision(remove("x"), 1)).Raw)
	f.Add(n.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 1, Port: "e0"}}}).Raw)
	f.Add(accuse.DoubleProposal(n.Propose(2, ident.Hash{1}), n.Propose(2, ident.Hash{2})).Raw)
	f.Fuzz(func(t *testing.T, raw []byte) {
		e, err := evidence.Parse(raw)
		if err != nil {
			return
		}
		n.View.Verify([]*evidence.Entry{e})
		ed := n.View.Edit() // With no check of signatures, this stands for anyone who holds a key.
		err = ed.Apply(e, n.View.Time())
		v := ed.Finish(n.View.Version(), n.View.Time())
		if (err != nil) != (v.Root() == n.View.Root()) || err == nil && n.View.Screen(e) != nil || derived(v) != derived(checkpoint(t, v)) {
			t.Errorf("after Apply gave %v:\n%s", err, derived(v))
		}
	})
}
