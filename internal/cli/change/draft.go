// Package change is the operators' side of changing a plan: a [Draft] turns wishes, by name, into a
// change; a [Proposal] carries it between signers; [Describe] and [EffectOf] show what it does; and
// [Apply] has the cluster certify it.
package change

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ErrEmpty reports a draft that would leave the plan as it is.
var ErrEmpty = errors.New("nothing to change: the plan already says so")

// Draft gathers the parts of one change for the operators to sign. Its methods apply in the order of
// the calls, and Finish reports the first that failed.
type Draft struct {
	base *plan.Plan
	err  error

	edit       pb.PlanEdit // The parts that need no comparing.
	roster     *pb.Roster
	network    *netfile.Network // Nil until a call needs it.
	switchKeys map[string]keys.Public[keys.Switch]
	revoked    map[string]bool

	grants          map[string]*pb.PlanGrant
	applicationKeys map[string]keys.Public[keys.Application]
	// The switches and policies that a call has named, unlike those that only came with a network.
	namedSwitches map[string]bool
	namedPolicies map[[2]string]bool
}

// NewDraft starts a change that follows base.
func NewDraft(base *plan.Plan) *Draft {
	return &Draft{
		base: base, roster: base.NextRoster(), switchKeys: map[string]keys.Public[keys.Switch]{}, revoked: map[string]bool{},
		namedSwitches: map[string]bool{}, namedPolicies: map[[2]string]bool{},
		grants: map[string]*pb.PlanGrant{}, applicationKeys: map[string]keys.Public[keys.Application]{},
	}
}

func (d *Draft) failf(format string, args ...any) { d.err = cmp.Or(d.err, fmt.Errorf(format, args...)) }

// Finish returns the unsigned change.
func (d *Draft) Finish(note string) (*Proposal, error) {
	if d.err != nil {
		return nil, d.err
	}
	edit := &pb.PlanEdit{Promise: d.edit.Promise, Access: d.edit.Access, Rules: d.edit.Rules}
	if err := cmp.Or(d.compareRoster(edit), d.compareNetwork(edit), d.compareGrants(edit)); err != nil {
		return nil, err
	}
	if edit.SizeVT() == 0 {
		return nil, ErrEmpty
	}
	c, err := d.base.NewChange(edit, note)
	if err != nil {
		return nil, err
	}
	p, err := newProposal(d.base, c)
	if err == nil {
		err = cmp.Or(p.Next.CheckSpelling(d.base), p.Next.CheckReferences(d.base))
	}
	return p, err
}

// Add lists public keys: it adds controllers, operators, readers and on-call keys, and gives new
// switches and applications their first keys and others their next. Keys that the plan already lists are passed over,
// even if this change removes them. A removed controller's is refused.
func (d *Draft) Add(set bootstrap.Keys) {
	maps.Copy(d.switchKeys, set.Switches)
	maps.Copy(d.applicationKeys, set.Applications)
	for _, m := range set.Members {
		d.addController(m)
	}
	for _, key := range set.Operators {
		if !slices.Contains(d.base.Roster().Operators, key) && d.operatorIndex(key.String()) < 0 {
			d.roster.Operators = append(d.roster.Operators, key.Bytes())
		}
	}
	for _, a := range set.Access() {
		if !slices.Contains(d.base.Access(), plan.Access{Key: [keys.PublicSize]byte(a.Key), Role: a.Role, Name: a.Name}) {
			d.edit.Access = append(d.edit.Access, a)
		}
	}
}

// RemoveKey removes an operator's, reader's or on-call key, given its text. The last two may also
// be given by name, if only one key has that name.
func (d *Draft) RemoveKey(textOrName string) {
	if i := d.operatorIndex(textOrName); i >= 0 {
		d.roster.Operators = slices.Delete(d.roster.Operators, i, i+1)
		return
	}
	matches := slices.DeleteFunc(slices.Clone(d.base.Access()), func(a plan.Access) bool {
		return a.Name != textOrName && a.KeyText() != textOrName
	})
	switch len(matches) {
	case 0:
		d.failf("the plan lists no operator's, reader's or on-call key %.24q", textOrName)
	case 1:
		d.edit.Access = append(d.edit.Access, &pb.PlanAccess{Key: matches[0].Key[:]})
	default:
		d.failf("%d keys are named %s; give the key itself, such as %s", len(matches), textOrName, matches[0].KeyText())
	}
}

// SetPromise changes the promised latency and rate, and the round trip that they allow for. A zero leaves that one as it is.
func (d *Draft) SetPromise(latency time.Duration, rate int, roundTrip time.Duration) {
	old := d.base.Head()
	latency, rate, roundTrip = cmp.Or(latency, old.Latency), cmp.Or(rate, old.Rate), cmp.Or(roundTrip, old.StatedRoundTrip)
	if d.edit.Promise = nil; latency != old.Latency || rate != old.Rate || roundTrip != old.StatedRoundTrip {
		d.edit.Promise = plan.WirePromiseAcross(latency, rate, roundTrip)
	}
}
