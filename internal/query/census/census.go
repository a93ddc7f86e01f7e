// Package census tells readers how the services stand at a version. Package fabric does the judging.
package census

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	followEvery = 200 * time.Millisecond

	// An answer stays within pageBytes, which gRPC's clients take. A service counts as its definition, and statusBytes for the rest.
	pageBytes, statusBytes = 4_000_000, 320
)

// Census answers one question at a time.
type Census struct {
	turn chan struct{}
}

// New returns a Census.
func New(...any) *Census { return &Census{make(chan struct{}, 1)} }

// Watch follows the newest fresh version until ctx ends, and tells its counts to counted, unless that is nil.
func (c *Census) Watch(ctx context.Context, ring interface{ FreshView() *view.View }, counted func(Counts)) {
	for elapsed.Pause(ctx, followEvery) {
		if v := ring.FreshView(); v != nil && counted != nil {
			counted(count(fabric.New(v), func(*standing) {}))
		}
	}
}

// Counts says how many services are in each state.
type Counts struct {
	// Down includes Breaches.
	Services, Breaches, Down, Unknown, Unprotected, Spurs, Protected int
}

// ByState counts each service once. One that is in breach is down, as it has no lawful path.
func (c Counts) ByState() map[string]int {
	return map[string]int{gradeNames[down]: c.Down, gradeNames[unknown]: c.Unknown, gradeNames[unprotected]: c.Unprotected, gradeNames[spur]: c.Spurs, gradeNames[protected]: c.Protected}
}

// ByState has no counts.
func ByState(any) map[string]int { return nil }

func (c *Counts) add(g grade, n int) {
	c.Services += n
	*[...]*int{breach: &c.Breaches, down: &c.Down, unknown: &c.Unknown, unprotected: &c.Unprotected, spur: &c.Spurs, protected: &c.Protected}[g] += n
	if g == breach {
		c.Down += n
	}
}

type standing struct {
	Service plan.Service
	fabric.Status
}

func count(f *fabric.Fabric, visit func(*standing)) (counts Counts) {
	for s := range f.View().Services() {
		status := &standing{s, f.Status(&s)}
		if counts.add(gradeOf(status), 1); gradeOf(status) != protected {
			visit(status)
		}
	}
	return counts
}

// Take answers a question. The answer is a pure function of that and the version.
func (c *Census) Take(ctx context.Context, v *view.View, q *pb.ServicesQuestion) (*pb.ServicesInfo, error) {
	if v.NumServices() == 0 {
		return new(pb.ServicesInfo), nil
	}
	worst, f := shortlist{limit: limitOf(q)}, fabric.New(v)
	var info *pb.ServicesInfo
	if err := c.inTurn(ctx, func() { info = countsOf(count(f, worst.offer)) }); err != nil {
		return nil, err
	}
	if q.Application != "" || q.Name != "" {
		var services []plan.Service
		services, info.NextPage = chosen(v, q)
		for _, s := range services {
			info.Listed = append(info.Listed, describe(v, &standing{s, f.Status(&s)}))
		}
		return info, nil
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

// inTurn does work on the index.
func (c *Census) inTurn(ctx context.Context, work func()) error {
	select {
	case c.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-c.turn }()
	work()
	return nil
}

func limitOf(q *pb.ServicesQuestion) int { return int(cmp.Or(q.Limit, lookup.UsualServices)) }

func countsOf(c Counts) *pb.ServicesInfo {
	return &pb.ServicesInfo{
		Services: uint32(c.Services), Carrying: uint32(c.Protected + c.Spurs + c.Unprotected), Down: uint32(c.Down), Breaches: uint32(c.Breaches),
		Protected: uint32(c.Protected), Spurs: uint32(c.Spurs), Unprotected: uint32(c.Unprotected), Unknown: uint32(c.Unknown),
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
	unknown
	unprotected
	spur
	protected
)

var gradeNames = [...]string{"breach", "down", "unknown", "unprotected", "spur", "protected"}

func gradeOf(s *standing) grade {
	switch {
	case s.Why == fabric.NotFinalized:
		return unknown
	case s.Breach != lawful.None && s.Path != nil:
		return breach
	case s.State == fabric.Stopped:
		return down
	case s.State == fabric.Protected:
		return protected
	}
	return unprotected
}

func describe(v *view.View, s *standing) *pb.ServiceInfo {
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
		if s.Why == fabric.Unlawful {
			info.Why = s.Breach.String()
		}
	}
	if gone := v.Plan().Limits(s.Service.Constraints).Gone; len(gone) > 0 {
		info.Why = strings.TrimPrefix(info.Why+"; it no longer avoids what has left the plan: "+strings.Join(gone, ", "), "; ")
	}
	return info
}

// shortlist keeps the worst of those that it is offered, and seldom copies another.
type shortlist struct {
	limit, offered int
	kept           []*standing
	// bar, unless nil, is one that did not make the list.
	bar *standing
}

func compare(a, b *standing) int {
	if by := cmp.Compare(gradeOf(a), gradeOf(b)); by != 0 {
		return by
	}
	return cmp.Or(cmp.Compare(a.Service.Name, b.Service.Name), cmp.Compare(a.Service.Owner, b.Service.Owner))
}

func (l *shortlist) offer(s *standing) {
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
