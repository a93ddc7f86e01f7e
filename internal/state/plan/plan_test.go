package plan_test

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ring founds a cluster whose switch i has port "r" wired to port "l" of the next.
func ring(seed uint64) *bootstrap.Cluster {
	const size = 5
	n := new(netfile.Network)
	for i := range size {
		n.Switches = append(n.Switches, netfile.Switch{Name: fmt.Sprint("s", i), Region: "west", Role: netfile.Edge})
		n.Links = append(n.Links, netfile.Link{A: fmt.Sprint("s", i), APort: "r", B: fmt.Sprint("s", (i+1)%size), BPort: "l", Cost: 10})
	}
	n.Policies = []netfile.Policy{{FromRegion: "west", ToRegion: "west", Via: netfile.Firewall}}
	return must.Get(bootstrap.New(n, bootstrap.Options{Seed: seed}))
}

func publicKey(n int) []byte {
	return keys.FromSeed[keys.Switch](ident.Sum(fmt.Append(nil, n))).Public().Bytes()
}

func rekey(name string, key []byte) *pb.PlanEdit {
	return &pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: name, Region: "west", Role: "edge", Key: key}}}
}

func drain(p *plan.Plan, sw ident.Switch, port string) *pb.PlanEdit {
	return &pb.PlanEdit{Drains: []*pb.PlanDrain{plan.Drain{Switch: sw, Port: port, Until: p.Founded() + 100}.Wire()}}
}

func onCall(c *bootstrap.Cluster, p *plan.Plan, edit *pb.PlanEdit) []byte {
	change := must.Get(p.NewOnCallChange(edit, ""))
	change.SignOnCall(c.OnCall)
	return change.Bytes()
}

func after(c *bootstrap.Cluster, p *plan.Plan, edit *pb.PlanEdit) *plan.Plan {
	return must.Get(p.Apply(must.Get(c.Sign(p, edit)).Bytes()))
}

func roster(p *plan.Plan, edit func(*pb.Roster)) *pb.PlanEdit {
	r := p.NextRoster()
	edit(r)
	return &pb.PlanEdit{Roster: must.Get(r.MarshalVT())}
}

func member(id int) *pb.Member {
	key := must.Get(keys.NewPublic[keys.Controller](publicKey(id)))
	return bootstrap.Member{Controller: bootstrap.At(fmt.Sprint("c", id), "dc4", "127.0.0.1", 9000+10*id), Key: key, Incarnation: 1}.Wire(ident.Member(id))
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want an error with %q", err, text)
	}
}

type records map[string][]byte

func collect(p *plan.Plan) records {
	r := records{}
	for key, value := range p.Records() {
		r[string(key)] = value
	}
	return r
}

func (r records) all() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(r)) {
			if !yield([]byte(key), r[key]) {
				return
			}
		}
	}
}

func TestEditsThatAreRefused(t *testing.T) {
	c := ring(1)
	p := c.Plan
	wire := func(l *pb.PlanLink) *pb.PlanEdit { return &pb.PlanEdit{Wire: []*pb.PlanLink{l}} }
	hub := new(pb.PlanEdit)
	for i := range 1000 {
		port := fmt.Sprintf("%064d", i)
		hub.Wire = append(hub.Wire, &pb.PlanLink{A: 0, APort: port, B: 1, BPort: port, Floor: 1})
	}
	for want, edit := range map[string]*pb.PlanEdit{
		"two links":              wire(&pb.PlanLink{A: 0, APort: "x", B: 2, BPort: "l", Floor: 1}),
		"to itself":              wire(&pb.PlanLink{A: 1, APort: "x", B: 1, BPort: "y", Floor: 1}),
		"no switch number 9":     wire(&pb.PlanLink{A: 9, APort: "x", B: 1, BPort: "y", Floor: 1}),
		"a floor is from":        wire(&pb.PlanLink{A: 0, APort: "x", B: 1, BPort: "y"}),
		"invisible":              wire(&pb.PlanLink{A: 0, APort: "\x1b[2J", B: 1, BPort: "y", Floor: 1}),
		"too many ports":         hub,
		"no link at port":        {Unwire: []*pb.PlanPort{{Switch: 0, Port: "x"}}},
		"needs a public key":     rekey("new", nil),
		"small order":            rekey("new", make([]byte, 32)),
		"s1 has or had that key": rekey("s0", c.Switches[1].Public().Bytes()),
		"may hold only":          rekey("../x", publicKey(1)),
		"which has no switch":    {Policies: []*pb.PlanPolicy{{FromRegion: "west", ToRegion: "wets", ViaRole: "firewall"}}},
		"there is no policy":     {Policies: []*pb.PlanPolicy{{FromRegion: "a", ToRegion: "b"}}},
		"there is no service":    {Services: []*pb.PlanService{{Name: "x"}}},
		"both take":              {Services: []*pb.PlanService{{Name: "x", Prefix: []byte{10, 0, 0, 0, 8}}, {Name: "y", Prefix: []byte{10, 0, 0, 0, 8}, To: 1}}},
		"must list a reader":     {Access: []*pb.PlanAccess{{Key: c.Reader.Public().Bytes()}}},
		"a new key":              {Pardons: []uint32{1}},
		"needs an expiry":        {Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{}}}},
		"promised latency":       {Promise: &pb.PlanPromise{Rate: 1}},
		"does not follow":        roster(p, func(r *pb.Roster) { r.Epoch++ }),
		"only one controller":    roster(p, func(r *pb.Roster) { r.Members = r.Members[2:] }),
		"or move only one":       roster(p, func(r *pb.Roster) { r.Members[0].ApiAddress, r.Members[1].ApiAddress = "a:1", "b:1" }),
		"has been used":          roster(p, func(r *pb.Roster) { r.Members[0].Key = publicKey(1) }),
		"takes the number 8":     roster(p, func(r *pb.Roster) { r.Members = append(r.Members, member(9)) }),
		"already listens":        roster(p, func(r *pb.Roster) { r.Members[0].ApiAddress = r.Members[1].PeerAddress }),
		"nobody can dial":        roster(p, func(r *pb.Roster) { r.Members[0].ApiAddress = "0.0.0.0:80" }),
		"c7 has or had that key": roster(p, func(r *pb.Roster) { r.Members[6].Id = 8 }),
		"4 of 3 operators":       roster(p, func(r *pb.Roster) { r.Threshold = 4 }),
	} {
		before := collect(p)
		_, err := p.NewChange(edit, "")
		wantError(t, err, want)
		if !maps.EqualFunc(before, collect(p), bytes.Equal) {
			t.Fatalf("%s: the refused edit altered the plan", want)
		}
	}
}

func TestWhoMaySign(t *testing.T) {
	c, other := ring(1), ring(2)
	p, edit := c.Plan, &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}}
	change := must.Get(p.NewChange(edit, ""))
	change.Sign(c.Operators[0])
	change.Signatures = append(change.Signatures, change.Signatures[0])
	wantError(t, p.VerifyChange(change.Bytes()), "1 of the 2")
	change.Signatures = change.Signatures[:1]
	change.Sign(c.Operators[2])
	if err := p.VerifyChange(change.Bytes()); err != nil {
		t.Fatal(err)
	}
	wantError(t, other.Plan.VerifyChange(change.Bytes()), "another cluster")
	change.Sign(other.Operators[0])
	wantError(t, p.VerifyChange(change.Bytes()), "not an operator's")

	_, err := p.NewOnCallChange(edit, "")
	wantError(t, err, "only drain")
	wantError(t, p.VerifyChange(onCall(other, p, drain(p, 0, ""))), "does not list as on call")
	byReader := must.Get(p.NewOnCallChange(drain(p, 0, ""), ""))
	byReader.SignOnCall(must.Get(keys.ParsePrivate[keys.OnCall](strings.Replace(c.Reader.Secret(), "reader", "oncall", 1))))
	wantError(t, p.VerifyChange(byReader.Bytes()), "does not list as on call")

	unsigned := must.Get(plan.ReadGenesis(c.Genesis))
	unsigned.Signatures = unsigned.Signatures[:1]
	_, err = plan.ParseGenesis(unsigned.Bytes())
	wantError(t, err, "1 of the 2")
}

func TestAlteredChangesAndFoundingPlansAreRejected(t *testing.T) {
	c := ring(1)
	parseGenesis := func(b []byte) error {
		_, err := plan.ParseGenesis(b)
		return err
	}
	for _, test := range []struct {
		valid  []byte
		verify func([]byte) error
	}{
		{must.Get(c.Sign(c.Plan, rekey("s0", publicKey(1)))).Bytes(), c.Plan.VerifyChange},
		{onCall(c, c.Plan, drain(c.Plan, 1, "l")), c.Plan.VerifyChange},
		{c.Genesis, parseGenesis},
	} {
		if err := test.verify(test.valid); err != nil {
			t.Fatal(err)
		}
		for i := range test.valid {
			altered := slices.Clone(test.valid)
			altered[i] ^= 1 << (i % 8)
			if test.verify(altered) == nil {
				t.Fatalf("accepted with byte %d of %d altered", i, len(altered))
			}
		}
	}
}

func TestChangesCannotBeReplayed(t *testing.T) {
	c := ring(1)
	drained := onCall(c, c.Plan, drain(c.Plan, 0, ""))
	promised := must.Get(c.Sign(c.Plan, &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5002}})).Bytes()
	p := must.Get(must.Get(c.Plan.Apply(drained)).Apply(promised))
	for _, body := range [][]byte{drained, promised} {
		if _, err := p.Apply(body); !errors.Is(err, plan.ErrSpent) || !errors.Is(p.ScreenChange(body), plan.ErrSpent) {
			t.Errorf("got %v", err)
		}
	}
	early := must.Get(c.Sign(p, &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5002}})).Bytes()
	if err := c.Plan.ScreenChange(early); err == nil || errors.Is(err, plan.ErrSpent) {
		t.Errorf("a change from the future gave %v", err)
	}
	must.Get(p.Apply(early))
}

func TestStolenOnCallKeyCannotBlockItsOwnRemoval(t *testing.T) {
	c := ring(1)
	p := c.Plan
	removal := must.Get(c.Sign(p, &pb.PlanEdit{Access: []*pb.PlanAccess{{Key: c.OnCall.Public().Bytes()}}})).Bytes()
	for sw := range ident.Switch(3) {
		p = must.Get(p.Apply(onCall(c, p, drain(p, sw, ""))))
	}
	if err := p.VerifyChange(removal); err != nil {
		t.Fatal(err)
	}
	p = must.Get(p.Apply(removal))
	wantError(t, p.VerifyChange(onCall(c, p, drain(p, 4, ""))), "does not list as on call")
}

func TestChangeSignedOverAFalseCopyIsRefused(t *testing.T) {
	c := ring(1)
	// In the copy, the switches 0 and 1 have swapped names, so the signers think they unwire another link.
	r := collect(c.Plan)
	first, second := string(plan.EnrolmentKey(0)), string(plan.EnrolmentKey(1))
	r[first], r[second] = r[second], r[first]
	change := must.Get(c.Sign(must.Get(plan.FromRecords(r.all())), &pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 0, Port: "l"}}}))
	wantError(t, c.Plan.VerifyChange(change.Bytes()), "false copy")
}

func TestKeyGenerations(t *testing.T) {
	c := ring(1)
	revoke := rekey("s0", nil)
	revoke.Switches[0].Revoke = true
	revoked := after(c, c.Plan, revoke)
	rekeyed := after(c, revoked, rekey("s0", publicKey(1)))
	old, next := c.Switches[0].Public(), [32]byte(publicKey(1))
	for i, p := range []*plan.Plan{c.Plan, revoked, rekeyed} {
		_, oldWorks := p.WithKey(old.Array())
		_, nextWorks := p.WithKey(next)
		if oldWorks != (i == 0) || nextWorks != (i == 2) || p.Switch(0).Revoked != (i == 1) || p.SwitchKey(0, 1).Public() != old {
			t.Errorf("plan %d: old key %v, next key %v, %+v", i, oldWorks, nextWorks, p.Switch(0))
		}
		if p.SwitchKey(0, 0) != nil || p.SwitchKey(0, 3) != nil || p.SwitchKey(5, 1) != nil || p.Layout() != c.Plan.Layout() {
			t.Errorf("plan %d has a key that it should not, or another layout", i)
		}
	}
	_, err := rekeyed.NewChange(rekey("s0", old.Bytes()), "")
	wantError(t, err, "has or had that key")
}

func TestALinkHasOneDrainWhichGoesWithIt(t *testing.T) {
	c := ring(1)
	p := must.Get(c.Plan.Apply(onCall(c, c.Plan, drain(c.Plan, 1, "l"))))
	p = must.Get(p.Apply(onCall(c, p, drain(p, 0, "r"))))
	if len(p.Drains()) != 1 {
		t.Fatal(p.Drains())
	}
	for id := range uint32(p.NumLinks()) {
		if l := p.Link(id); p.Drains()[0].Covers(l) != (l.A == 0 && l.B == 1) {
			t.Errorf("the drain is wrong about %+v", l)
		}
	}
	end := []*pb.PlanPort{{Switch: 1, Port: "l"}}
	refloor := &pb.PlanEdit{Unwire: end, Wire: []*pb.PlanLink{{A: 0, APort: "r", B: 1, BPort: "l", Floor: 3}}}
	for want, edits := range [][]*pb.PlanEdit{{{Undrain: end}, {Unwire: end}}, {refloor}} {
		for _, edit := range edits {
			if got := after(c, p, edit).Drains(); len(got) != want {
				t.Errorf("after %v: %v", edit, got)
			}
		}
	}
}

func TestRecoveryMayReplaceManyControllers(t *testing.T) {
	c := ring(1)
	p := after(c, c.Plan, &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}})
	pending := must.Get(c.Sign(p, &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5004}})).Bytes()
	next := must.Get(p.Recover(roster(p, func(r *pb.Roster) { r.Members = append(r.Members[3:], member(8), member(9), member(10)) }).Roster))
	if next.Roster().Member(1) != nil || next.Roster().Member(10) == nil || next.Roster().Epoch != 2 {
		t.Errorf("the roster is %+v", next.Roster())
	}
	if next.ControllerKey(1).Public() != c.Controllers[0].Public() {
		t.Error("a former member lost its key")
	}
	if !errors.Is(next.ScreenChange(pending), plan.ErrSpent) {
		t.Error("a change from before the recovery still applies")
	}
}
