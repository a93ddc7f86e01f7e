package plan

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// MaxGrants bounds the applications that a plan has had.
const MaxGrants = 4096

// These bound a grant's record. The proof of a forged write holds it, and has room for the largest scope with some hundred keys.
const maxScope, maxGenerations = 16 << 10, 2048

// Quota bounds what an application, or a thief of its key, can take up.
type Quota struct {
	// Services bounds all of its services, and PerSwitch those with an end at one switch.
	Services, PerSwitch int
	// Rate is in operations a second. Writes past it wait.
	Rate int
	// Bandwidth, unless 0, bounds the sum of its services', and each must have one.
	Bandwidth Rate
}

// DefaultQuota stands in for each figure that a grant leaves out.
var DefaultQuota = Quota{Services: 10_000, PerSwitch: 1000, Rate: 1000}

// MaxQuota is the most that a grant may give.
var MaxQuota = Quota{Services: 1 << 24, PerSwitch: 1 << 24, Rate: 1_000_000}

// Site is a part of an application's scope. A zero field allows any.
type Site struct {
	Region, Switch, Port string
	FirstVLAN, LastVLAN  uint32
}

// Grant is what the operators allow an application.
type Grant struct {
	ID   ident.Application
	Name string
	// Generation counts the keys that it has had. Only the last may write, and not once it is Revoked.
	Generation uint32
	Revoked    bool
	// Sites and Prefixes are its scope. An empty list allows any.
	Sites    []Site
	Prefixes []netip.Prefix
	Quota    Quota

	keys []*keys.Verifier[keys.Application]
}

// Key returns the key of a generation, or nil. The grant may be nil.
func (g *Grant) Key(generation uint32) *keys.Verifier[keys.Application] {
	if g == nil || generation == 0 || generation > g.Generation {
		return nil
	}
	return g.keys[generation-1]
}

// Grants returns every application that the plan has had, by number.
func (p *Plan) Grants() []*Grant { return p.grants }

// Grant returns an application's grant, or nil.
func (p *Plan) Grant(id ident.Application) *Grant {
	if id == 0 || int(id) > len(p.grants) {
		return nil
	}
	return p.grants[id-1]
}

// GrantNamed returns the grant of the application with a name, or nil.
func (p *Plan) GrantNamed(name string) *Grant { return p.Grant(p.granted[name]) }

// GrantWithKey returns the grant that a key may write under, or nil.
func (p *Plan) GrantWithKey(key [keys.PublicSize]byte) *Grant {
	for _, g := range p.grants {
		if !g.Revoked && g.Key(g.Generation).Public().Array() == key {
			return g
		}
	}
	return nil
}

// Wire returns the edit that restates the grant, and keeps its key.
func (g *Grant) Wire() *pb.PlanGrant {
	wire := &pb.PlanGrant{
		Name: g.Name, Revoked: g.Revoked,
		Services: WireCount(g.Quota.Services), ServicesPerSwitch: WireCount(g.Quota.PerSwitch), Rate: WireCount(g.Quota.Rate), Bandwidth: uint64(g.Quota.Bandwidth),
	}
	for _, s := range g.Sites {
		wire.Sites = append(wire.Sites, &pb.PlanSite{Region: s.Region, Switch: s.Switch, Port: s.Port, FirstVlan: s.FirstVLAN, LastVlan: s.LastVLAN})
	}
	for _, prefix := range g.Prefixes {
		wire.Prefixes = append(wire.Prefixes, evidence.PrefixBytes(prefix))
	}
	return wire
}

func (g *Grant) record() []byte {
	wire := g.Wire()
	for _, key := range g.keys {
		wire.Key = append(wire.Key, key.Public().Bytes()...)
	}
	return encode(wire)
}

// parseGrant gives the grant the keys that it had, and then those in wire.
func parseGrant(id ident.Application, had []*keys.Verifier[keys.Application], wire *pb.PlanGrant) (*Grant, error) {
	g := &Grant{ID: id, Name: wire.Name, Revoked: wire.Revoked, keys: slices.Clone(had), Quota: Quota{
		cmp.Or(int(wire.Services), DefaultQuota.Services), cmp.Or(int(wire.ServicesPerSwitch), DefaultQuota.PerSwitch), cmp.Or(int(wire.Rate), DefaultQuota.Rate), Rate(wire.Bandwidth),
	}}
	for raw := range slices.Chunk(wire.Key, keys.PublicSize) {
		key, err := keys.NewPublic[keys.Application](raw)
		if err != nil {
			return nil, err
		}
		g.keys = append(g.keys, keys.NewVerifier(key))
	}
	g.Generation = uint32(len(g.keys))
	for _, s := range wire.Sites {
		g.Sites = append(g.Sites, Site{s.Region, s.Switch, s.Port, s.FirstVlan, s.LastVlan})
	}
	for _, raw := range wire.Prefixes {
		prefix, err := evidence.ParsePrefix(raw)
		if !prefix.IsValid() {
			return nil, cmp.Or(err, errors.New("a prefix is empty"))
		}
		g.Prefixes = append(g.Prefixes, prefix)
	}
	return g, nil
}

// DecodeGrant decodes the record under a GrantKey.
func DecodeGrant(id ident.Application, value []byte) (*Grant, error) {
	var wire pb.PlanGrant
	if err := wire.UnmarshalVT(value); err != nil {
		return nil, about("malformed grant", err)
	}
	return parseGrant(id, nil, &wire)
}

func (l *loader) loadGrant(key, value []byte) error {
	p, id := l.plan, ident.Application(len(l.plan.grants)+1)
	if !bytes.Equal(key, GrantKey(id)) {
		return errors.New("a grant before it is missing")
	}
	g, err := DecodeGrant(id, value)
	if err == nil {
		p.grants, p.granted[g.Name] = append(p.grants, g), id
	}
	return err
}

func (p *Plan) editGrants(edit *pb.PlanEdit) error {
	if len(edit.Grants) == 0 {
		return nil
	}
	if len(p.grants) == 0 && p.usesRing() {
		return errors.New("an earlier release's recovery gave the plan the numbers that applications need; recover the cluster again, and add the later services anew")
	}
	p.grants, p.granted = slices.Clone(p.grants), maps.Collect(maps.All(p.granted))
	for _, wire := range edit.Grants {
		if err := cmp.Or(p.checkRate(edit, wire.Bandwidth), p.editGrant(wire)); err != nil {
			return fmt.Errorf("application %.80q: %w", wire.Name, err)
		}
	}
	return nil
}

func (p *Plan) editGrant(wire *pb.PlanGrant) error {
	old := p.GrantNamed(wire.Name)
	if old == nil {
		old = &Grant{ID: ident.Application(len(p.grants) + 1)}
		p.grants, p.granted[wire.Name] = append(p.grants, old), old.ID
	}
	g, err := parseGrant(old.ID, old.keys, wire)
	if err = cmp.Or(err, netfile.CheckName(wire.Name)); err != nil {
		return err
	}
	g.Revoked = g.Revoked || old.Revoked && len(wire.Key) == 0
	switch q := g.Quota; {
	case g.ID > MaxGrants:
		return fmt.Errorf("a plan has at most %d applications", MaxGrants)
	case g.Generation == 0 || g.Generation > old.Generation+1:
		return errors.New("it needs one key")
	case p.isBuried(wire.Key):
		return errRemovedKey
	case p.hasGranted(wire.Key):
		return errors.New("that key has been granted before; make a new one")
	case q.Services > MaxQuota.Services || q.PerSwitch > MaxQuota.PerSwitch || q.Rate > MaxQuota.Rate:
		return fmt.Errorf("a quota is at most %d services, and %d operations a second", MaxQuota.Services, MaxQuota.Rate)
	case (&pb.PlanGrant{Sites: wire.Sites, Prefixes: wire.Prefixes}).SizeVT() > maxScope:
		return fmt.Errorf("its scope takes over %d bytes; name regions in place of switches", maxScope)
	case g.Generation > maxGenerations:
		return fmt.Errorf("an application has at most %d keys in its life", maxGenerations)
	}
	for _, site := range g.Sites {
		// A region may have lost its last switch since. That must not keep the key from being revoked.
		if err := p.checkSite(site); err != nil && !slices.Contains(old.Sites, site) {
			return err
		}
	}
	p.grants[g.ID-1] = g
	return nil
}

func (p *Plan) hasGranted(key []byte) bool {
	return slices.ContainsFunc(p.grants, func(g *Grant) bool {
		return slices.ContainsFunc(g.keys, func(k *keys.Verifier[keys.Application]) bool { return bytes.Equal(k.Public().Bytes(), key) })
	})
}

func (p *Plan) checkSite(s Site) error {
	switch _, known := p.Named(s.Switch); {
	case s.Switch != "" && !known:
		return fmt.Errorf("there is no switch %.80q", s.Switch)
	case s.Region != "" && !slices.ContainsFunc(p.switches.list, func(sw *Switch) bool { return sw.Region == s.Region }):
		return fmt.Errorf("the region %.80q has no switch", s.Region)
	case s.FirstVLAN > s.LastVLAN || s.LastVLAN > MaxVLAN:
		return fmt.Errorf("%d to %d is no range of VLANs", s.FirstVLAN, s.LastVLAN)
	case s.Port != "":
		return evidence.CheckPort(s.Port)
	}
	return nil
}

// covers reports whether an end lies in the site. The whole switch does only if the site names neither port nor VLANs.
func (s Site) covers(sw *Switch, at Attachment) bool {
	return (s.Switch == "" || s.Switch == sw.Name) && (s.Region == "" || s.Region == sw.Region) && (s.Port == "" || s.Port == at.Port) &&
		(s.LastVLAN == 0 || at.Port != "" && s.FirstVLAN <= uint32(at.VLAN) && uint32(at.VLAN) <= s.LastVLAN)
}

// Reaches reports whether a service of an application may start or end at a place. From rules 4 on, a site that names a switch's
// hand-over covers an end with no port there.
func (p *Plan) Reaches(g *Grant, sw ident.Switch, at Attachment) bool {
	return len(g.Sites) == 0 || slices.ContainsFunc(g.Sites, func(s Site) bool {
		handsOver := at.Port == "" && s.Switch != "" && p.Rules() >= evidence.Rules4
		return s.covers(p.Switch(sw), at) || handsOver && s.covers(p.Switch(sw), Attachment{Port: segment.HandOver})
	})
}

// Shares reports whether the operators have named a place's port, which lets the application use it beside other owners. The grant may be nil.
func (g *Grant) Shares(sw *Switch, at Attachment) bool {
	return g != nil && slices.ContainsFunc(g.Sites, func(s Site) bool { return s.Port != "" && s.covers(sw, at) })
}

// Covers reports whether a service of the application may have a prefix.
func (g *Grant) Covers(prefix netip.Prefix) bool {
	return len(g.Prefixes) == 0 || slices.ContainsFunc(g.Prefixes, func(p netip.Prefix) bool { return p.Bits() <= prefix.Bits() && p.Contains(prefix.Addr()) })
}
