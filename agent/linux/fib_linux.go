package linux

import (
	"iter"
	"maps"
	"sync"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var fibGroups = []uint32{
	unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_MPLS_ROUTE, unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV6_RULE,
	unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_NEXTHOP, unix.RTNLGRP_IPV4_NETCONF, unix.RTNLGRP_IPV6_NETCONF,
	unix.RTNLGRP_TC,
}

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

	// neighbourly keeps neighbours' events waiting while they are listed. It is taken before mu, and the stations change only under both.
	neighbourly sync.Mutex

	mu       sync.Mutex
	devices  map[uint32]device
	policies []policy
	routes   map[target]route
	// newer has the targets that events have changed during a survey, which leaves them alone, and the last event's route.
	newer  map[target]route
	traits traits
	// expiry is when the first lifetime ends that the last survey found, if it found any. Only surveys use it.
	expiry time.Time
	// unreadable has what the last survey of traits could not read. Only surveys use it.
	unreadable map[string]bool
}

func newFIB(k kernel) *fib {
	return &fib{kernel: k, doubted: make(chan struct{}, 1), routes: map[target]route{}, unreadable: map[string]bool{}, traits: newTraits()}
}

func (f *fib) Flows() iter.Seq[*pb.Flow] {
	f.mu.Lock()
	defer f.mu.Unlock()
	policies, routes, traits := f.policies, maps.Clone(f.routes), f.traits.told
	return func(yield func(*pb.Flow) bool) {
		for trait := range traits {
			if !yield(trait.Flow()) {
				return
			}
		}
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
		yield(foreign.Fact{Trait: foreign.IsRouter}.Flow())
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
	f.traits.count(t, old, -1)
	f.traits.count(t, r, +1)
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
	f.tellTraits()
	return whole && r.lifetime == 0
}
