package provision

import (
	"context"
	"slices"

	"github.com/cairn-sdn/cairn/client"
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
	same, holders := make(map[string]bool, len(saved)), map[traffic]string{}
	for _, s := range saved {
		d.read.Revision = max(d.read.Revision, s.Revision)
		spec := specOf(s)
		row, listed := rows[s.Name]
		same[s.Name] = row == plan.SpecRow(spec) && s.Reason != fabric.Displaced.Name()
		switch {
		case same[s.Name]:
			d.Unchanged = append(d.Unchanged, s.Name)
		case listed:
			d.Changed = append(d.Changed, s.Name)
			for _, t := range trafficOf(spec) {
				holders[t] = s.Name
			}
		case prune:
			d.Removed, d.steps = append(d.Removed, s.Name), append(d.steps, removal(s.Name))
		default:
			d.Kept = append(d.Kept, s.Name)
		}
	}
	var puts Batch
	for _, item := range b {
		unchanged, exists := same[item.name()]
		if !exists {
			d.Created = append(d.Created, item.name())
		}
		if !unchanged {
			puts = append(puts, item)
		}
	}
	slices.Sort(d.Created)
	d.steps = append(d.steps, puts.freeingFirst(holders)...)
	return d, nil
}

// Check finds whatever would be refused on the strength of the file and the plan alone.
func (d *Difference) Check(ctx context.Context, c *client.Client, key keys.Public[keys.Application]) error {
	if len(d.Created)+len(d.Changed) == 0 {
		return nil
	}
	return d.file.check(ctx, c, key)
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
		Name: s.Name, Prefix: s.Prefix, ToMac: s.ToMac, Constraints: s.Constraints,
		From: &client.ServiceEnd{Switch: s.From, Port: s.FromPort, Vlan: s.FromVlan}, To: &client.ServiceEnd{Switch: s.To, Port: s.ToPort, Vlan: s.ToVlan},
	}
}

// traffic is what only one service at a time can take.
type traffic struct {
	prefix, sw, port string
	vlan             uint32
}

func trafficOf(s *client.ServiceSpec) (taken []traffic) {
	ends := []*client.ServiceEnd{s.From}
	if !plan.SpecRow(s).Prefix.IsValid() { // An Ethernet line takes frames at both.
		ends = append(ends, s.To)
	}
	for _, end := range ends {
		taken = append(taken, traffic{s.Prefix, end.Switch, end.Port, end.Vlan})
	}
	return taken
}

// freeingFirst orders puts so that each follows the one which gives up its traffic. Where several exchange theirs, one is removed first.
func (b Batch) freeingFirst(holders map[traffic]string) (ordered Batch) {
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
			return
		}
		begun[name] = true
		for _, t := range trafficOf(item.Put) {
			if holders[t] != name {
				visit(holders[t])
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
