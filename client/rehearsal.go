package client

import (
	"context"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

type opaqueRehearsal = opaque.Box[*view.Rehearsal]

// Rehearsal lets Cairn's own tools try an application's writes before they send them.
type Rehearsal struct{ opaqueRehearsal }

// Rehearsal reads all that decides whether writes are refused, given the text of the public key that is to sign them.
func (c *Client) Rehearsal(ctx context.Context, publicKey string, options ...ReadOption) (rehearsal *Rehearsal, asOf AsOf, err error) {
	key, err := keys.ParsePublic[keys.Application](publicKey)
	if err != nil {
		return nil, asOf, err
	}
	asOf, err = c.aboutPlan(ctx, options, func(ctx context.Context, h head, p *plan.Plan, of stamp) error {
		grant := p.GrantWithKey(key.Array())
		if grant == nil {
			return fmt.Errorf("%w: the plan has no grant in force for %s", ErrNotGranted, key)
		}
		records, _, err := c.scan(ctx, h, view.RehearsalRanges(grant.ID))
		if err != nil {
			return err
		}
		r, err := view.NewRehearsal(p, grant, of.time, records)
		rehearsal = &Rehearsal{opaque.Wrap(r)}
		return err
	})
	return rehearsal, asOf, err
}
