package rig

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const writeEvery = 20 * time.Millisecond

// writer is a switch that adds one flow after another. Flow n has priority n, and tag n.
type writer struct {
	agent.NopObserver
	name  string
	agent *agent.Agent
	ports []agent.Port
	wires map[string]func(frame []byte)

	mu    sync.Mutex
	flows []*pb.Flow
	// saved lists the flows that it holds receipts for.
	saved []uint32
	// troubled lists the controllers that it has had a problem with.
	troubled []agent.Controller
}

func (w *writer) Ports() []agent.Port            { return w.ports }
func (w *writer) Send(port string, frame []byte) { w.wires[port](frame) }

func (w *writer) Flows() iter.Seq[*pb.Flow] {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Values(w.flows)
}

func (w *writer) Certified(tag agent.Tag, _ uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.saved = append(w.saved, uint32(tag))
}

func (w *writer) receipts() []uint32 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clip(w.saved)
}

// due lists the flows that the view must have: those with receipts, and all before them.
// A thief's boot voids the reports on their way, which are then signed again after later ones, so a robbed switch may have gaps.
func (r *Rig) due(w *writer) []uint32 {
	saved := w.receipts()
	if len(saved) == 0 || r.Robbed && w.name == "w1" {
		return saved
	}
	all := make([]uint32, slices.Max(saved))
	for i := range all {
		all[i] = uint32(i + 1)
	}
	return all
}

// lacks returns an error unless the flows, which are in order, include all that are due.
func lacks[F interface{ GetPriority() uint32 }](flows []F, due []uint32) error {
	for _, n := range due {
		if _, has := slices.BinarySearchFunc(flows, n, func(f F, n uint32) int { return cmp.Compare(f.GetPriority(), n) }); !has {
			return fmt.Errorf("flow %d of the %d that are due is not among the %d", n, len(due), len(flows))
		}
	}
	return nil
}

func (w *writer) Problem(with agent.Controller, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !slices.Contains(w.troubled, with) {
		w.troubled = append(w.troubled, with)
	}
}

func (w *writer) written() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return int64(len(w.flows))
}

func (w *writer) write(ctx context.Context) error {
	match := &pb.Match{Prefix: evidence.PrefixBytes(netip.MustParsePrefix("10.0.0.0/8"))}
	for ; ctx.Err() == nil; time.Sleep(writeEvery) {
		w.mu.Lock()
		flow := &pb.Flow{Priority: uint32(len(w.flows) + 1), Match: match}
		w.flows = append(w.flows, flow)
		err := w.agent.SetFlow(flow, agent.Tag(flow.Priority))
		w.mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

// StartSwitches starts an agent for each switch, with its links lit. Each adds 50 flows a second.
func (r *Rig) StartSwitches() {
	network := Network()
	for _, sw := range network.Switches {
		r.writers = append(r.writers, &writer{name: sw.Name, wires: map[string]func([]byte){}})
	}
	index := network.Index()
	for _, link := range network.Links {
		ends := link.Ends()
		for i, end := range ends {
			w, far := r.writers[index[end.Switch]], ends[1-i]
			w.ports = append(w.ports, agent.Port{Name: end.Name, Light: true, Cost: link.Cost})
			w.wires[end.Name] = func(frame []byte) { r.writers[index[far.Switch]].agent.Deliver(far.Name, frame) }
		}
	}
	for i, w := range r.writers {
		var err error
		w.agent, err = agent.New(agent.Config{Key: r.Switches[i], Trust: r.Lineage(), Driver: w, Observer: w, KeepAlive: agent.LightOnly})
		must.Pass(r.t, err)
	}
	for _, w := range r.writers {
		r.Go(w.agent.Run)
		r.Go(w.write)
	}
}

// AwaitSaved waits until every switch holds receipts for all that it has written so far, and more.
func (r *Rig) AwaitSaved() {
	r.t.Helper()
	goals := make([]int64, len(r.writers))
	for i, w := range r.writers {
		goals[i] = w.written() + 1
	}
	for i, w := range r.writers {
		r.Until(func() error {
			if saved := int64(len(w.receipts())); saved < goals[i] {
				return fmt.Errorf("%s has receipts for %d of %d flows", w.name, saved, goals[i])
			}
			return nil
		})
	}
}

// Troubled reports whether an agent has had to work around that controller, as for a forged receipt.
func (r *Rig) Troubled(by agent.Controller) bool {
	return slices.ContainsFunc(r.writers, func(w *writer) bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return slices.Contains(w.troubled, by)
	})
}

// CheckSaved waits until each of the controllers shows every flow that has a receipt, and gives the
// route through the firewall.
func (r *Rig) CheckSaved(names ...string) {
	r.t.Helper()
	for _, w := range r.writers {
		due := r.due(w)
		for _, name := range names {
			r.Until(func() error {
				flows, _, err := r.Client.Flows(r.t.Context(), w.name, client.From(name))
				if err = cmp.Or(err, lacks(flows, due)); err != nil {
					return fmt.Errorf("%s, of %s: %w", name, w.name, err)
				}
				return nil
			})
		}
	}
	for _, name := range names {
		r.AwaitRoute(client.From(name))
	}
}

// AwaitRoute waits until the client gives the route from w1 to e1 through the firewall. Any other
// route fails the test at once.
func (r *Rig) AwaitRoute(options ...client.ReadOption) {
	r.t.Helper()
	r.Until(func() error {
		want := []string{"w1", "w2", "fw", "e1"}
		route, err := r.Client.Route(r.t.Context(), "w1", "e1", options...)
		if r.Robbed && err == nil && !route.Found {
			if w1, _, _ := r.Client.Switch(r.t.Context(), "w1", options...); w1.GetContested() {
				want = want[1:]
				route, err = r.Client.Route(r.t.Context(), "w2", "e1", options...)
			}
		}
		switch {
		case err != nil:
			return err
		case route.Found && !slices.Contains(route.Path, "fw"):
			r.t.Fatalf("the route %v goes round the firewall", route.Path)
		case int64(route.Cost) != 10*int64(len(want)-1) || !slices.Equal(route.Path, want):
			return fmt.Errorf("the route is %v, at cost %d", route.Path, route.Cost)
		}
		return nil
	})
}

// CheckReceipts fails the test unless the view holds every flow that has a receipt.
func (r *Rig) CheckReceipts(v *view.View) {
	r.t.Helper()
	for _, w := range r.writers {
		id, _ := v.Plan().Named(w.name)
		due := r.due(w)
		if err := lacks(slices.Collect(v.Flows(id)), due); err != nil || len(due) == 0 {
			r.t.Fatalf("version %d, of %s, which has %d receipts: %v", v.Version(), w.name, len(due), err)
		}
	}
}
