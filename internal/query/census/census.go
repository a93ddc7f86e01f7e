// Package census tells readers how the services stand at a version. Package forwarding does the judging.
package census

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A census keeps the rounds from their index. So the next waits restFactor times as long as it took, up to maxRest.
	restFactor = 9
	maxRest    = time.Second

	followEvery = 200 * time.Millisecond

	// An answer stays within pageBytes, which gRPC's clients take. A service counts as its definition, and statusBytes for the rest.
	pageBytes, statusBytes = 4_000_000, 320
)

// Census answers one question at a time.
type Census struct {
	deriver *forwarding.Deriver
	turn    chan struct{}
}

// New returns a Census that reads the deriver's index.
func New(d *forwarding.Deriver) *Census { return &Census{d, make(chan struct{}, 1)} }

// KeepReady keeps the index near the newest fresh version until ctx ends, for a server that derives no rules.
func (c *Census) KeepReady(ctx context.Context, ring interface{ FreshView() *view.View }) {
	for elapsed.Pause(ctx, followEvery) {
		if v := ring.FreshView(); v != nil && v.HadServices() {
			c.deriver.Statuses(v, nil)
		}
	}
}

// Take answers a question. The answer is a pure function of that and the version.
func (c *Census) Take(ctx context.Context, v *view.View, q *pb.ServicesQuestion) (*pb.ServicesInfo, error) {
	if v.NumServices() == 0 {
		return new(pb.ServicesInfo), nil
	}
	if q.Application != "" || q.Name != "" {
		return c.list(ctx, v, q)
	}
	worst := shortlist{limit: limitOf(q)}
	var info *pb.ServicesInfo
	if err := c.inTurn(ctx, func() { info = countsOf(c.deriver.Statuses(v, worst.offer)) }); err != nil {
		return nil, err
	}
	worst.trim()
	for i, left := 0, room(pageBytes); i < len(worst.kept) && left.take(v, worst.kept[i].Service); i++ {
		info.Listed = append(info.Listed, describe(v, worst.kept[i]))
	}
	info.Unlisted = uint32(worst.offered - len(info.Listed))
	return info, nil
}

// room is how many more bytes an answer may have.
type room int

// take reports whether a service still fits.
func (r *room) take(v *view.View, s plan.Service) bool {
	*r -= room(v.Plan().Spec(s).SizeVT() + statusBytes)
	return *r >= 0
}

// list answers a question about one owner's services, at a cost that follows how many it lists.
func (c *Census) list(ctx context.Context, v *view.View, q *pb.ServicesQuestion) (*pb.ServicesInfo, error) {
	services, next := chosen(v, q)
	var sum forwarding.Summary
	var statuses []forwarding.Status
	if err := c.inTurn(ctx, func() { sum, statuses = c.deriver.StatusOf(v, services) }); err != nil {
		return nil, err
	}
	info := countsOf(sum)
	info.NextPage = next
	for i := range statuses {
		info.Listed = append(info.Listed, describe(v, &statuses[i]))
	}
	return info, nil
}

// inTurn does work on the index.
func (c *Census) inTurn(ctx context.Context, work func()) error {
	select {
	case c.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	began := time.Now()
	defer func() { time.AfterFunc(min(restFactor*time.Since(began), maxRest), func() { <-c.turn }) }()
	work()
	return nil
}

func limitOf(q *pb.ServicesQuestion) int { return int(cmp.Or(q.Limit, lookup.UsualServices)) }

func countsOf(sum forwarding.Summary) *pb.ServicesInfo {
	return &pb.ServicesInfo{
		Services: uint32(sum.Services), Carrying: uint32(sum.Carrying), Down: uint32(sum.Down), Breaches: uint32(sum.Exposure.Services),
		Protected: uint32(sum.Protected), Spurs: uint32(sum.Spurs), Unprotected: uint32(unprotectedIn(sum)),
	}
}

// chosen returns the services that a question names or pages through, and the name of the next.
func chosen(v *view.View, q *pb.ServicesQuestion) (services []plan.Service, next string) {
	var owner ident.Application
	if g := v.Plan().GrantNamed(q.Application); g != nil {
		owner = g.ID
	} else if q.Application != "" {
		return nil, ""
	}
	if q.Name != "" {
		if s, ok := v.Service(owner, q.Name); ok {
			services = append(services, s)
		}
		return services, ""
	}
	left := room(pageBytes)
	for next = q.Page; len(services) < limitOf(q); {
		page := fact.Read(v.Tree(), func(r *fact.Reader) fact.Page[plan.Service] {
			return r.Services(owner, []byte(next), limitOf(q)-len(services))
		})
		for _, s := range page.Items {
			if !left.take(v, s) {
				return services, s.Name
			}
			services = append(services, s)
		}
		if next = string(page.Next); next == "" {
			break
		}
	}
	return services, next
}

// grade is a service's state as readers see it, worst first.
type grade int

const (
	breach grade = iota
	down
	unprotected
	spur
	protected
)

var gradeNames = [...]string{"breach", "down", "unprotected", "spur", "protected"}

func unprotectedIn(sum forwarding.Summary) int { return sum.Carrying - sum.Protected - sum.Spurs }

// ByState counts each service once. One that is in breach is down, as it has no lawful path.
func ByState(sum forwarding.Summary) map[string]int {
	return map[string]int{gradeNames[down]: sum.Down, gradeNames[unprotected]: unprotectedIn(sum), gradeNames[spur]: sum.Spurs, gradeNames[protected]: sum.Protected}
}

func gradeOf(s *forwarding.Status) grade {
	switch {
	case s.Breach:
		return breach
	case s.State == forwarding.Down:
		return down
	case s.State == forwarding.Protected:
		return protected
	case s.Why == forwarding.Spur:
		return spur
	}
	return unprotected
}

func describe(v *view.View, s *forwarding.Status) *pb.ServiceInfo {
	spec := v.Plan().Spec(s.Service)
	info := &pb.ServiceInfo{
		Name: spec.Name, Prefix: spec.Prefix, State: gradeNames[gradeOf(s)], Revision: s.Service.Revision, ToMac: spec.ToMac, Constraints: spec.Constraints,
		From: spec.From.Switch, FromPort: spec.From.Port, FromVlan: spec.From.Vlan, To: spec.To.Switch, ToPort: spec.To.Port, ToVlan: spec.To.Vlan,
	}
	if g := v.Plan().Grant(s.Service.Owner); g != nil {
		info.Application = g.Name
	}
	if gradeOf(s) != protected {
		info.Why, info.Switch, info.Port = s.Why.String(), v.Plan().Switch(s.Switch).Name, s.Port
	}
	if gone := v.Plan().Limits(s.Service.Constraints).Gone; len(gone) > 0 {
		info.Why = strings.TrimPrefix(info.Why+"; it no longer avoids what has left the plan: "+strings.Join(gone, ", "), "; ")
	}
	return info
}

// shortlist keeps the worst of those that it is offered, and seldom copies another.
type shortlist struct {
	limit, offered int
	kept           []*forwarding.Status
	// bar, unless nil, is one that did not make the list.
	bar *forwarding.Status
}

func compare(a, b *forwarding.Status) int {
	if by := cmp.Compare(gradeOf(a), gradeOf(b)); by != 0 {
		return by
	}
	return cmp.Or(cmp.Compare(a.Service.Name, b.Service.Name), cmp.Compare(a.Service.Owner, b.Service.Owner))
}

func (l *shortlist) offer(s *forwarding.Status) {
	if l.offered++; l.bar != nil && compare(s, l.bar) > 0 {
		return
	}
	if l.kept = append(l.kept, new(*s)); len(l.kept) > 2*l.limit {
		l.trim()
	}
}

func (l *shortlist) trim() {
	if slices.SortFunc(l.kept, compare); len(l.kept) > l.limit {
		l.bar, l.kept = l.kept[l.limit], l.kept[:l.limit]
	}
}
