package change

import (
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// CheckDrain objects to an on-call change whose drain ends a longer one early, or at any time leaves a service or two
// other switches with no route. It judges the planned links, and also those of the change's cabling.
func CheckDrain(p *Proposal, now time.Time) error {
	edit, err := p.Change.Edit()
	if err != nil {
		return err
	}
	worlds, err := p.worlds()
	if err != nil {
		return err
	}
	var objections []error
	for _, d := range p.cutShort(now) {
		objections = append(objections, objectf("this would cut short the drain of %s", p.Base.DrainText(d)))
	}
	for _, wire := range edit.Drains {
		d := plan.ParseDrain(wire)
		judge := func(cabling *Cabling) (services []string, routes error) {
			for _, moment := range momentsOf(p.Base, d, now) {
				before, after := worlds(cabling, time.UnixMicro(moment))
				if routes == nil {
					routes = reachOf(p.Base, before.usable, d).routesLostTo(reachOf(p.Next, after.usable, d))
				}
				doubtful := slices.DeleteFunc(slices.Clone(p.Cabling.services(p.Base)), reachOf(p.Next, after.open, d).assures)
				_, names := stopped(before, after, doubtful, doubtful)
				services = append(services, Beyond(services, names)...)
			}
			return services, routes
		}
		const strands = "the drain would strand these services, and so drop their traffic: %s"
		services, routes := judge(nil)
		if objections = append(objections, routes, objectTo("stopped", services, strands, some(services, ", "))); p.Cabling == nil {
			continue
		}
		more, liveRoutes := judge(p.Cabling)
		if liveRoutes != nil && (routes == nil || liveRoutes.Error() != routes.Error()) {
			objections = append(objections, fmt.Errorf("on the links that are up now, %w", liveRoutes))
		}
		more = Beyond(services, more)
		objections = append(objections, objectTo("stopped", more,
			"this would drop the traffic of %s: the paths that are left cross a link that is not usable, a shut gate, or a switch that takes no new rules", some(more, ", ")))
	}
	return Together(objections...)
}

// momentsOf returns the start of a drain, and each moment within it when another of a plan's ends.
func momentsOf(p *plan.Plan, d plan.Drain, now time.Time) []int64 {
	moments := []int64{now.UnixMicro()}
	for _, other := range p.Drains() {
		if other.Holds(now.UnixMicro()) && d.Holds(other.Until) {
			moments = append(moments, other.Until)
		}
	}
	slices.Sort(moments)
	return slices.Compact(moments)
}
