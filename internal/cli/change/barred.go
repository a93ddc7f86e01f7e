package change

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// start is an application's services that begin at a switch and name no port there. They share their bars.
type start struct {
	owner ident.Application
	sw    ident.Switch
}

func startOf(s plan.Service) (start, bool) {
	return start{s.Owner, s.From}, s.Owner != 0 && s.In.Port == "" && !s.Displaced()
}

// barsOf returns the ports that each start is barred from under a plan.
func barsOf(p *plan.Plan, services []plan.Service) map[start][]string {
	bars := map[start][]string{}
	for _, s := range services {
		at, portless := startOf(s)
		if _, known := bars[at]; portless && !known && p.Switch(max(s.From, s.To)) != nil && lawful.Undercuts(p, p.Switch(s.From).Region, p.Switch(s.To).Region) {
			bars[at] = lawful.BarredPorts(p, s.Owner, s.From)
		}
	}
	return bars
}

// barred names the services that the change bars from one more port.
func (p *Proposal) barred(services []plan.Service) (names []string) {
	were, more := barsOf(p.Base, services), map[start]bool{}
	for at, ports := range barsOf(p.Next, services) {
		more[at] = len(Beyond(were[at], ports)) > 0
	}
	for _, s := range services {
		if at, portless := startOf(s); portless && more[at] {
			names = append(names, s.Name)
		}
	}
	return names
}
