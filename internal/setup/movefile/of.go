package movefile

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Of returns each switch's file, by its number. written has the applications' services.
func Of(p *plan.Plan, written []plan.Service, version uint64) []File {
	files, none := make([]File, p.NumSwitches()), []Service{}
	for id := range ident.Switch(len(files)) {
		sw := p.Switch(id)
		files[id] = File{
			Switch: sw.Name, Key: sw.Key(sw.Generation).Public(), Version: version, Finalized: p.Rules() >= evidence.Rules4,
			Links: []string{}, Ingress: none, Egress: none, Inspected: none,
		}
		for _, w := range adjacency.WiresOf(p, id) {
			files[id].Links = append(files[id].Links, w.Port)
		}
	}
	via, inspected := map[[2]string][]plan.Role{}, map[plan.Role][]Service{}
	for _, policy := range p.Policies() {
		via[[2]string{policy.FromRegion, policy.ToRegion}] = slices.Compact(slices.Sorted(slices.Values(policy.Via.List())))
	}
	for _, s := range slices.Concat(p.Services(), written) {
		at := func(port string) Service {
			return Service{Name: s.Name, Prefix: s.Prefix, Line: s.Line, Port: port}
		}
		files[s.From].Ingress = append(files[s.From].Ingress, at(s.In.Port))
		files[s.To].Egress = append(files[s.To].Egress, at(s.Out.Port))
		roles := via[[2]string{p.Switch(s.From).Region, p.Switch(s.To).Region}]
		if s.Line {
			files[s.To].Ingress = append(files[s.To].Ingress, at(s.Out.Port))
			roles = lawful.Policy(p, &s).List()
		}
		for _, role := range roles {
			inspected[role] = append(inspected[role], at(""))
		}
	}
	for id := range ident.Switch(len(files)) {
		if services, waypoint := inspected[p.Switch(id).Role]; waypoint {
			files[id].Inspected = services
		}
	}
	return files
}
