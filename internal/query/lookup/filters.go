package lookup

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Waypoints has the roles that policies ask for.
type Waypoints map[plan.Role]bool

// Add takes in a policy.
func (w Waypoints) Add(p plan.Policy) {
	for _, role := range p.Via.List() {
		w[role] = true
	}
}

// Has reports whether a switch is a waypoint in use.
func (w Waypoints) Has(sw *plan.Switch) bool { return w[sw.Role] && !sw.Revoked }

// FilterTable is where a switch's filter is.
func FilterTable(sw ident.Switch) merkle.Range {
	return merkle.Range{From: fact.AppendFlowKey(nil, sw, &pb.Flow{Table: rule.LocalTable}), To: fact.AppendFlowKey(nil, sw, &pb.Flow{Table: rule.LocalTable + 1})}
}

// Unfiltered names the waypoints that have no filter, and so drop what is sent through them.
// A cluster that has never had a service has none, since its traffic does not go by Cairn's rules.
func Unfiltered(v *view.View) (names []string) {
	p, waypoints := v.Plan(), Waypoints{}
	for _, policy := range p.Policies() {
		waypoints.Add(policy)
	}
	if len(waypoints) == 0 || !v.HadServices() {
		return nil
	}
	for id := range ident.Switch(p.NumSwitches()) {
		if sw := p.Switch(id); waypoints.Has(sw) && !hasFilter(v, id) {
			names = append(names, sw.Name)
		}
	}
	return names
}

func hasFilter(v *view.View, sw ident.Switch) bool {
	for key, value := range v.Tree().Scan(FilterTable(sw)) {
		if flow, err := fact.DecodeFlow(key, value); err == nil && rule.Filters(flow) {
			return true
		}
	}
	return false
}
