package change

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Grant gives an application its scope and quota, in place of any that it had. A new one needs a key from Add.
func (d *Draft) Grant(g *pb.PlanGrant) { d.grants[g.Name] = g }

// RevokeApplication refuses an application's writes, until it is given a new key. Its services stay.
func (d *Draft) RevokeApplication(name string) {
	g := d.base.GrantNamed(name)
	if g == nil {
		d.failf("there is no application %.80q", name)
		return
	}
	d.grants[name] = g.Wire()
	d.grants[name].Revoked = true
}

func (d *Draft) compareGrants(edit *pb.PlanEdit) error {
	names := slices.AppendSeq(slices.Collect(maps.Keys(d.grants)), maps.Keys(d.applicationKeys))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		old, next := d.base.GrantNamed(name), d.grants[name]
		key, given := d.applicationKeys[name]
		switch {
		case old == nil && next == nil:
			return fmt.Errorf("there is a key for the application %.80q, but no grant; say what it may do with --grant", name)
		case old == nil && !given:
			return fmt.Errorf("the new application %.80q has no public key; make one with 'cairnctl keygen application', and add its card", name)
		case next == nil:
			next = old.Wire()
			next.Revoked = false
		}
		if given && (old == nil || key != old.Key(old.Generation).Public()) {
			next.Key = key.Bytes()
		} else if old.Revoked && !next.Revoked {
			return fmt.Errorf("%s is revoked, and only a new key ends that; make one, and add its card", name)
		}
		if next.Key != nil || next.Revoked != old.Revoked || plan.Terms(next) != plan.Terms(old.Wire()) {
			edit.Grants = append(edit.Grants, next)
		}
	}
	return nil
}

// GrantText describes an application's grant.
func GrantText(g *plan.Grant) string {
	text := fmt.Sprintf("%s, %s, %s", g.Name, g.Key(g.Generation).Public(), plan.Terms(g.Wire()))
	if g.Revoked {
		text += "; REVOKED, and its services stay"
	}
	return text
}

func (d *describer) grants() {
	texts := func(p *plan.Plan) (texts []string) {
		for _, g := range p.Grants() {
			texts = append(texts, GrantText(g))
		}
		return texts
	}
	compare(d, texts(d.old), texts(d.next), itself, func(text string) (string, string) { return "application", text })
}
