package change

import (
	"context"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Shortage is what a failure or a change does for want of capacity.
type Shortage struct {
	// Overbooked names the links that are left with more than their capacity, when every service that can has moved.
	Overbooked []string `json:"overbooked,omitempty"`
	// NoRoom names the services that the controllers then stop, though they have a route.
	NoRoom []string `json:"no_room,omitempty"`
}

// Tables reads what the controllers place services by.
type Tables func(context.Context, ...client.ReadOption) (*view.View, error)

// Sold reports whether some links have capacities and some services bandwidths. Only then can one lack room.
func (c *Cabling) Sold(p *plan.Plan) bool {
	return p.Rules() >= evidence.Rules4 && p.HasCapacities() && slices.ContainsFunc(c.services(p), func(s plan.Service) bool { return s.Bandwidth != 0 })
}

// bearsOnRoom reports whether the change may leave a service without room. An undrain is never held up for that.
func (p *Proposal) bearsOnRoom() bool {
	drains, _ := p.Drains() // The change has been parsed before.
	return p.Cabling.Sold(p.Next) && p.BearsOnRoutes() && (!p.Change.OnCall || len(drains) > 0)
}

// Rehearse plays the change on the controllers' own code, if it bears on room, and keeps what comes of it. It must follow the setting of Cabling.
func (p *Proposal) Rehearse(ctx context.Context, tables Tables) error {
	if !p.bearsOnRoom() {
		return nil
	}
	v, err := tables(ctx)
	if err != nil {
		return err
	}
	next, err := v.Plan().After(p.Change)
	if err != nil {
		return err
	}
	short, err := paths.NewRehearsal(v).Change(ctx, next)
	if err != nil {
		return err
	}
	named := shortageOf(next, short)
	p.room = &pb.PlanRoom{Overbooked: named.Overbooked, NoRoom: named.NoRoom, Waiting: wholeNames(next, short.Waiting)}
	return nil
}

// crowd finds each failure's shortage. It must follow tally. It returns the services that have no room already.
func (s *simulator) crowd(ctx context.Context, tables *view.View) ([]string, error) {
	rehearsal := paths.NewRehearsal(tables)
	_, lacking, err := rehearsal.Rest(ctx)
	if err != nil {
		return nil, err
	}
	failures := make([]paths.Failure, len(s.failures))
	for i := range failures {
		f := &s.failures[i]
		failures[i] = paths.Failure{Links: f.links, Dead: f.dead, Lost: func(service *plan.Service) bool {
			name := wholeName(s.Plan, service)
			_, lost := slices.BinarySearch(f.Lost, name)
			return lost && !slices.Contains(f.Unpaired, name)
		}}
	}
	shortages, err := rehearsal.Fail(ctx, failures)
	for i, short := range shortages {
		f := &s.failures[i]
		// Of a pair that is left one route, Lost has a half already.
		named := shortageOf(s.Plan, short)
		spared := slices.DeleteFunc(slices.Clone(f.Unpaired), func(name string) bool {
			return slices.ContainsFunc(short.Stopped, func(half plan.Service) bool {
				return wholeName(s.Plan, &half) == name && slices.Contains(named.NoRoom, strings.TrimSuffix(name, half.Name)+half.DiverseFrom())
			})
		})
		f.Shortage = named.without(slices.Concat(f.Lost, spared))
	}
	return wholeNames(s.Plan, lacking), err
}

// without leaves out some services, which are known to stop for want of a route.
func (s Shortage) without(stopped []string) Shortage {
	if s.NoRoom = Beyond(stopped, s.NoRoom); len(s.NoRoom) == 0 {
		return Shortage{}
	}
	return s
}

// shortage returns what Rehearse found.
func (p *Proposal) shortage() Shortage { return Shortage{p.room.GetOverbooked(), p.room.GetNoRoom()} }

func shortageOf(p *plan.Plan, short paths.Shortage) Shortage {
	named := Shortage{NoRoom: wholeNames(p, short.Stopped)}
	for _, id := range short.Overbooked {
		named.Overbooked = append(named.Overbooked, p.LinkText(p.Link(id)))
	}
	slices.Sort(named.Overbooked)
	return named
}

// wholeName returns that of one of a view's services: an application's is APPLICATION/NAME.
func wholeName(p *plan.Plan, s *plan.Service) string {
	if s.Owner == 0 {
		return s.Name
	}
	return p.Grant(s.Owner).Name + "/" + s.Name
}

func wholeNames(p *plan.Plan, services []plan.Service) (names []string) {
	for i := range services {
		names = append(names, wholeName(p, &services[i]))
	}
	slices.Sort(names)
	return names
}
