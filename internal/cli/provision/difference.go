package provision

import (
	"context"
	"slices"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Difference is what it takes to make an application's saved services match a file. Each list of names is sorted.
type Difference struct {
	Created, Changed, Removed, Unchanged []string
	// Kept are the saved services that the file lacks, and that stay.
	Kept []string

	file, steps Batch
	// standing has those that are kept, and that hold their traffic.
	standing []*client.ServiceSpec
	// read has the version that was compared, and the highest revision in it.
	read client.Saved
}

// Compare sets a batch of puts beside every service that had been saved before the call. With prune, those that it lacks are to be removed.
func (b Batch) Compare(ctx context.Context, c *client.Client, key keys.Public[keys.Application], prune bool) (*Difference, error) {
	saved, asOf, err := c.ListServices(ctx, key.String(), client.Linearizable())
	if err != nil {
		return nil, err
	}
	d := &Difference{file: b, read: client.Saved{Version: asOf.Version}}
	rows := make(map[string]netfile.Service, len(b))
	for _, item := range b {
		rows[item.name()] = plan.SpecRow(item.Put)
	}
	same, h := make(map[string]bool, len(saved)), holdings{map[string]ident.Switch{}, map[traffic][]string{}}
	lowered := map[string]bool{}
	for _, s := range saved {
		d.read.Revision = max(d.read.Revision, s.Revision)
		spec := specOf(s)
		row, listed := rows[s.Name]
		same[s.Name] = row == plan.SpecRow(spec) && s.Reason != fabric.Displaced.Name()
		switch {
		case same[s.Name]:
			d.Unchanged = append(d.Unchanged, s.Name)
		case listed:
			d.Changed, lowered[s.Name] = append(d.Changed, s.Name), uint64(row.Bandwidth) < s.Bandwidth
			held, _ := h.trafficOf(spec)
			for _, t := range held {
				h.holders[t] = append(h.holders[t], s.Name)
			}
		case prune:
			d.Removed, d.steps = append(d.Removed, s.Name), append(d.steps, removal(s.Name))
		default:
			if d.Kept = append(d.Kept, s.Name); s.Reason != fabric.Displaced.Name() {
				d.standing = append(d.standing, spec)
			}
		}
	}
	var lowering, puts Batch // What one gives up of the grant's bandwidth, another may need.
	for _, item := range b {
		unchanged, exists := same[item.name()]
		if !exists {
			d.Created = append(d.Created, item.name())
		}
		if lowered[item.name()] {
			lowering = append(lowering, item)
		} else if !unchanged {
			puts = append(puts, item)
		}
	}
	slices.Sort(d.Created)
	d.steps = append(d.steps, append(lowering, puts...).freeingFirst(h)...)
	return d, nil
}

// Check finds whatever would be refused on the strength of the file, the kept services, the plan and the other owners' services.
func (d *Difference) Check(ctx context.Context, c *client.Client, key keys.Public[keys.Application]) error {
	if len(d.Created)+len(d.Changed) == 0 {
		return nil
	}
	return d.file.check(ctx, c, key, d.standing...)
}

// Save removes and puts only what differs. Its tally serves to wait for the whole file.
func (d *Difference) Save(ctx context.Context, c *client.Client, key keys.Private[keys.Application]) (Tally, error) {
	tally, err := d.steps.saveChecked(ctx, c, key, func() error { return d.Check(ctx, c, key.Public()) })
	if tally.compared = d.read.Revision; tally.Items == 0 {
		tally.Version, tally.last = d.read.Version, d.read
	}
	return tally, err
}

func removal(name string) Item { return Item{Operation: &client.Operation{Remove: name}} }

func specOf(s *client.ServiceStatus) *client.ServiceSpec {
	return &client.ServiceSpec{
		Name: s.Name, Prefix: client.WithBandwidth(s.Prefix, s.Bandwidth), ToMac: s.ToMac, Constraints: s.Constraints,
		From: &client.ServiceEnd{Switch: s.From, Port: s.FromPort, Vlan: s.FromVlan}, To: &client.ServiceEnd{Switch: s.To, Port: s.ToPort, Vlan: s.ToVlan},
	}
}

// traffic is an end of a service, or the claim of one.
type traffic struct {
	circuit plan.Circuit
	claim   string
}

// holdings says which of the services that change hold some traffic now. It numbers the switches as it meets them, and so needs no plan.
type holdings struct {
	switches map[string]ident.Switch
	holders  map[traffic][]string
}

// trafficOf returns what a service holds, and what no other may hold beside it.
func (h holdings) trafficOf(spec *client.ServiceSpec) (held, needed []traffic) {
	s, _ := plan.Numbering(func(name string) (ident.Switch, bool) { // The controllers refuse a bad one, in any order.
		if _, met := h.switches[name]; !met {
			h.switches[name] = ident.Switch(len(h.switches))
		}
		return h.switches[name], true
	}).ParseService(plan.SpecRow(spec))
	if !s.Line {
		claim := traffic{claim: string(s.Claim())}
		held, needed = append(held, claim), append(needed, claim)
	}
	for _, c := range s.Circuits() {
		held = append(held, traffic{circuit: c}, traffic{circuit: c.Any()})
		for _, rival := range c.Rivals() {
			needed = append(needed, traffic{circuit: rival})
		}
	}
	return held, needed
}

// freeingFirst orders puts so that each follows the one which gives up its traffic. Where several exchange theirs, one is removed first.
func (b Batch) freeingFirst(h holdings) (ordered Batch) {
	waiting, begun := make(map[string]Item, len(b)), map[string]bool{}
	for _, item := range b {
		waiting[item.name()] = item
	}
	var visit func(name string)
	visit = func(name string) {
		item, waits := waiting[name]
		if !waits {
			return
		}
		if begun[name] {
			ordered = append(ordered, removal(name))
			delete(waiting, name)
			return
		}
		begun[name] = true
		_, needed := h.trafficOf(item.Put)
		for _, t := range needed {
			for _, holder := range h.holders[t] {
				if holder != name {
					visit(holder)
				}
			}
		}
		ordered = append(ordered, item)
		delete(waiting, name)
	}
	for _, item := range b {
		visit(item.name())
	}
	return ordered
}
