package view

import (
	"iter"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// These reads carry no proof. For one that does, pass Tree and a query to fact.Prove.

// must holds the view to its invariant: it wrote each record, or checked it against a certified root.
func must[T any](record T, err error) T {
	if err != nil {
		panic("view: " + err.Error())
	}
	return record
}

// keyRoom fits any stream's or port's key, so that building one need not allocate.
const keyRoom = 80

// Stream returns how far a switch's reports have committed.
func (s *state) Stream(sw ident.Switch) fact.Stream { return streamIn(s.tree, sw) }

func streamIn(t merkle.Tree, sw ident.Switch) fact.Stream {
	value, ok := t.GetInto(make([]byte, 0, fact.StreamSize), fact.AppendStreamKey(make([]byte, 0, keyRoom), sw))
	if !ok {
		return fact.Stream{}
	}
	return must(fact.DecodeStream(value))
}

// ProveStream returns the proof in a receipt, for fact.VerifyStream.
func (v *View) ProveStream(sw ident.Switch) []byte {
	return fact.AppendProof(nil, v.tree, fact.StreamOf(sw))
}

// Port returns a switch's newest statement about a port. Its counter is zero if there has been none.
func (s *state) Port(sw ident.Switch, name string) fact.Port {
	return must(fact.ReadPort(s.tree, sw, name))
}

func (s *state) controller(m ident.Member) fact.Controller {
	return fact.Read(s.tree, func(r *fact.Reader) fact.Controller { return r.Controller(m) })
}

func records[T any](t merkle.Tree, prefix []byte, decode func(key, value []byte) (T, error)) iter.Seq[T] {
	return func(yield func(T) bool) {
		for key, value := range t.Scan(merkle.Prefix(prefix)) {
			if !yield(must(decode(key, value))) {
				return
			}
		}
	}
}

// Ports yields a switch's statements about its ports, in byte order of name.
func (v *View) Ports(sw ident.Switch) iter.Seq[fact.Port] {
	return records(v.tree, fact.AppendPortKey(nil, sw, ""), fact.DecodePort)
}

// Flows yields a switch's flows, by rising table, priority and prefix.
func (v *View) Flows(sw ident.Switch) iter.Seq[*pb.Flow] {
	return records(v.tree, fact.AppendFlowPrefix(nil, sw), fact.DecodeFlow)
}

// Convictions yields every conviction, pardoned or not, by member and then by age.
func (v *View) Convictions() iter.Seq[fact.Conviction] {
	return records(v.tree, fact.ConvictionPrefix(), fact.DecodeConviction)
}

// Link returns the state of the planned link with that id.
func (v *View) Link(id uint32) fact.Link {
	planned := v.plan.Link(id)
	a, b := v.Port(planned.A, planned.APort), v.Port(planned.B, planned.BPort)
	return v.judge(&a, &b, wire{id, true})
}

// Quarantined yields the links that are up against the plan, in order of their lower ends.
func (v *View) Quarantined() iter.Seq[fact.Link] {
	return func(yield func(fact.Link) bool) {
		for key := range v.linked().quarantine.Scan(merkle.Range{}) {
			a := v.portAt(key)
			if l, _ := v.judgeUp(&a); !yield(l) {
				return
			}
		}
	}
}

// NumQuarantined counts the links that Quarantined yields.
func (v *View) NumQuarantined() int { return v.linked().quarantine.Len() }

func (s *state) portAt(key []byte) fact.Port {
	value, _ := s.tree.Get(key)
	return must(fact.DecodePort(key, value))
}
