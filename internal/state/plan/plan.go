// Package plan is what the operators have signed: controllers, keys, switches, wiring, cost floors,
// policies, their own services, applications' grants and drains.
//
// A Plan is immutable. [ParseGenesis] makes the first, and [Plan.Apply] each later one, sharing
// whatever did not change. The founding plan is an edit of the empty plan, so one set of rules
// judges both. A plan also reads and writes itself as small records, which the view keeps under its
// root so that each fact of the plan has a short proof.
package plan

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// The promise of a plan that names none.
const (
	DefaultLatency = 500 * time.Millisecond
	DefaultRate    = 5000
)

// The promised latency is DefaultTrips round trips between controllers, unless the plan states its own. It is never under
// LeastTrips: a commit takes up to four, and so does replacing a leader.
const (
	DefaultTrips = 20
	LeastTrips   = 8
)

// Role is what a switch is for.
type Role = netfile.Role

// Policy sends the routes from one region to another through a switch of some role.
type Policy = netfile.Policy

// Plan is the plan at one point in its history. It is safe for concurrent use. Callers must not
// modify the slices and values that its methods point into.
type Plan struct {
	parts
	// applied lets Apply reuse the work of VerifyChange.
	applied   atomic.Pointer[successor]
	preparing sync.Mutex

	foundingSeed ident.Hash
}

// parts is a plan's content. An edit copies each part that it touches.
type parts struct {
	head        Head
	controllers []Controller // Member m is at m-1.
	switches    *switchTable
	wiring      *wiring
	ducts       []ducted   // They change only with the wiring.
	limited     []limited  // So do these.
	lost        []lostName // And these.
	policies    []Policy
	services    []Service
	claims      *claimIndex // It changes only with the services.
	grants      []*Grant    // Application a is at a-1.
	granted     map[string]ident.Application
	access      []Access
	layout      *layout
}

// Cluster returns the cluster's name: the hash of the founding plan.
func (p *Plan) Cluster() ident.Cluster { return p.head.Cluster }

// Hash names this plan. Every change gives a new one.
func (p *Plan) Hash() ident.Hash { return p.head.Latest.Hash }

// Head returns all that the plan has only one of.
func (p *Plan) Head() *Head { return &p.head }

// Roster returns the present controllers and operators.
func (p *Plan) Roster() *cert.Roster { return p.head.Roster }

// Founded returns the time of version 0, in microseconds since 1970.
func (p *Plan) Founded() int64 { return p.head.Founded }

// Promise returns the promised commit latency, and the updates a second up to which it holds.
func (p *Plan) Promise() (latency time.Duration, rate int) { return p.head.Latency, p.head.Rate }

// Pardon is Head.Pardon.
func (p *Plan) Pardon(m ident.Member) uint64 { return p.head.Pardon(m) }

// Drains returns the drains by switch and port. Expired ones stay until a change removes them.
func (p *Plan) Drains() []Drain { return p.head.Drains }

// Policies returns the policies, ordered by their regions.
func (p *Plan) Policies() []Policy { return p.policies }

// Services returns the services, ordered by name.
func (p *Plan) Services() []Service { return p.services }

// Access returns the readers' keys and the on-call keys, ordered by key.
func (p *Plan) Access() []Access {
	return slices.DeleteFunc(slices.Clone(p.access), func(a Access) bool { return a.Role == noAccess })
}

// MayRead reports whether the plan lists a key as a reader's.
func (p *Plan) MayRead(key [keys.PublicSize]byte) bool { return p.roleOf(key) == Reader }

// Controllers returns every controller that the cluster has had, by number.
func (p *Plan) Controllers() []Controller { return p.controllers }

// Controller returns a present or former controller, or nil.
func (p *Plan) Controller(m ident.Member) *Controller {
	if m == 0 || int(m) > len(p.controllers) {
		return nil
	}
	return &p.controllers[m-1]
}

// ControllerKey returns the key of a present or former controller, or nil.
func (p *Plan) ControllerKey(m ident.Member) *keys.Verifier[keys.Controller] {
	if c := p.Controller(m); c != nil {
		return c.Key
	}
	return nil
}

// upsert applies edits to a list that is sorted by compare, and returns a new list. An edit replaces
// its equal, if any, and removes it if gone says so. Of equal edits the last one counts.
func upsert[T any](list, edits []T, compare func(a, b T) int, gone func(T) bool) []T {
	if len(edits) == 0 {
		return list
	}
	order := make([]int, len(edits)) // Services are large, and may be many.
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return cmp.Or(compare(edits[i], edits[j]), j-i) })
	out := make([]T, 0, len(list)+len(edits))
	for _, i := range slices.CompactFunc(order, func(i, j int) bool { return compare(edits[i], edits[j]) == 0 }) {
		before, replaces := slices.BinarySearchFunc(list, edits[i], compare)
		if out, list = append(out, list[:before]...), list[before:]; replaces {
			list = list[1:]
		}
		if !gone(edits[i]) {
			out = append(out, edits[i])
		}
	}
	if len(out)+len(list) == 0 {
		return nil
	}
	return append(out, list...)
}

func comparePolicies(a, b Policy) int {
	return cmp.Or(cmp.Compare(a.FromRegion, b.FromRegion), cmp.Compare(a.ToRegion, b.ToRegion))
}
