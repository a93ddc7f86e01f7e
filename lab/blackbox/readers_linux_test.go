package blackbox

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/cairn-sdn/cairn/client"
)

// reader is one client.Client, which asks one question at a time.
type reader struct {
	*cluster
	id     int
	client *client.Client
	rng    *rand.Rand
}

func (c *cluster) connect(options ...client.Option) *client.Client {
	cl := get(client.New(string(c.file("t/key")), c.file("t/trust"), append(options, client.WithAlarm(func(err error) {
		if lie := new(client.LieError); errors.As(err, &lie) {
			add(c.record, &c.Blamed, fmt.Sprintf("%s is called a liar at %v: %v", lie.Controller, now(), lie.Err))
		} else {
			add(c.record, &c.Alarms, fmt.Sprintf("a client at %v: %v", now(), err))
		}
	}))...))
	c.t.Cleanup(cl.Close)
	return cl
}

func (r *reader) run(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		q := read{Kind: pick(r.rng, []string{"link", "switch", "flows", "services", "routes"})}
		switch r.rng.IntN(8) {
		case 0, 1:
			q.Linearizable = true
		case 2:
			q.AtLeast = r.lastReceipt()
		case 3:
			if r.id != mirrorClient && q.Kind != "services" && q.Kind != "routes" {
				q.From = pick(r.rng, r.client.Membership().Names)
			}
		}
		if answer := r.ask(ctx, q); answer.Err == "" && q.Kind == "routes" {
			r.ask(ctx, read{Kind: "network", At: answer.Version}) // The judge works the routes out again from this.
		}
	}
}

func (r *reader) lastReceipt() (version uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.Receipts) > 0 {
		version = r.Receipts[len(r.Receipts)-1].Version
	}
	return version
}

func (r *reader) begin(q read) read {
	q.Client, q.Began, q.Facts, q.Streams = r.id, now(), map[int]uint64{}, map[int]uint64{}
	return q
}

func (r *reader) end(q read, err error) read {
	if q.Ended = now(); err != nil {
		q.Err = err.Error()
	}
	add(r.record, &r.Reads, q)
	return q
}

func (r *reader) ask(ctx context.Context, q read) read {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	options := []client.ReadOption{client.At(q.At), client.AtLeast(q.AtLeast), client.From(q.From)}
	if q.Linearizable {
		options = append(options, client.Linearizable())
	}
	var err error
	q = r.begin(q)
	q.AsOf, err = r.answer(ctx, &q, options)
	q.Cancelled = errors.Is(ctx.Err(), context.Canceled)
	return r.end(q, err)
}

func (r *reader) answer(ctx context.Context, q *read, options []client.ReadOption) (client.AsOf, error) {
	n := &r.Network
	sw := r.rng.IntN(len(n.LinksAt))
	switch q.Kind {
	case "link":
		l, asOf, err := r.client.Link(ctx, switchName(sw), portName(pick(r.rng, n.LinksAt[sw])), options...)
		q.noteLinks(n, l)
		return asOf, err
	case "switch":
		s, asOf, err := r.client.Switch(ctx, switchName(sw), options...)
		q.noteNetwork(n, client.Network{Switches: []*client.Switch{s}, Links: s.GetLinks()})
		return asOf, err
	case "network":
		all, asOf, err := r.client.Network(ctx, options...)
		q.noteNetwork(n, all)
		return asOf, err
	case "flows":
		flows, asOf, err := r.client.Flows(ctx, switchName(sw), options...)
		q.noteFlows(n, sw, flows)
		return asOf, err
	case "all flows":
		flows := map[string][]*client.Flow{}
		asOf, err := r.client.AllFlows(ctx, func(name string, f *client.Flow) error { flows[name] = append(flows[name], f); return nil }, options...)
		for sw := range n.LinksAt {
			q.noteFlows(n, sw, flows[switchName(sw)])
		}
		return asOf, err
	case "routes":
		pairs := make([]client.Pair, 4)
		for i := range pairs {
			pairs[i] = client.Pair{Src: switchName(sw), Dst: switchName(r.rng.IntN(len(n.LinksAt)))}
		}
		routes, err := r.client.Routes(ctx, pairs, options...)
		if err != nil {
			return client.AsOf{}, err
		}
		for i, found := range routes {
			q.Routes = append(q.Routes, route{pairs[i].Src, pairs[i].Dst, found.Cost, found.Path, found.Ports})
		}
		return routes[0].AsOf, nil
	case "services":
		q.Kind = pick(r.rng, grants).name
	}
	list, asOf, err := r.client.ListServices(ctx, q.Kind, options...)
	q.Services = map[string]services{q.Kind: {}}
	for _, s := range list {
		q.Services[q.Kind][s.Name] = service{s.Prefix, s.From, s.To, s.Revision}
	}
	return asOf, err
}

func (q *read) noteLinks(n *network, links ...*client.Link) {
	for _, l := range links {
		if i := number(l.GetAPort()); i < 0 || i >= len(n.Links) || l.APort != l.BPort || n.Links[i].beyond(number(l.A)) != number(l.B) {
			q.Strays = append(q.Strays, l.String())
		} else if q.Facts[i] = uint64(l.Cost); l.Unvouched {
			q.Unvouched = append(q.Unvouched, i)
		}
	}
}

func (q *read) noteNetwork(n *network, all client.Network) {
	q.noteLinks(n, all.Links...)
	for _, s := range all.Switches {
		q.Streams[number(s.GetName())] = position(s.GetBoot(), s.GetSeq())
	}
}

func (q *read) noteFlows(n *network, sw int, flows []*client.Flow) {
	for slot := range slots {
		q.Facts[n.slot(sw, slot)] = 0
	}
	for _, f := range flows {
		if f.Table == ownTable && f.Priority < slots {
			q.Facts[n.slot(sw, int(f.Priority))] = f.Cookie
		} else if f.Entry == "" {
			q.Strays = append(q.Strays, f.String())
		}
	}
}

// watch follows a local copy. It records each link that differs, and now and then all that the differences add up to.
func (r *reader) watch(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if local, err := r.client.Copy(ctx); err == nil {
			r.follow(ctx, local)
			local.Close()
		}
	}
}

func (r *reader) follow(ctx context.Context, local *client.Copy) {
	first := r.begin(read{Kind: "copy", Linearizable: true})
	if _, err := local.Sync(ctx); err != nil {
		return
	}
	all, asOf, err := local.Network()
	first.AsOf, first.Linearizable = asOf, !asOf.Stale
	first.noteNetwork(&r.Network, all)
	sum := maps.Clone(r.end(first, err).Facts)
	q := r.begin(read{Kind: "watch"})
	for update, err := range local.Watch(ctx, asOf) {
		q.AsOf = update.AsOf
		for _, d := range update.Differences {
			if l := d.GetLink(); l != nil {
				q.noteLinks(&r.Network, l.After)
			}
		}
		if maps.Copy(sum, q.Facts); r.rng.IntN(20) == 0 {
			q.Facts = maps.Clone(sum)
		}
		r.end(q, err)
		q = r.begin(read{Kind: "watch"})
	}
}
