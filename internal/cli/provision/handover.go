package provision

import (
	"context"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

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
