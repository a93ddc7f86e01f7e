package change

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// CheckDrain objects to an on-call change whose drain ends a longer one early, or at any time leaves a service or two
// other switches with no route, or a service with no room, or that a service may not be able to leave. It judges the planned links, and also those of the change's cabling.
// It must follow Rehearse. It calls crossing only if a service may be unable to move. Where that gives nil, routes stand for paths.
func CheckDrain(p *Proposal, now time.Time, crossing func() (Crossers, error)) error {
	d, err := p.Drains()
	if err != nil {
		return err
	}
	plannedBefore, plannedAfter, plannedErr := p.timelines(nil)
	liveBefore, liveAfter, liveErr := p.timelines(p.Cabling)
	if err := cmp.Or(plannedErr, liveErr); err != nil {
		return err
	}
	all := p.Cabling.services(p.Base)
	var objections []error
	for _, cut := range p.cutShort(now) {
		objections = append(objections, objectf("this would cut short the drain of %s", p.Base.DrainText(cut)))
	}
	if len(d) == 0 {
		return Together(objections...)
	}
	judge := func(base, next timeline) (services []string, routes error) {
		doubtful := slices.Clone(all) // Links only return as time passes, so one that has a way keeps it.
		for _, moment := range append([]time.Time{now}, drainEnds(p.Base, now)...) {
			if !d[0].Holds(moment.UnixMicro()) {
				break
			}
			before, after := base(moment), next(moment)
			if routes == nil {
				routes = reachOf(p.Base, before.usable, d...).routesLostTo(reachOf(p.Next, after.usable, d...))
			}
			if len(doubtful) == 0 {
				continue
			}
			doubtful = slices.DeleteFunc(doubtful, reachOf(p.Next, after.open, d...).assures)
			fates, names := stopped(before, after, doubtful, doubtful)
			doubtful = inDoubt(fates)
			services = append(services, Beyond(services, names)...)
		}
		return services, routes
	}
	const strands = "the drain would strand these services, and so drop their traffic: %s"
	services, routes := judge(plannedBefore, plannedAfter)
	if objections = append(objections, routes, objectTo("stopped", services, strands, some(services, ", "))); p.Cabling == nil {
		return Together(objections...)
	}
	more, liveRoutes := judge(liveBefore, liveAfter)
	if liveRoutes != nil && (routes == nil || liveRoutes.Error() != routes.Error()) {
		objections = append(objections, fmt.Errorf("on the links that are up now, %w", liveRoutes))
	}
	more = Beyond(services, more)
	objections = append(objections, objectTo("stopped", more,
		"this would drop the traffic of %s: the paths that are left cross a link that is not usable or lets no service in, or a switch that takes no new rules or has lost its filter", some(more, ", ")))
	short := p.shortage().without(slices.Concat(services, more))
	objections = append(objections, objectTo("no room", short.NoRoom,
		"no path that is left has room for %s, so the drain would overbook links, and those services would then be stopped", some(short.NoRoom, ", ")))
	live := liveBefore(now)
	doubtful := p.Cabling.doubtful(live)
	if len(doubtful) == 0 {
		return Together(objections...)
	}
	crossers, err := crossing()
	if err != nil {
		return Together(append(objections, Unchecked(err))...)
	} else if crossers == nil {
		crossers = plannedBefore(now).crossers(d, doubtful)
	}
	held, unheard := p.Cabling.immovable(live, d, doubtful, crossers)
	objections = append(objections, objectTo("immovable", held,
		"%s cannot be moved, and may go on crossing what is drained: every link of an end is down, as it also is while only its agent is dead", some(held, ", ")), objectTo("immovable", unheard,
		"%s cannot be moved, and may go on crossing what is drained: the ingress or waypoint that sends it there is absent", some(unheard, ", ")))
	return Together(objections...)
}

// drainEnds returns in order the later moments at which a plan's drains end.
func drainEnds(p *plan.Plan, now time.Time) (ends []time.Time) {
	for _, d := range p.Drains() {
		if d.Holds(now.UnixMicro()) {
			ends = append(ends, time.UnixMicro(d.Until))
		}
	}
	slices.SortFunc(ends, time.Time.Compare)
	return slices.CompactFunc(ends, time.Time.Equal)
}
