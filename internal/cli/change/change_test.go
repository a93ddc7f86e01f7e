package change_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func name(i int) string { return fmt.Sprint("s", i) }

// line is switches in a row, with the ports "l" and "r".
func line(size int) *netfile.Network {
	n := new(netfile.Network)
	for i := range size {
		n.Switches = append(n.Switches, netfile.Switch{Name: name(i), Region: "west", Role: netfile.Edge})
		if i > 0 {
			n.Links = append(n.Links, netfile.Link{A: name(i - 1), APort: "r", B: name(i), BPort: "l", Cost: 1})
		}
	}
	return n
}

func setRate(c *bootstrap.Cluster, base *plan.Plan, rate int) *change.Proposal {
	d := change.NewDraft(base)
	d.SetPromise(0, rate, 0)
	p := must.Get(d.Finish(""))
	for _, key := range c.Operators {
		p.Change.Sign(key)
	}
	return p
}

// cluster is controllers whose handling of each submitted change a test chooses.
type cluster struct {
	plan      *plan.Plan
	submitted int
	submit    func(body []byte)
	// unfollowed counts the polls until the client has followed the newest roster.
	unfollowed int
	// past has the plan of each version from 1 up to the present one. Those up to forgotten cannot be read.
	past      []*plan.Plan
	forgotten uint64
	// staleUntil is when a quorum next vouches for the present version.
	staleUntil time.Time
}

func (c *cluster) commit(body []byte) {
	if c.plan.VerifyChange(body) == nil {
		// Versions that change no plan lie between.
		c.past = append(c.past, c.plan, c.plan, c.plan)
		c.plan = must.Get(c.plan.Apply(body))
	}
}

func (c *cluster) Plan(context.Context, ...client.ReadOption) (*plan.Plan, client.AsOf, error) {
	return c.plan, client.AsOf{Time: time.UnixMicro(c.plan.Founded()).Add(time.Hour)}, nil
}

func (c *cluster) PlanHead(context.Context, ...client.ReadOption) (*plan.Head, client.AsOf, error) {
	c.unfollowed--
	return c.plan.Head(), client.AsOf{Version: uint64(len(c.past) + 1), Stale: time.Now().Before(c.staleUntil)}, nil
}

func (c *cluster) HeadAt(_ context.Context, version uint64) (*plan.Head, error) {
	if version <= c.forgotten {
		return nil, errors.New("the version has gone")
	}
	return c.past[version-1].Head(), nil
}

func (c *cluster) IsSaved(context.Context, uint64) bool { return !time.Now().Before(c.staleUntil) }

func (c *cluster) SubmitChange(_ context.Context, body []byte) error {
	c.submitted++
	c.submit(body)
	return nil
}

func (c *cluster) Membership() client.Membership {
	if c.unfollowed > 0 {
		return client.Membership{Epoch: 1}
	}
	return client.Membership{Epoch: c.plan.Roster().Epoch}
}

func TestApplyBelievesOnlyTheCertifiedPlan(t *testing.T) {
	f := must.Get(bootstrap.New(line(3), bootstrap.Options{Seed: 1}))
	mine, rival := setRate(f, f.Plan, 1000), setRate(f, f.Plan, 2000)
	for title, test := range map[string]struct {
		submit func(c *cluster, body []byte)
		want   error
	}{
		"lost twice": {func(c *cluster, body []byte) {
			if c.submitted == 3 {
				c.commit(body)
			}
		}, nil},
		"taken and never committed": {func(*cluster, []byte) {}, change.ErrUnknown},
		"overtaken":                 {func(c *cluster, _ []byte) { c.commit(rival.Change.Bytes()) }, plan.ErrSpent},
		"overtaken twice": {func(c *cluster, _ []byte) {
			c.commit(rival.Change.Bytes())
			c.commit(setRate(f, c.plan, 3000).Change.Bytes())
		}, plan.ErrSpent},
		"committed and followed twice": {func(c *cluster, body []byte) {
			c.commit(body)
			c.commit(setRate(f, c.plan, 2000).Change.Bytes())
			c.commit(setRate(f, c.plan, 3000).Change.Bytes())
		}, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &cluster{plan: f.Plan}
			c.submit = func(body []byte) { test.submit(c, body) }
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if _, err := change.Apply(ctx, c, mine); !errors.Is(err, test.want) || (err == nil) != slices.ContainsFunc(append(c.past, c.plan), func(p *plan.Plan) bool { return p.Hash() == mine.Next.Hash() }) {
				t.Errorf("%s: got %v, want %v", title, err, test.want)
			}
		})
	}
}

func TestApplyWaitsUntilTheTrustFileListsTheNewRoster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := must.Get(bootstrap.New(line(3), bootstrap.Options{Seed: 1}))
		c := &cluster{plan: f.Plan, unfollowed: 5}
		c.submit = c.commit
		d := change.NewDraft(f.Plan)
		d.RemoveController("c2")
		p := must.Get(d.Finish(""))
		for _, key := range f.Operators {
			must.Pass(t, p.Sign(key))
		}
		must.Get(change.Apply(t.Context(), c, p))
		if c.Membership().Epoch != 2 || c.plan.Roster().Named("c2") != nil {
			t.Error("Apply returned early")
		}
	})
}

func TestOnCallChangeIsDraftedAgainAndClearsExpiredDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := must.Get(bootstrap.New(line(3), bootstrap.Options{Seed: 1}))
		short := must.Get(change.Drain(f.Plan, time.UnixMicro(f.Plan.Founded()), netfile.Port{Switch: "s0"}, time.Minute, ""))
		short.Change.SignOnCall(f.OnCall)
		c := &cluster{plan: f.Plan}
		c.submit = func(body []byte) {
			c.commit(short.Change.Bytes())
			c.commit(body)
		}
		_, _, err := change.CommitOnCall(t.Context(), c, f.OnCall, func(base *plan.Plan, now time.Time) (*change.Proposal, error) {
			return change.Drain(base, now, netfile.Port{Switch: "s2"}, time.Hour, "")
		})
		if drains := c.plan.Drains(); err != nil || c.submitted != 2 || len(drains) != 1 || drains[0].Switch != 2 {
			t.Errorf("%v after %d tries, with the drains %v", err, c.submitted, drains)
		}
	})
}

func randomNetwork(r *rand.Rand) *netfile.Network {
	n, used := new(netfile.Network), map[netfile.Port]bool{}
	for _, i := range r.Perm(8)[:5] {
		n.Switches = append(n.Switches, netfile.Switch{Name: name(i), Region: fmt.Sprint("r", r.IntN(2)), Role: netfile.Roles[r.IntN(2)]})
	}
	for i := range 12 {
		pick := r.Perm(5)
		a, b := n.Switches[pick[0]], n.Switches[pick[1]]
		l := netfile.Link{A: a.Name, APort: fmt.Sprint(r.IntN(2)), B: b.Name, BPort: fmt.Sprint(r.IntN(2)), Cost: 1 + r.Uint32N(2)}
		if ends := l.Ends(); !used[ends[0]] && !used[ends[1]] {
			used[ends[0]], used[ends[1]], n.Links = true, true, append(n.Links, l)
		}
		if i == 0 && r.IntN(2) == 0 {
			n.Policies = []netfile.Policy{{FromRegion: a.Region, ToRegion: b.Region, Via: b.Role}}
			n.Services = []netfile.Service{{Name: "v" + a.Region, Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: a.Name, To: b.Name}}
		}
	}
	return n
}

// rows lists a network in a form that does not depend on the order of rows or of a link's ends.
func rows(n *netfile.Network) []string {
	list := []string{fmt.Sprint(n.Policies, n.Services)}
	for _, s := range n.Switches {
		list = append(list, fmt.Sprint(s))
	}
	for _, l := range n.Links {
		list = append(list, fmt.Sprint(l.Ends()[0], l.Ends()[1], l.Cost), fmt.Sprint(l.Ends()[1], l.Ends()[0], l.Cost))
	}
	slices.Sort(list)
	return list
}

func TestDraftReachesAnyNetwork(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		base, target := must.Get(bootstrap.New(randomNetwork(r), bootstrap.Options{Seed: 1, N: 4})).Plan, randomNetwork(r)
		want, added := rows(target), map[string]keys.Public[keys.Switch]{}
		for i, s := range target.Switches {
			if _, known := base.Named(s.Name); !known {
				added[s.Name] = keys.FromSeed[keys.Switch]([32]byte{byte(i)}).Public()
			}
		}
		d := change.NewDraft(base)
		d.SetNetwork(target)
		d.Add(bootstrap.Keys{Switches: added})
		p := must.Get(change.ParseProposal(must.Get(d.Finish("")).Bytes()))
		if got := rows(p.Next.Network()); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
		again := change.NewDraft(p.Next)
		again.SetNetwork(target)
		again.Add(bootstrap.Keys{Switches: added})
		if _, err := again.Finish(""); !errors.Is(err, change.ErrEmpty) {
			t.Fatalf("seed %d: a second draft gave %v", seed, err)
		}
	}
}

func TestEffectOnALargeNetworkNamesEverySwitchCutOff(t *testing.T) {
	d := change.NewDraft(must.Get(bootstrap.New(line(300), bootstrap.Options{Seed: 1})).Plan)
	d.Unwire(netfile.Port{Switch: "s1", Name: "r"})
	e := must.Get(change.EffectOf(must.Get(d.Finish("")), time.Time{}))
	if e.Complete || !slices.Equal(e.CutOff, []string{"s0", "s1"}) || e.Pairs.Lost == 0 || e.Pairs.Moved+e.Pairs.Gained > 0 {
		t.Errorf("%+v, cut off: %v", e.Pairs, e.CutOff)
	}
	if !slices.ContainsFunc(e.Changes, func(c change.RouteChange) bool { return c.Src == "s1" && c.Dst == "s2" && c.After == nil }) {
		t.Error("the route over the removed link is not among the changes")
	}
}

func TestProposalWithAnAlteredPlanIsRefused(t *testing.T) {
	f := must.Get(bootstrap.New(line(3), bootstrap.Options{Seed: 1}))
	var wire pb.PlanProposal
	if err := wire.UnmarshalVT(setRate(f, f.Plan, 1000).Bytes()); err != nil {
		t.Fatal(err)
	}
	for _, r := range wire.Records {
		r.Value = []byte(strings.ReplaceAll(string(r.Value), "west", "east"))
	}
	if _, err := change.ParseProposal(must.Get(wire.MarshalVT())); err == nil || !strings.Contains(err.Error(), "copy of the plan") {
		t.Errorf("got %v", err)
	}
}

func FuzzParseProposal(f *testing.F) {
	c := must.Get(bootstrap.New(line(3), bootstrap.Options{Seed: 1, N: 4}))
	valid := setRate(c, c.Plan, 1000)
	f.Add(valid.Bytes())
	full, up := *valid, []*client.Link{{A: "s0", APort: "r", B: "s1", BPort: "l", Up: true, PlanCost: true}}
	must.Pass(f, full.Withdraw(c.Operators[0]))
	full.Cabling = change.CablingOf(c.Plan, client.Network{Links: up, Switches: []*client.Switch{{Name: "s2", Absent: true}}}, nil, client.AsOf{},
		plan.Service{Owner: 1, Name: "a/x", Prefix: netip.MustParsePrefix("10.0.0.0/8"), To: 1, Constraints: plan.ConstraintsOf(&client.ServiceConstraints{DiverseFrom: "y", AvoidSwitches: []string{"s2"}})},
		plan.Service{Owner: 1, Name: "a/y", Prefix: netip.MustParsePrefix("11.0.0.0/8"), To: 1, Constraints: plan.ConstraintsOf(&client.ServiceConstraints{DiverseFrom: "x"})})
	f.Add(full.Bytes())
	f.Fuzz(func(t *testing.T, raw []byte) {
		p, err := change.ParseProposal(raw)
		if err != nil {
			return
		}
		_, _ = change.EffectOf(p, time.Time{})
		if lines := change.Describe(p); len(p.Change.Signatures) > 0 && !slices.Equal(lines, change.Describe(valid)) {
			t.Fatalf("the signed change is shown as %v", lines)
		}
	})
}

func TestApplySeesTheLossOfAPolicyThatNoSampledPairIsUnder(t *testing.T) {
	n := line(300)
	n.Switches[100].Region, n.Switches[101].Region = "small", "tiny"
	n.Switches[0].Role, n.Switches[200].Role = netfile.Firewall, netfile.Firewall
	n.Policies = []netfile.Policy{{FromRegion: "small", ToRegion: "tiny", Via: netfile.Firewall}}
	base := must.Get(bootstrap.New(n, bootstrap.Options{Seed: 1})).Plan
	d := change.NewDraft(base)
	d.SetSwitch(netfile.Switch{Name: "s200", Region: n.Switches[200].Region, Role: netfile.Core})
	var live client.Network
	for _, l := range n.Links[1:] {
		live.Links = append(live.Links, &client.Link{A: l.A, APort: l.APort, B: l.B, BPort: l.BPort, Up: true, PlanCost: true})
	}
	err := change.CheckPreview(t.Context(), must.Get(d.Finish("")), base, change.CablingOf(base, live, nil, client.AsOf{}), nil, time.Time{})
	if !change.IsObjection(err) || !strings.HasSuffix(err.Error(), "no firewall in reach for the policy from small to tiny") {
		t.Errorf("got %v", err)
	}
}
