package paths

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// book is all of one service's rules, read from the view and sorted into chains.
type book struct {
	*fabric.Terms
	service *service
	// ingress is its first rule, lawful or not, and entered that rule's chain. current is the same chain if it may stay, and is not parked.
	ingress          *fabric.Held
	entered, current *fabric.Chain
	// others has the rest of the chains that may stay, newest first.
	others    []*fabric.Chain
	condemned []fabric.Place
	// highest is the greatest serial that it has, or has retired.
	highest uint64
}

func (x *index) book(s *service) *book {
	b := x.ownBook(s)
	// Two paths that were laid apart can come to share a risk, by a change of the ducts or of the services. The second by name gives way.
	if first := x.partner(s); first != nil && first.Name < s.Name && x.delivers(b.current) {
		if other := x.ownBook(first); x.delivers(other.current) && lawful.Share(x.plan, &first.Service, &s.Service, x.footprint(other.current), x.footprint(b.current)) {
			b.condemn(b.current)
			b.current = nil
		}
	}
	return b
}

// delivers reports whether a chain of one of a pair does, or may come to. One whose egress has no rule never will.
func (x *index) delivers(c *fabric.Chain) bool {
	return c != nil && !c.Parked() && (c.Egress() != nil || x.Restored(c.End()))
}

// ownBook takes no notice of a partner.
func (x *index) ownBook(s *service) *book {
	b := &book{Terms: x.Terms(&s.Service), service: s}
	var chains []*fabric.Chain
	for h := range s.held.all() {
		e, stop := segment.Entry{Key: h.Key, Value: h.value}, h.stop
		item, _ := e.Item() // It was checked when it was filed.
		r := &fabric.Held{Rule: item.(segment.Rule), Entry: e, Date: h.date}
		i := slices.IndexFunc(chains, func(c *fabric.Chain) bool { return c.Is(r.Service, &r.Chain) })
		if i < 0 {
			i, chains = len(chains), append(chains, fabric.NewChain(r.Service, r.Chain))
		}
		if chains[i].Rules[stop], b.highest = r, max(b.highest, r.Chain.Serial, r.Retired); stop == 0 {
			b.ingress, b.entered = r, chains[i]
		}
	}
	for _, c := range chains {
		switch {
		case b.Judge(c) != lawful.None || b.ingress == nil && !b.Fresh(c) && (b.outdated(c) || !x.Restored(s.From)): // A first switch that is not back may be using it.
			b.condemn(c)
		case c != b.entered:
			b.others = append(b.others, c)
		case !c.Parked():
			b.current = c
		}
	}
	slices.SortFunc(b.others, func(c, d *fabric.Chain) int {
		return cmp.Or(cmp.Compare(d.Serial, c.Serial), cmp.Compare(c.Number, d.Number), bytes.Compare(c.Append(nil), d.Append(nil)))
	})
	return b
}

func (b *book) condemn(c *fabric.Chain) {
	for _, s := range removals(c) {
		b.condemned = append(b.condemned, fabric.Place{Switch: s.sw, Key: s.Key})
	}
}

// staged returns the other chains that the ingress may yet turn to.
func (b *book) staged() []*fabric.Chain {
	i := slices.IndexFunc(b.others, func(c *fabric.Chain) bool { return b.ingress != nil && c.Serial <= b.ingress.Retired })
	if i < 0 {
		return b.others
	}
	return b.others[:i]
}

// fits reports whether a chain's rules are as they would be made now, hops aside. No other chain is given a rule that it lacks.
func (b *book) fits(c *fabric.Chain) bool { return b.suits(c) && !b.stale(c) }

// suits is fits, whatever the seed of the chain's tags.
func (b *book) suits(c *fabric.Chain) bool {
	filters := 0
	for i, r := range c.Rules {
		if c.Stops[i].Filter {
			filters++
		}
		if r != nil && r.Filter != nil && r.Filter.Translated != b.Translates(&c.Chain, i) {
			return false
		}
	}
	return b.Fresh(c) && filters == len(b.Roles)
}

// chain returns the one to lay for some stops and shape: one that the service has and has not retired, or else a new one.
func (b *book) chain(stops []segment.Stop, shape uint64) *fabric.Chain {
	wanted := segment.Chain{From: b.service.claim().Circuit, Stops: stops, Terms: b.Digest, Shape: shape}
	for _, c := range append([]*fabric.Chain{b.current}, b.staged()...) {
		if c != nil && !b.stale(c) {
			if wanted.Serial = c.Serial; c.Is(b.service.ID, &wanted) {
				return c
			}
		}
	}
	// The serial must not depend on which rules of this very chain have been reported.
	if wanted.Serial = b.highest + 1; b.ingress != nil {
		wanted.Serial = b.ingress.Retired + 1
	}
	wanted.Serial = max(wanted.Serial, b.FirstSerial())
	return fabric.NewChain(b.service.ID, wanted)
}

// makingRoom returns the removal of the rules by which chains other than c end a leg at a switch.
func (b *book) makingRoom(c *fabric.Chain, sw ident.Switch) (steps []step) {
	for _, other := range append([]*fabric.Chain{b.current}, b.others...) {
		if other != nil && other != c {
			steps = append(steps, slices.DeleteFunc(removals(other), func(s step) bool { return s.sw != sw || segment.KindOf(s.Key) != segment.KindArrival })...)
		}
	}
	return steps
}

// outdated reports whether a chain only stands in for its successor: it has a former last switch, or was made before the present constraints.
func (b *book) outdated(c *fabric.Chain) bool {
	return c != nil && (c.End() != b.service.To || b.Limits != nil && c.Terms != b.Digest)
}

// reclassing returns the steps that give a chain its class under the present rules. One from before the present constraints takes no
// more backups, as those were laid for other terms.
func (b *book) reclassing() (steps []step) {
	if b.Limits == nil || b.current == nil {
		return nil
	}
	class := segment.Unprotected
	if b.current.Terms == b.Digest {
		class = b.Class(b.current)
	}
	for i, held := range b.current.Rules {
		if held != nil && held.Send != nil && held.Send.Class != class {
			r := held.Rule
			r.Send = &segment.Send{Leg: r.Send.Leg, Class: class, Hops: r.Send.Hops}
			steps = append(steps, step{b.current.Stops[i].Switch, segment.Step{Entry: r.Entry(), Expect: held.Entry.Fingerprint()}})
		}
	}
	return steps
}

// corrections returns the steps that bring a chain to its service's present terms, and need no search.
func (x *index) corrections(b *book) []step {
	if steps := b.reclassing(); len(steps) > 0 {
		return steps
	}
	return x.policing(b, x.rateOf(b), b.overbooks())
}

// overstayed returns the removal of the outdated chains, once their successor has had its time. The view shows that they keep to the
// new constraints, but a first switch that does not answer may have other hops by now. They go at once if a link is down, since
// that switch may still send them onto a backup.
func (w *work) overstayed(b *book) (steps []step) {
	ripe := func(c *fabric.Chain) bool { return b.Fresh(c) && c.Egress() != nil && w.age(c.Egress().Date) > grace }
	if b.outdated(b.current) && (b.service.onBackup && b.Limits != nil || slices.ContainsFunc(b.others, ripe)) {
		for _, c := range append([]*fabric.Chain{b.current}, b.others...) {
			if b.outdated(c) {
				steps = append(steps, removals(c)...)
			}
		}
	}
	return steps
}
