package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const readerKeys = 5

// reader is one long-lived client.Client, with an address of its own.
type reader struct {
	*client.Client
	name      string
	mirror    bool
	lastFresh atomic.Int64
}

var readers []*reader

func connect(name string, key int, last byte, mirror *seat) *reader {
	options := []client.Option{client.WithDial(dialFrom(netip.AddrFrom4([4]byte{10, 8, 0, last}))), client.WithAlarm(func(err error) {
		if lie := new(client.LieError); errors.As(err, &lie) {
			add(&rec.Blamed, fmt.Sprintf("%s is called a liar by %s at %v: %v", lie.Controller, name, now(), lie.Err))
		} else {
			add(&rec.Alarms, fmt.Sprintf("client %s at %v: %v", name, now(), err))
		}
	})}
	if mirror != nil {
		options = append(options, client.WithMirror(fmt.Sprint(mirror.ip, ":7480")))
	}
	return &reader{Client: get(client.New(string(file(fmt.Sprint("r", key), "key")), file("t/trust"), options...)), name: name, mirror: mirror != nil}
}

func (r *reader) run(ctx context.Context, rng *rand.Rand) {
	for ; ctx.Err() == nil; time.Sleep(*think) {
		q := &Read{Kind: pick(rng, "link", "link", "switch", "flows", "services", "routes", "routes", "network", "plan")}
		mu.Lock()
		recent, old := rec.Receipts[len(rec.Receipts)-1].Version, uint64(0)
		if len(rec.Reads) > 0 {
			old = pick(rng, rec.Reads...).Version
		}
		mu.Unlock()
		switch rng.IntN(10) {
		case 0:
			q.Linearizable = true
		case 1:
			q.AtLeast = recent
		case 2:
			if !r.mirror && q.Kind != "services" && q.Kind != "routes" {
				q.From = pick(rng, r.Membership().Names...)
			} else if r.mirror && q.Kind != "services" && rng.IntN(6) == 0 {
				q.At = old
			}
		case 3:
			if r.mirror && old != 0 && rng.IntN(10) == 0 {
				r.diff(ctx, old)
			}
		}
		if r.ask(ctx, rng, q); q.Err == "" && q.Kind == "routes" {
			r.ask(ctx, rng, &Read{Kind: "network", At: q.Version})
		}
	}
}

// question asks each controller in turn for its own version, often enough to catch one that has just started.
func (r *reader) question(ctx context.Context, rng *rand.Rand) {
	for ctx.Err() == nil {
		for _, name := range r.Membership().Names {
			r.ask(ctx, rng, &Read{Kind: "link", From: name})
			time.Sleep(*think / 8)
		}
	}
}

func (r *reader) diff(ctx context.Context, from uint64) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if d, err := r.Diff(ctx, from, 0, true); err == nil {
		add(&rec.Diffs, Diff{d.From, delta(d.To, d.Differences)})
	}
}

func (r *reader) begin(q *Read) *Read {
	q.Client, q.Began, q.State, q.Streams = r.name, now(), newState(), map[int]Pos{}
	return q
}

func (r *reader) end(ctx context.Context, q *Read, err error) *Read {
	if q.Ended = now(); err != nil {
		q.Err, q.State = err.Error(), State{}
	} else if !q.Stale && q.From == "" && q.Kind != "watch" {
		r.lastFresh.Store(int64(q.Began))
	}
	if ctx.Err() == nil {
		add(&rec.Reads, q)
	}
	return q
}

func (r *reader) ask(outer context.Context, rng *rand.Rand, q *Read) *Read {
	ctx, cancel := context.WithTimeout(outer, 10*time.Second)
	defer cancel()
	options := []client.ReadOption{client.At(q.At), client.AtLeast(q.AtLeast), client.From(q.From)}
	if q.Linearizable {
		options = append(options, client.Linearizable())
	}
	var err error
	r.begin(q)
	q.AsOf, err = r.answer(ctx, rng, q, options)
	return r.end(outer, q, err)
}

func (r *reader) answer(ctx context.Context, rng *rand.Rand, q *Read, options []client.ReadOption) (client.AsOf, error) {
	n := len(rec.LinksAt)
	at := rng.IntN(n)
	switch q.Kind {
	case "link":
		i := pick(rng, rec.LinksAt[at]...)
		l, asOf, err := r.Link(ctx, sw(at), port(i), options...)
		if q.Links[i] = linkV(l); errors.Is(err, client.ErrNotFound) {
			err = nil
		}
		return asOf, err
	case "switch":
		s, asOf, err := r.Switch(ctx, sw(at), options...)
		for _, i := range rec.LinksAt[at] {
			q.Links[i] = LinkV{}
		}
		q.note([]*client.Switch{s}, s.GetLinks())
		return asOf, err
	case "network":
		all, asOf, err := r.Network(ctx, options...)
		if q.noteNetwork(all); err == nil && rng.IntN(3) == 0 {
			if p, _, err := r.Plan(ctx, client.At(asOf.Version)); err == nil {
				q.Drains, q.HasPlan = p.Drains(), true
			}
		}
		return asOf, err
	case "plan":
		p, asOf, err := r.Plan(ctx, options...)
		if err == nil {
			q.Drains, q.HasPlan = p.Drains(), true
		}
		return asOf, err
	case "flows":
		flows, asOf, err := r.Flows(ctx, sw(at), options...)
		q.noteFlows(at, flows)
		return asOf, err
	case "all flows":
		flows := map[string][]*client.Flow{}
		asOf, err := r.AllFlows(ctx, func(name string, f *client.Flow) error { flows[name] = append(flows[name], f); return nil }, options...)
		for i := range n {
			q.noteFlows(i, flows[sw(i)])
		}
		return asOf, err
	case "routes":
		if rng.IntN(3) == 0 {
			dst, avoid := rng.IntN(n), rng.IntN(n)
			if avoid == at || avoid == dst {
				avoid = -1
			}
			var around *client.Avoid
			if avoid >= 0 {
				around = &client.Avoid{Switches: []string{sw(avoid)}}
			}
			found, err := r.RouteAround(ctx, sw(at), sw(dst), around, options...)
			q.Routes = []Route{{at, dst, avoid, found.Cost, found.Path, found.Ports}}
			return found.AsOf, err
		}
		pairs := make([]client.Pair, 6)
		for i := range pairs {
			pairs[i] = client.Pair{Src: sw(rng.IntN(n)), Dst: sw(rng.IntN(n))}
		}
		routes, err := r.Routes(ctx, pairs, options...)
		if err != nil {
			return client.AsOf{}, err
		}
		for i, found := range routes {
			q.Routes = append(q.Routes, Route{number(pairs[i].Src), number(pairs[i].Dst), -1, found.Cost, found.Path, found.Ports})
		}
		return routes[0].AsOf, nil
	}
	if q.App == "" {
		q.App = pick(rng, apps...).name
	}
	list, asOf, err := r.ListServices(ctx, q.App, options...)
	q.Standings = map[string]Standing{}
	for _, s := range list {
		q.Standings[q.App+"/"+s.Name] = standingOf(s)
		listed := serviceOf(&pb.ServiceSpec{
			Prefix: s.Prefix, From: &pb.ServiceEnd{Switch: s.From, Port: s.FromPort, Vlan: s.FromVlan}, To: &pb.ServiceEnd{Switch: s.To, Port: s.ToPort, Vlan: s.ToVlan}, Constraints: s.Constraints,
		}, s.Revision)
		listed.Bandwidth = s.Bandwidth
		q.Services[q.App+"/"+s.Name] = listed
	}
	return asOf, err
}

func linkV(l *client.Link) LinkV {
	if l == nil {
		return LinkV{}
	}
	return LinkV{l.Cost, l.Floor, l.Up, l.Usable, l.Quarantined, l.Unvouched, l.StillUpAt, l.UnsteadyUntil.AsTime().UnixMicro()}
}

func switchV(s *client.Switch) SwitchV {
	if s == nil {
		return SwitchV{}
	}
	return SwitchV{s.Region, s.Role, s.KeyGeneration, s.Revoked, s.Drained, s.Silent, s.Absent, s.FlowsFull, s.Contested, s.Restored}
}

func (q *Read) note(switches []*client.Switch, links []*client.Link) {
	for _, l := range links {
		if i := number(l.GetAPort()); i < 0 || i >= len(rec.Links) || l.APort != l.BPort || rec.Links[i].beyond(number(l.A)) != number(l.B) {
			q.Strays = append(q.Strays, l.String())
		} else {
			q.Links[i] = linkV(l)
		}
	}
	for _, s := range switches {
		q.Switches[number(s.GetName())], q.Streams[number(s.GetName())] = switchV(s), Pos{s.GetBoot(), s.GetSeq()}
	}
}

func (q *Read) noteNetwork(all client.Network) {
	for i := range rec.Links {
		q.Links[i] = LinkV{}
	}
	for i := range 16 {
		q.Policies[region(i/4)+">"+region(i)] = ""
	}
	for _, p := range all.Policies {
		q.Policies[p.FromRegion+">"+p.ToRegion] = p.ViaRole
	}
	q.note(all.Switches, all.Links)
}

func (q *Read) noteFlows(at int, flows []*client.Flow) {
	for slot := range slots {
		q.Flows[rec.slot(at, slot)] = 0
	}
	for _, f := range flows {
		switch {
		case f.Table == 1 && f.Priority < slots:
			q.Flows[rec.slot(at, int(f.Priority))] = f.Cookie
		case f.Table == lootTable:
			q.Loot = append(q.Loot, at)
		case f.Entry == "":
			q.Strays = append(q.Strays, f.String())
		}
	}
}

func delta(version uint64, all []*client.Difference) Delta {
	d := Delta{version, newState(), newState()}
	for _, x := range all {
		if l := x.GetLink(); l != nil {
			i := max(number(l.Before.GetAPort()), number(l.After.GetAPort()))
			d.Before.Links[i], d.After.Links[i] = linkV(l.Before), linkV(l.After)
		} else if s := x.GetSwitch(); s != nil {
			i := number(s.After.GetName())
			d.Before.Switches[i], d.After.Switches[i] = switchV(s.Before), switchV(s.After)
		} else if p := x.GetPolicy(); p != nil {
			some := p.Before
			if some == nil {
				some = p.After
			}
			key := some.FromRegion + ">" + some.ToRegion
			d.Before.Policies[key], d.After.Policies[key] = p.Before.GetViaRole(), p.After.GetViaRole()
		} else if f := x.GetFlow(); f != nil && max(f.Before.GetTable(), f.After.GetTable()) == 1 {
			i := rec.slot(number(f.Switch), int(max(f.Before.GetPriority(), f.After.GetPriority())))
			d.Before.Flows[i], d.After.Flows[i] = f.Before.GetCookie(), f.After.GetCookie()
		} else if s := x.GetService(); s != nil && s.Application != "" {
			key := s.Application + "/" + max(s.Before.GetName(), s.After.GetName())
			d.After.Services[key] = serviceOf(s.After, s.Revision)
		}
	}
	return d
}

// watch follows a local copy, or the mirror, and starts again whenever it is told to.
func (r *reader) watch(ctx context.Context, rng *rand.Rand, fresh *atomic.Int64) {
	var local *client.Copy
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		var base *Read
		var updates iter.Seq2[client.Update, error]
		if r.mirror {
			if base = r.ask(ctx, rng, &Read{Kind: "network"}); base.Err == "" {
				flows := r.ask(ctx, rng, &Read{Kind: "all flows", At: base.Version})
				both := *base
				both.Flows, base = flows.Flows, &both
			}
			updates = r.Watch(ctx, base.AsOf, true)
		} else {
			if local == nil {
				if local, _ = r.Copy(ctx); local == nil {
					continue
				}
				defer local.Close()
				go func() {
					for ; ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
						q := r.begin(&Read{Kind: "sync", Linearizable: true})
						var err error
						q.AsOf, err = local.Sync(ctx)
						r.end(ctx, q, err)
						q = r.begin(&Read{Kind: "copy"})
						all, asOf, err := local.Network()
						q.AsOf = asOf
						q.noteNetwork(all)
						r.end(ctx, q, err)
					}
				}()
			}
			base = r.begin(&Read{Kind: "copy"})
			all, asOf, err := local.Network()
			base.AsOf = asOf
			base.noteNetwork(all)
			r.end(ctx, base, err)
			updates = local.Watch(ctx, asOf)
		}
		if base.Err != "" {
			continue
		}
		w := &Watch{Who: r.name, Base: base, Until: base.Version}
		add(&rec.Watches, w)
		q := &Read{Kind: "watch", Client: r.name, Span: Span{Began: now()}}
		for u, err := range updates {
			if err != nil {
				if w.Ended = err.Error(); ctx.Err() == nil {
					logf("   %s's watch ends: %.200v", r.name, err)
				}
				break
			}
			if q.AsOf, q.Overtaken = u.AsOf, u.Overtaken; !u.Stale || u.Overtaken {
				fresh.Store(int64(now()))
			}
			r.end(ctx, q, nil) // This comes before the wait for the lock, which would count against the update's freshness.
			mu.Lock()
			if w.Until = u.Version; len(u.Differences) > 0 {
				w.Deltas = append(w.Deltas, delta(u.Version, u.Differences))
			}
			mu.Unlock()
			q = &Read{Kind: "watch", Client: r.name, Span: Span{Began: now()}}
		}
	}
}

// readArchive lists all writes, all changes of the plan, and the stories of some links.
func (r *reader) readArchive(ctx context.Context, rng *rand.Rand, version uint64, keep bool) error {
	var archived []Archived
	var logged []Logged
	var stories []Story
	pages := func(ask func(before uint64) (client.History, error), take func(*client.LinkEvent)) error {
		for before, more := uint64(0), true; more; more = before != 0 {
			h, err := ask(before)
			if err != nil {
				return err
			}
			if h.Version < version {
				return fmt.Errorf("%s is at version %d of %d", r.name, h.Version, version)
			} else if len(h.Missing) > 0 && keep {
				return fmt.Errorf("%s lacks %v", r.name, h.Missing)
			}
			for _, e := range h.Events {
				take(e)
			}
			before = h.Next
		}
		return nil
	}
	err := pages(func(before uint64) (client.History, error) { return r.PlanHistory(ctx, before, 500) }, func(e *client.LinkEvent) {
		for _, x := range e.Evidence {
			if x.Change != nil && !x.Change.OnCall {
				logged = append(logged, Logged{x.Change.Note, e.Version})
			}
		}
	})
	for _, a := range apps {
		if err == nil {
			err = pages(func(before uint64) (client.History, error) { return r.WriteHistory(ctx, a.name, "", before, 500) }, func(e *client.LinkEvent) {
				for _, x := range e.Evidence {
					archived = append(archived, Archived{a.name, x.Write.Number, e.Version, fromWire(x.Write.Operations), int32(x.Outcome.GetResult()),
						x.Write.Nonce, sha256.Sum256(x.Entry), x.Outcome.GetSuperseded()})
				}
			})
		}
	}
	for range 4 {
		if s := (Story{Who: r.name, Link: rng.IntN(len(rec.Links)), Version: version, Events: map[uint64]LinkV{}}); err == nil {
			err = pages(func(before uint64) (client.History, error) {
				return r.History(ctx, sw(rec.Links[s.Link].Ends[0]), port(s.Link), before, 500)
			}, func(e *client.LinkEvent) {
				if !e.StateUnknown {
					s.Events[e.Version] = linkV(e.Link)
				}
			})
			stories = append(stories, s)
		}
	}
	if err == nil {
		rec.Archived, rec.Logged, rec.Stories = archived, logged, append(rec.Stories, stories...)
	}
	return err
}

// hold keeps a version for a while, and reads it again and again.
func (r *reader) hold(ctx context.Context, rng *rand.Rand) {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		asOf, err := r.Hold(ctx)
		for t0 := now(); err == nil && ctx.Err() == nil && now() < t0+20*time.Second; time.Sleep(500 * time.Millisecond) {
			q := r.ask(ctx, rng, &Read{Kind: pick(rng, "link", "network", "routes", "flows"), At: asOf.Version})
			if ctx.Err() == nil {
				add(&rec.Calls, Call{q.Span, "held-" + q.Kind, q.Err})
			}
		}
		if err == nil {
			r.Release(asOf.Version)
		} else if ctx.Err() == nil {
			add(&rec.Calls, Call{Span{now(), now()}, "hold", err.Error()})
		}
	}
}
