package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// layout caches Layout and ViasInto, among plans that are sure to have the same.
type layout struct {
	once sync.Once
	hash ident.Hash

	listing sync.Once
	into    map[string][]Role
}

// Layout returns a hash of all that Topology depends on, so that the work of preparing route
// searches survives changes of keys, drains and members. The first call reads every link.
func (p *Plan) Layout() ident.Hash {
	p.layout.once.Do(func() {
		h := sha256.New()
		b := binary.AppendUvarint(nil, uint64(p.NumSwitches()))
		for _, s := range p.switches.list {
			b = appendText(appendText(b, s.Region), string(s.Role))
		}
		b = binary.AppendUvarint(b, uint64(p.NumLinks()))
		for id := range uint32(p.NumLinks()) {
			h.Write(b)
			l := p.Link(id)
			b = appendText(appendText(b[:0], l.APort), l.BPort)
			for _, n := range [3]uint32{uint32(l.A), uint32(l.B), l.Floor} {
				b = binary.BigEndian.AppendUint32(b, n)
			}
		}
		for _, policy := range p.policies {
			b = appendText(appendText(appendText(b, policy.FromRegion), policy.ToRegion), string(policy.Via))
		}
		h.Write(b)
		p.layout.hash = ident.Hash(h.Sum(nil))
	})
	return p.layout.hash
}

// Content returns a hash of all that the plan says, drains aside. The operators' changes hold it, so
// a signer with no connection can rely on a copy of the plan from anyone: were the copy false, the
// cluster would refuse the change.
func (p *Plan) Content() ident.Hash {
	h, layout, head := sha256.New(), p.Layout(), p.head
	put := func(tag byte, record []byte) {
		h.Write(numbered(tag, uint32(len(record))))
		h.Write(record)
	}
	head.Latest, head.Drains, head.Withdrawals = Revision{}, nil, nil
	put(headTag, head.record())
	put(wiringTag, layout[:])
	for _, c := range p.controllers {
		put(memberTag, c.record())
	}
	for _, s := range p.switches.list {
		put(enrolmentTag, s.record())
	}
	for _, s := range p.services {
		put(serviceTag, s.Record())
	}
	for _, g := range p.grants {
		put(grantTag, g.record())
	}
	for _, a := range p.access {
		put(accessTag, a.record())
	}
	for _, d := range p.ducts {
		put(ductsTag, d.key())
		put(ductsTag, d.record())
	}
	for _, l := range p.limited {
		put(capacityTag, l.key())
		put(capacityTag, l.record())
	}
	for _, n := range p.lost {
		put(lostTag, n.key())
		put(lostTag, n.record())
	}
	return ident.Hash(h.Sum(nil))
}

func (p *Plan) sameLayout(old *Plan) bool {
	return p.SameWiring(old) && slices.Equal(p.policies, old.policies) &&
		(p.switches == old.switches || slices.EqualFunc(p.switches.list, old.switches.list, func(a, b *Switch) bool {
			return a.Region == b.Region && a.Role == b.Role
		}))
}

// Topology returns the plan as routing needs it, with the same ids of switches and links. A role's
// number is its place in netfile.Roles.
func (p *Plan) Topology() route.Topology {
	regions := map[string]uint32{}
	region := func(name string) uint32 {
		if _, ok := regions[name]; !ok {
			regions[name] = uint32(len(regions))
		}
		return regions[name]
	}
	role := func(r Role) route.Role { return route.Role(slices.Index(netfile.Roles, r)) }
	t := route.Topology{Switches: make([]route.Switch, p.NumSwitches()), Links: make([]route.Link, p.NumLinks())}
	for id, s := range p.switches.list {
		t.Switches[id] = route.Switch{Region: region(s.Region), Role: role(s.Role)}
	}
	for id, l := range p.wiring.links {
		t.Links[id] = route.Link{A: uint32(l.a), B: uint32(l.b)}
	}
	for _, policy := range p.policies {
		var roles []route.Role
		for _, r := range policy.Via.List() {
			roles = append(roles, role(r))
		}
		t.Policies = append(t.Policies, route.Policy{From: region(policy.FromRegion), To: region(policy.ToRegion), Via: roles[0], Then: roles[1:]})
	}
	return t
}
