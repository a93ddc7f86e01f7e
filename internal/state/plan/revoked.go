package plan

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A recovery may go back to before a key was removed. Its order lists those keys, and the recovered plan is without them.

// maxRevoked keeps an order's roster within its limit.
const maxRevoked = 1024

// EndedBy returns the keys that later changes or the lineage have removed, revoked or replaced, and that p has not ended. If they are too many,
// as when all keys were renewed, it leaves out those that were only replaced.
func (p *Plan) EndedBy(later []*Change, lineage *cert.Lineage) [][]byte {
	var removed, replaced [][]byte
	note := func(present []byte, revoked bool, next []byte) {
		switch {
		case present == nil:
		case revoked:
			removed = append(removed, present)
		case len(next) > 0 && !bytes.Equal(next, present):
			replaced = append(replaced, present)
		}
	}
	// follow takes the edit of a switch or an application, whose key may itself be from a later change.
	follow := func(present map[string][]byte, name string, next []byte, revoked bool) {
		if len(next) == keys.PublicSize {
			note(present[name], revoked, next)
			present[name] = next
		}
		note(present[name], revoked, nil)
	}
	switches, applications := p.workingKeys()
	for _, c := range slices.SortedFunc(slices.Values(later), func(a, b *Change) int { return cmp.Compare(a.Follows.Serial, b.Follows.Serial) }) {
		edit, _ := c.Edit() // A damaged one ends no key.
		for _, a := range edit.GetAccess() {
			if len(a.Key) == keys.PublicSize && !p.HasRemoved([keys.PublicSize]byte(a.Key)) {
				note(a.Key, a.Role == noAccess, nil)
			}
		}
		for _, e := range edit.GetSwitches() {
			follow(switches, e.Name, e.Key, e.Revoke)
		}
		for _, e := range edit.GetGrants() {
			follow(applications, e.Name, e.Key, e.Revoked)
		}
	}
	for roster := range lineage.Rosters() {
		for _, key := range roster.Operators {
			note(key.Bytes(), !slices.Contains(lineage.Roster().Operators, key) && !p.HasRemoved(key.Array()), nil)
		}
	}
	if len(removed)+len(replaced) <= maxRevoked {
		removed = append(removed, replaced...)
	}
	slices.SortFunc(removed, bytes.Compare)
	removed = slices.CompactFunc(removed, bytes.Equal)
	return removed[:min(len(removed), maxRevoked)]
}

// workingKeys returns those of the switches and the applications that are not revoked, by name.
func (p *Plan) workingKeys() (switches, applications map[string][]byte) {
	switches, applications = map[string][]byte{}, map[string][]byte{}
	for _, s := range p.switches.list {
		if !s.Revoked {
			switches[s.Name] = s.keys[len(s.keys)-1].Public().Bytes()
		}
	}
	for _, g := range p.grants {
		if !g.Revoked {
			applications[g.Name] = g.Key(g.Generation).Public().Bytes()
		}
	}
	return switches, applications
}

// isBuried reports whether a new key of a switch or an application has been removed for good.
func (p *Plan) isBuried(key []byte) bool {
	return len(key) == keys.PublicSize && p.HasRemoved([keys.PublicSize]byte(key))
}

// revoke ends some keys in a plan that nobody else holds yet. The last reader stays, or nobody could submit the next change.
func (p *Plan) revoke(ended [][]byte) error {
	edit := new(pb.PlanEdit)
	readers := len(slices.DeleteFunc(slices.Clone(p.access), func(a Access) bool { return a.Role != Reader }))
	for _, raw := range ended {
		if len(raw) != keys.PublicSize {
			return fmt.Errorf("a revoked key has %d bytes", len(raw))
		}
		key := [keys.PublicSize]byte(raw)
		if role := p.roleOf(key); role == OnCall || role == Reader && readers > 1 {
			if edit.Access = append(edit.Access, &pb.PlanAccess{Key: raw}); role == Reader {
				readers--
			}
		}
		if _, enrolled := p.switches.keys[key]; !enrolled && !p.hasGranted(raw) && p.roleOf(key) == noAccess {
			p.bury(key)
		}
		if id, works := p.WithKey(key); works {
			s := p.Switch(id)
			edit.Switches = append(edit.Switches, &pb.PlanSwitchEdit{Name: s.Name, Region: s.Region, Role: string(s.Role), Position: wirePosition(s.Position), Revoke: true})
		}
		if g := p.GrantWithKey(key); g != nil {
			wire := g.Wire()
			wire.Revoked, edit.Grants = true, append(edit.Grants, wire)
		}
	}
	if edit.SizeVT() == 0 {
		return nil
	}
	edit.ForGood = true
	return cmp.Or(p.editAccess(edit), p.editSwitches(edit), p.editGrants(edit))
}

// Whose says which switch or application has had a key, and otherwise gives the key's text as a reader's.
func (p *Plan) Whose(key [keys.PublicSize]byte) string {
	if id, known := p.switches.keys[key]; known {
		return fmt.Sprintf("the switch %q", p.Switch(id).Name)
	}
	for _, g := range p.grants {
		if g.Key(g.Generation).Public().Array() == key {
			return fmt.Sprintf("the application %q", g.Name)
		}
	}
	_, bare, _ := strings.Cut(Access{Key: key}.KeyText(), ":") // The plan may never have known its role.
	return "the key " + bare
}

// KeysEnded counts the keys of readers, applications, switches, controllers and operators that have been removed, revoked or replaced.
func (p *Plan) KeysEnded() (n uint64) {
	count := func(generation uint32, revoked bool) {
		if n += uint64(generation - 1); revoked {
			n++
		}
	}
	for _, s := range p.switches.list {
		count(s.Generation, s.Revoked)
	}
	for _, g := range p.grants {
		count(g.Generation, g.Revoked)
	}
	for _, a := range p.access {
		count(1, a.Role == noAccess)
	}
	return n + uint64(len(p.controllers)-len(p.Roster().Members))
}
