package census

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// An answer stays within pageBytes, which gRPC's clients take. Each service adds up to frameBytes to its own.
const pageBytes, frameBytes = 4_000_000, 4

func (x *index) answer(q *pb.ServicesQuestion) *pb.ServicesInfo {
	info, limit, room := x.counts.info(), int(cmp.Or(q.Limit, lookup.UsualServices)), pageBytes
	info.Fullest = x.fullest(int(q.Links))
	room -= (&pb.ServicesInfo{Fullest: info.Fullest}).SizeVT()
	list := func(s *pb.ServiceInfo) bool {
		if room -= s.SizeVT() + frameBytes; room < 0 || len(info.Listed) == limit {
			return false
		}
		info.Listed = append(info.Listed, s)
		return true
	}
	if q.Application == "" && q.Name == "" && !q.All && q.Filter == nil {
		for _, s := range x.worst(limit) {
			if !list(x.describe(s)) {
				break
			}
		}
		info.Unlisted = info.Services - info.Protected - uint32(len(info.Listed))
		return info
	}
	for page, s := range x.byName(q, limit+1) {
		described := x.describe(s)
		for _, sw := range x.path(s) {
			described.Path = append(described.Path, x.View().Plan().Switch(sw).Name)
		}
		if !list(described) {
			info.NextPage = page
			break
		}
	}
	return info
}

// byName yields the services that a question asks for, until at least so many. Each comes with the name of the page that it would begin.
func (x *index) byName(q *pb.ServicesQuestion, limit int) iter.Seq2[string, *service] {
	if q.Filter != nil {
		return x.filtered(q)
	}
	return func(yield func(string, *service) bool) {
		for _, planned := range chosen(x.View(), q, limit) {
			if !yield(planned.Name, x.byKey[keyOf(&planned)]) {
				return
			}
		}
	}
}

// chosen returns up to so many of the services that a question names or pages through.
func chosen(v *view.View, q *pb.ServicesQuestion, limit int) (services []plan.Service) {
	var owner ident.Application
	if g := v.Plan().GrantNamed(q.Application); g != nil {
		owner = g.ID
	} else if q.Application != "" {
		return nil
	}
	if q.Name != "" {
		if s, ok := v.Service(owner, q.Name); ok {
			services = append(services, s)
		}
		return services
	}
	if owner == 0 {
		all := v.Plan().Services()
		first, _ := slices.BinarySearchFunc(all, q.Page, func(s plan.Service, name string) int { return cmp.Compare(s.Name, name) })
		return all[first:min(first+limit, len(all))]
	}
	for next := []byte(q.Page); len(services) < limit; {
		page := fact.Read(v.Tree(), func(r *fact.Reader) fact.Page[plan.Service] { return r.Services(owner, next, limit-len(services)) })
		if services, next = append(services, page.Items...), page.Next; len(next) == 0 {
			break
		}
	}
	return services
}

func (x *index) describe(s *service) *pb.ServiceInfo {
	p := x.View().Plan()
	spec := p.Spec(s.Service)
	info := &pb.ServiceInfo{
		Name: spec.Name, Prefix: netfile.Service{Prefix: s.Prefix, Line: s.Line}.Carries(), Bandwidth: uint64(s.Bandwidth),
		State: gradeNames[s.grade], Revision: s.Revision, ToMac: spec.ToMac, Constraints: spec.Constraints,
		From: spec.From.Switch, FromPort: spec.From.Port, FromVlan: spec.From.Vlan, To: spec.To.Switch, ToPort: spec.To.Port, ToVlan: spec.To.Vlan,
		InForce: s.course.InForce && (s.twin == nil || s.twin.course.InForce),
	}
	if g := p.Grant(s.Owner); g != nil {
		info.Application = g.Name
	}
	if s.grade != protected {
		found := x.explain(s.worse())
		at, port, why := x.blame(s.worse(), found)
		if info.Reason, info.Why, info.Switch, info.Port = found.Why.Name(), why, p.Switch(at).Name, port; found.Why == fabric.Unlawful {
			info.Why = s.worse().course.Breach.String()
		}
	}
	if gone := p.Limits(s.Constraints).Gone; len(gone) > 0 {
		info.Why = strings.TrimPrefix(info.Why+"; its constraints name what has left the plan: "+strings.Join(gone, ", "), "; ")
	}
	return info
}

// worst returns up to so many of the services that are not protected, worst first. It sorts only those that may make the list.
func (x *index) worst(limit int) (kept []*service) {
	compare := func(a, b *service) int {
		if a.grade != b.grade {
			return cmp.Compare(a.grade, b.grade)
		}
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Owner, b.Owner))
	}
	var beaten *service
	trim := func() {
		if slices.SortFunc(kept, compare); len(kept) > limit {
			beaten, kept = kept[limit], kept[:limit]
		}
	}
	for _, s := range x.services {
		if s.grade != protected && !s.Back && (beaten == nil || compare(s, beaten) < 0) {
			if kept = append(kept, s); len(kept) > 2*limit {
				trim()
			}
		}
	}
	trim()
	return kept
}
