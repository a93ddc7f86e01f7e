package standin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// BlockEvery is how often SaveWrites certifies.
const BlockEvery = 20 * time.Millisecond

// offers holds the writes that the servers have taken.
type offers struct {
	mu      sync.Mutex
	entries []*evidence.Entry
}

func (o *offers) add(e *evidence.Entry) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.entries = append(o.entries, e)
	return nil
}

// Grant lets a new application use the whole network, and returns its key.
func (c *Cluster) Grant(name string) keys.Private[keys.Application] {
	return c.GrantUnder(evidence.CurrentRules, name)
}

// GrantUnder is Grant, in a block that moves the view to some rules if it is under earlier ones.
func (c *Cluster) GrantUnder(rules evidence.Rules, name string) keys.Private[keys.Application] {
	key, grant := keys.FromSeed[keys.Application](ident.Sum([]byte(name))), (&plan.Grant{Name: name, Quota: plan.MaxQuota}).Wire()
	grant.Key = key.Public().Bytes()
	block := [][]byte{must.Get(c.Sign(c.Head.View.Plan(), &pb.PlanEdit{Grants: []*pb.PlanGrant{grant}})).Entry()}
	if c.Head.View.Rules() < rules {
		block = slices.Insert(block, 0, rules.Entry().Raw)
	}
	c.Certify(block...)
	return key
}

// SaveWrites certifies the writes that are offered, until stop is called or the test ends. Of two with one number,
// the first to come is saved. Nothing else may certify meanwhile.
func (c *Cluster) SaveWrites() (stop func()) {
	ctx, cancel := context.WithCancel(c.tb.Context())
	var saving sync.WaitGroup
	saving.Go(func() {
		for elapsed.Pause(ctx, BlockEvery) {
			if block := c.dueWrites(); len(block) > 0 {
				c.Certify(block...)
			}
		}
	})
	stop = func() {
		cancel()
		saving.Wait()
	}
	c.tb.Cleanup(stop)
	return stop
}

func (c *Cluster) dueWrites() (block [][]byte) {
	c.offers.mu.Lock()
	defer c.offers.mu.Unlock()
	v, added := c.Head.View, map[string]uint64{}
	slices.SortStableFunc(c.offers.entries, func(a, b *evidence.Entry) int { return cmp.Compare(a.Write.Number, b.Write.Number) })
	c.offers.entries = slices.DeleteFunc(c.offers.entries, func(e *evidence.Entry) bool {
		name := e.Write.Application
		next := v.Writer(v.Plan().GrantNamed(name).ID).Position + added[name] + 1
		if e.Write.Number == next {
			block, added[name] = append(block, e.Raw), added[name]+1
		}
		return e.Write.Number <= next
	})
	return block
}

// SaveFirst certifies only so many of the writes that have been offered.
func (c *Cluster) SaveFirst(n int) { c.Certify(c.dueWrites()[:n]...) }
