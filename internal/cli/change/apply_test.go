package change_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func draining(sw string, length time.Duration, reason string) change.Drafter {
	return func(base *plan.Plan, now time.Time) (*change.Proposal, error) {
		return change.Drain(base, now, netfile.Port{Switch: sw}, length, reason)
	}
}

func undraining(base *plan.Plan, now time.Time) (*change.Proposal, error) {
	return change.Undrain(base, now, netfile.Port{Switch: "s1"})
}

// colleague commits an on-call change at once.
func (c *cluster) colleague(f *bootstrap.Cluster, draft change.Drafter) {
	base, asOf, _ := c.Plan(context.Background())
	p := must.Get(draft(base, asOf.Time))
	p.Change.SignOnCall(f.OnCall)
	c.commit(p.Change.Bytes())
}

func (c *cluster) reasons() string {
	var reasons []string
	for _, d := range c.plan.Drains() {
		reasons = append(reasons, d.Reason)
	}
	return strings.Join(reasons, " ")
}

func TestAnOnCallChangeThatMayHaveCommittedIsNotDraftedAgain(t *testing.T) {
	f := must.Get(bootstrap.New(line(3), bootstrap.Options{Seed: 1}))
	for title, test := range map[string]struct {
		mine, theirs change.Drafter
		want         string
	}{
		"an undrain, and then a drain": {undraining, draining("s1", time.Hour, "second"), "second"},
		"a drain, and then an undrain": {draining("s1", 4*time.Hour, "mine"), undraining, ""},
	} {
		for forgotten, want := range map[uint64]error{0: nil, 6: nil, 100: change.ErrHidden} {
			synctest.Test(t, func(t *testing.T) {
				c := &cluster{plan: f.Plan, forgotten: forgotten}
				c.colleague(f, draining("s1", 2*time.Hour, "first"))
				c.submit = func(body []byte) {
					if c.commit(body); c.submitted == 1 {
						c.colleague(f, test.theirs)
					}
				}
				_, _, err := change.CommitOnCall(t.Context(), c, f.OnCall, test.mine)
				if !errors.Is(err, want) || c.submitted != 1 || c.reasons() != test.want {
					t.Errorf("%s, with %d versions gone: %v after %d sendings, with the drains %q", title, forgotten, err, c.submitted, c.reasons())
				}
			})
		}
	}
}

func TestAnOvertakenUndrainEndsOnlyTheDrainThatItSaw(t *testing.T) {
	f := must.Get(bootstrap.New(line(3), bootstrap.Options{Seed: 1}))
	for _, sw := range []string{"s1", "s2"} {
		synctest.Test(t, func(t *testing.T) {
			c := &cluster{plan: f.Plan}
			c.colleague(f, draining("s1", time.Hour, "first"))
			c.submit = func(body []byte) {
				if c.submitted == 1 {
					c.colleague(f, draining("s0", time.Hour, "other"))
					c.colleague(f, draining(sw, 2*time.Hour, "second"))
				}
				c.commit(body)
			}
			_, _, err := change.CommitOnCall(t.Context(), c, f.OnCall, undraining)
			if (err != nil) != (sw == "s1") || c.reasons() != "other second" {
				t.Errorf("after a drain of %s: %v, with the drains %q", sw, err, c.reasons())
			}
		})
	}
}

func TestGuardsAreAskedBeforeEachSending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := must.Get(bootstrap.New(line(3), bootstrap.Options{Seed: 1}))
		c := &cluster{plan: f.Plan, submit: func([]byte) {}}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := change.Apply(ctx, c, setRate(f, f.Plan, 1000), func(_ context.Context, p *change.Proposal) error {
			if c.submitted < 2 {
				return nil
			}
			return change.CheckVoters(p, func([]string) []string { return nil })
		})
		if !errors.Is(err, change.ErrUnknown) || !strings.Contains(err.Error(), "writes would stop") || c.submitted != 2 {
			t.Errorf("%v after %d sendings", err, c.submitted)
		}
	})
}

func TestAChangeOfControllersMustLeaveAQuorumVoting(t *testing.T) {
	f := must.Get(bootstrap.New(line(3), bootstrap.Options{Seed: 1}))
	voting := func(staying []string) []string {
		return slices.DeleteFunc(staying, func(name string) bool { return name == "c5" || name == "c6" })
	}
	move := func(name, host string) func(*change.Draft) {
		return func(d *change.Draft) { d.MoveController(bootstrap.At(name, "dc9", host, 9000)) }
	}
	for title, test := range map[string]struct {
		fill    func(*change.Draft)
		refused bool
	}{
		"move one that votes": {move("c7", "127.0.0.9"), true},
		"move a dead one":     {move("c5", "127.0.0.9"), false},
		"remove a dead one":   {func(d *change.Draft) { d.RemoveController("c5") }, false},
		"change no member":    {func(d *change.Draft) { d.SetThreshold(3) }, false},
	} {
		d := change.NewDraft(f.Plan)
		test.fill(d)
		if err := change.CheckVoters(must.Get(d.Finish("")), voting); change.IsObjection(err) != test.refused {
			t.Errorf("%s: %v", title, err)
		}
	}
}

func TestAChangeThatOnlyAStaleVersionShowsIsNotKnownToBeSaved(t *testing.T) {
	f := must.Get(bootstrap.New(line(3), bootstrap.Options{Seed: 1}))
	for outage, want := range map[time.Duration]error{5 * time.Second: nil, time.Minute: change.ErrUnknown} {
		for _, onCall := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				c := &cluster{plan: f.Plan}
				c.submit = func(body []byte) {
					c.commit(body)
					c.staleUntil = time.Now().Add(outage)
				}
				began := time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				var err error
				if onCall {
					_, _, err = change.CommitOnCall(ctx, c, f.OnCall, draining("s1", time.Hour, "works"))
				} else {
					_, err = change.Apply(ctx, c, setRate(f, f.Plan, 1000))
				}
				if !errors.Is(err, want) || c.submitted != 1 || time.Since(began) < 5*time.Second {
					t.Errorf("on call: %v; with an outage of %v it gave %v after %v", onCall, outage, err, time.Since(began))
				}
			})
		}
	}
}
