package client

import (
	"context"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// PortName names a port of a switch.
type PortName = pb.PortName

// Fences says which links and switches carry routes, but no service.
type Fences struct {
	// Shut has the planned ports at which a fence has no gate.
	Shut []*PortName
	// ReportOnly has the switches whose agents install nothing. No fence opens towards one.
	ReportOnly map[string]bool
	// Crowded has those with so many flows under Cairn's cookies that no new path may cross them.
	Crowded map[string]bool
}

// Fences reads the fence of every switch.
func (c *Client) Fences(ctx context.Context, options ...ReadOption) (all Fences, asOf AsOf, err error) {
	asOf, err = c.aboutPlan(ctx, options, func(ctx context.Context, h head, p *plan.Plan, _ stamp) error {
		fences := make([]rule.Fence, p.NumSwitches())
		err := scanMany(ctx, c, h, rangesOf(p.NumSwitches(), lookup.FenceRange), undecoded, func(e merkle.Entry) error {
			flow, err := fact.DecodeFlow(e.Key, e.Value)
			if sw, _, _ := fact.Owner(e.Key); err == nil {
				fences[sw].Count(flow, 1)
			}
			return err
		})
		if err != nil {
			return err
		}
		all = Fences{ReportOnly: map[string]bool{}}
		for sw := range ident.Switch(p.NumSwitches()) {
			if fences[sw].ReportsOnly() {
				all.ReportOnly[p.Switch(sw).Name] = true
			}
			for _, link := range p.LinksOf(sw) {
				if port := p.Link(link).From(sw).Port; fences[sw].Shuts(port) {
					all.Shut = append(all.Shut, &PortName{Switch: p.Switch(sw).Name, Port: port})
				}
			}
		}
		all.Crowded, err = c.crowded(ctx, h, p)
		return err
	})
	return all, asOf, err
}

// crowded reads the flows of only those switches that have enough in all.
func (c *Client) crowded(ctx context.Context, h head, p *plan.Plan) (map[string]bool, error) {
	ever, own, crowded := p.ServicesEver(), map[ident.Switch]int{}, map[string]bool{}
	ring, _, err := c.scan(ctx, h, []merkle.Range{merkle.Prefix(fact.RingKey())})
	if err != nil {
		return nil, err
	}
	for _, e := range ring {
		ever += fact.DecodeRing(e.Value).Peak
	}
	var spans []merkle.Range
	streams := rangesOf(p.NumSwitches(), func(sw ident.Switch) merkle.Range { return merkle.Prefix(fact.AppendStreamKey(nil, sw)) })
	err = scanMany(ctx, c, h, streams, undecoded, func(e merkle.Entry) error {
		stream, err := fact.DecodeStream(e.Value)
		if sw, _, _ := fact.Owner(e.Key); view.Crowded(int(stream.Flows), ever) {
			both := view.OwnSpans(sw)
			spans = append(spans, both[:]...)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return crowded, scanMany(ctx, c, h, spans, undecoded, func(e merkle.Entry) error {
		flow, err := fact.DecodeFlow(e.Key, e.Value)
		if sw, _, _ := fact.Owner(e.Key); err == nil && fact.Cairns(flow.Cookie) {
			if own[sw]++; view.Crowded(own[sw], ever) {
				crowded[p.Switch(sw).Name] = true
			}
		}
		return err
	})
}
