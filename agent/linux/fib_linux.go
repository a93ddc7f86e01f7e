package linux

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var fibGroups = []uint32{
	unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_MPLS_ROUTE, unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV6_RULE,
	unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_NEXTHOP, unix.RTNLGRP_IPV4_NETCONF, unix.RTNLGRP_IPV6_NETCONF,
}

// confirmAfter is the time until a survey is repeated. The kernel may tell of a change before it has removed the
// routes that go with it, and a survey is no snapshot.
const confirmAfter = time.Second

// flowSink is the part of an agent that hears of flows.
type flowSink interface {
	SetFlow(*pb.Flow, agent.Tag) error
	DeleteFlow(*pb.Flow, agent.Tag) error
	Reconcile(agent.Tag)
}

// fib is the half of the driver that keeps a copy of the kernel's routes.
//
// It applies the events whose meaning is plain. Any other is a doubt, which a survey of all routes settles: the kernel
// says nothing of the routes that go with a link, an address or a next hop, and to foresee those would be to copy its code.
type fib struct {
	kernel  kernel
	agent   flowSink
	doubted chan struct{}

	mu       sync.Mutex
	devices  map[uint32]device
	policies []policy
	routes   map[target]route
	// newer has the targets that events have changed during a survey, which leaves them alone, and the last event's route.
	newer map[target]route
}

func newFIB(k kernel) *fib {
	return &fib{kernel: k, doubted: make(chan struct{}, 1), routes: map[target]route{}}
}

func (f *fib) Flows() iter.Seq[*pb.Flow] {
	f.mu.Lock()
	defer f.mu.Unlock()
	policies, routes := f.policies, maps.Clone(f.routes)
	return func(yield func(*pb.Flow) bool) {
		for _, p := range policies {
			if p.table == 0 && !yield(p.ownFlow()) {
				return
			}
		}
		for t, r := range routes {
			for _, p := range policies {
				if flow := p.routeFlow(t, r); flow != nil && !yield(flow) {
					return
				}
			}
		}
		yield(rule.Router())
	}
}

// set gives a target its route, or the zero one, and reports whether that changes its ways. It needs the lock.
func (f *fib) set(t target, r route) bool {
	old := f.routes[t]
	if f.routes[t] = r; r == (route{}) {
		delete(f.routes, t)
	}
	if r.ways == old.ways {
		return false
	}
	for _, p := range f.policies { // The agent logs any flow that is malformed when it next lists them.
		if flow := p.routeFlow(t, r); flow != nil {
			_ = f.agent.SetFlow(flow, 0)
		} else if flow := p.routeFlow(t, old); flow != nil {
			_ = f.agent.DeleteFlow(flow, 0)
		}
	}
	return true
}

func (f *fib) doubt() {
	wake.Signal(f.doubted)
}

func (f *fib) hear(m netlink.Message) {
	if m.Header.Type != unix.RTM_NEWROUTE && m.Header.Type != unix.RTM_DELROUTE || !f.apply(m) {
		f.doubt()
	}
}

// apply takes a route's event, unless that leaves a doubt.
func (f *fib) apply(m netlink.Message) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	t, r, whole, err := parseRoute(m.Data, f.devices)
	if err != nil || t.table == 0 {
		return err == nil
	}
	if _, mixed := f.routes[t.twin()]; mixed {
		return false
	}
	old, known := f.routes[t]
	replaces := m.Header.Flags&netlink.Replace != 0 && r.metric == old.metric && !old.rivals
	repeats := r == old && (m.Header.Type == unix.RTM_DELROUTE || m.Header.Flags&netlink.Excl != 0)
	if known && (!whole || !replaces && !repeats) {
		old.rivals = true
		f.routes[t] = old
		return false
	}
	if f.newer != nil {
		f.newer[t] = r
	}
	if m.Header.Type == unix.RTM_DELROUTE {
		r = route{}
	}
	f.set(t, r)
	return whole
}

// settle surveys after each doubt, and then until a survey finds nothing new. Surveys take half of a core at most.
func (f *fib) settle(ctx context.Context) error {
	var confirm <-chan time.Time
	for {
		doubted := false
		select {
		case <-ctx.Done():
			return nil
		case <-f.doubted:
			doubted = true
		case <-confirm:
		}
		start := time.Now()
		changed, err := f.survey()
		if err != nil {
			return err
		}
		took := time.Since(start)
		f.kernel.log.Debug("read all routes", "took", took, "changed", changed)
		if doubted || changed {
			confirm = time.After(confirmAfter)
		}
		time.Sleep(took)
	}
}

// survey reads all routes and rules, and reports whether any route was news. Events are applied meanwhile.
func (f *fib) survey() (changed bool, _ error) {
	devices, err := f.kernel.devices()
	if err != nil {
		return false, err
	}
	policies, err := f.kernel.policies(devices)
	if err != nil {
		return false, err
	}
	f.mu.Lock()
	f.devices, f.newer = devices, map[target]route{}
	expected := len(f.routes)
	f.mu.Unlock()
	found, err := f.kernel.routes(devices, expected)
	return err == nil && f.adopt(found, policies), err
}

func (f *fib) adopt(found map[target]route, policies []policy) (changed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for t, r := range found {
		if told, overtaken := f.newer[t]; overtaken { // The event tells nothing of the target's other routes.
			changed = changed || r.rivals || r.metric != told.metric
		} else {
			changed = f.set(t, r) || changed
		}
	}
	for t := range f.routes {
		_, overtaken := f.newer[t]
		if _, ok := found[t]; !ok && !overtaken {
			changed = f.set(t, route{}) || changed
		}
	}
	old := f.policies
	if f.policies, f.newer = policies, nil; old != nil && !slices.Equal(old, policies) {
		f.agent.Reconcile(0)
	}
	return changed
}
