package provision

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// check finds whatever would be refused on the strength of the batch, the plan, the other owners' services and some of its own that stay.
func (b Batch) check(ctx context.Context, c *client.Client, key keys.Public[keys.Application], standing ...*client.ServiceSpec) error {
	whole, _, err := c.Plan(ctx)
	if err != nil {
		return err
	}
	r := rehearsal{plan: opaque.Open(whole), partners: map[string]string{}, claims: map[string]string{}, ends: map[ident.Switch]int{}, circuits: map[plan.Circuit]string{}}
	if r.grant = r.plan.GrantWithKey(key.Array()); r.grant == nil {
		return fmt.Errorf("%w: the plan has no grant in force for %s", client.ErrNotGranted, key)
	}
	saved, err := change.Reader{Client: c}.Saved(ctx, r.plan)
	if err != nil {
		return err
	}
	own, others := []plan.Service(nil), slices.Clone(r.plan.Services())
	for _, s := range saved {
		if s.Owner == r.grant.ID {
			own = append(own, s)
		} else {
			others = append(others, s)
		}
	}
	r.own, r.others = plan.HoldersOf(own), plan.HoldersOf(others)
	r.claimants = plan.HoldersOf(slices.DeleteFunc(slices.Clone(others), plan.Service.Displaced))
	for _, spec := range standing {
		if s, refusal := r.plan.FromSpec(r.grant, spec); refusal == 0 {
			r.take(s)
		}
	}
	for _, item := range b {
		if partner := item.Put.GetConstraints().GetDiverseFrom(); partner != "" {
			r.partners[partner] = item.name()
		}
	}
	for _, item := range b {
		if refusal, detail := r.put(item.Put); refusal != 0 {
			return item.blame(&client.RefusedError{Result: refusal.Result(), Reason: refusal.Error() + detail})
		}
	}
	return nil
}

// WithoutHandOver names the puts that would be saved and stay down, as their grant does not allow them the hand-over.
// It reads the plan only if one has no first port, and the grant does not allow every hand-over.
func (b Batch) WithoutHandOver(ctx context.Context, c *client.Client, key keys.Public[keys.Application]) (names []string, _ error) {
	portless := slices.DeleteFunc(slices.Clone(b), func(item Item) bool { return item.Put == nil || item.Put.GetFrom().GetPort() != "" })
	if len(portless) == 0 {
		return nil, nil
	}
	if grant, _, err := c.Grant(ctx, key.String()); err != nil || slices.Contains(strings.Split(grant.Terms, ","), segment.HandOver) {
		return nil, err
	}
	whole, _, err := c.Plan(ctx)
	if err != nil {
		return nil, err
	}
	p := opaque.Open(whole)
	grant := p.GrantWithKey(key.Array())
	for i := 0; grant != nil && i < len(portless); i++ {
		if s, refusal := p.FromSpec(grant, portless[i].Put); refusal == 0 && lawful.TermsOf(p, s).TakesTransit() {
			names = append(names, s.Name)
		}
	}
	return names, nil
}

// rehearsal is what the batch's services have taken so far.
type rehearsal struct {
	plan  *plan.Plan
	grant *plan.Grant
	// own has the application's saved services, and others those of every other owner.
	own, others plan.Holders
	// claimants is others, less the displaced ones, which keep only their ports.
	claimants plan.Holders
	// partners has, for a name, a service that is to be diverse from it.
	partners, claims map[string]string
	ends             map[ident.Switch]int
	circuits         map[plan.Circuit]string
	puts             int
	bandwidth        plan.Rate
}

func (r *rehearsal) take(s plan.Service) {
	for _, c := range s.Circuits() {
		r.circuits[c], r.circuits[c.Any()] = s.Name, s.Name
	}
	r.claims[string(s.Claim())], r.bandwidth = s.Name, r.bandwidth+s.Bandwidth
}

func (r *rehearsal) put(spec *client.ServiceSpec) (_ plan.Refusal, detail string) {
	s, refusal := r.plan.FromSpec(r.grant, spec)
	if refusal != 0 {
		return refusal, ""
	}
	for _, c := range s.Circuits() {
		if rival := r.others.Excluding(c, ""); rival != "" {
			return plan.LineOverlaps, ": " + rival
		}
		for _, other := range c.Rivals() {
			if rival := r.circuits[other]; rival != "" {
				return plan.LineOverlaps, ": " + rival
			}
		}
	}
	if !s.Line {
		for rival := range r.claimants.Claims(s.From).Overlapping(s) {
			return plan.TrafficTaken, ": " + rival.Name
		}
	}
	for _, c := range s.Circuits() {
		if r.others.Uses(c) && !r.own.Uses(c) && !r.grant.Shares(r.plan.Switch(c.Switch), c.Attachment) { // One that is there already may have been the first.
			return plan.CircuitTaken, ""
		}
	}
	if rival, taken := r.claims[string(s.Claim())]; taken {
		return plan.TrafficTaken, ": " + rival
	}
	r.take(s)
	r.puts++
	if r.ends[s.From]++; s.To != s.From {
		r.ends[s.To]++
	}
	switch g, partner := r.grant, r.partners[s.Name]; {
	case r.puts > g.Quota.Services:
		return plan.TooManyServices, ""
	case max(r.ends[s.From], r.ends[s.To]) > g.Quota.PerSwitch:
		return plan.TooManyAtSwitch, ""
	case g.Quota.Bandwidth != 0 && r.bandwidth > g.Quota.Bandwidth:
		return plan.TooMuchBandwidth, ""
	case partner == s.Name || partner != "" && partner != s.DiverseFrom():
		return plan.Unpaired, ""
	}
	return 0, ""
}
