package change

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// FailureKind is what fails.
type FailureKind string

// The kinds of failure.
const (
	LinkFailure   FailureKind = "link"
	DuctFailure   FailureKind = "duct"
	SwitchFailure FailureKind = "switch"
)

// FailureKinds lists them all.
var FailureKinds = []FailureKind{LinkFailure, DuctFailure, SwitchFailure}

// Failure is the loss of one link, duct or switch, and what that would cost.
type Failure struct {
	Kind FailureKind `json:"kind"`
	Name string      `json:"name"`
	// Lost names the services that have a route now, and would have none.
	Lost []string `json:"lost"`
	// Unpaired names both halves of each diverse pair that would be left a route for either, but not for both.
	// Lost has the later by name, while the controllers stop whichever does not carry traffic then.
	Unpaired []string `json:"unpaired,omitempty"`
	Shortage

	// links has those that go down, and dead the switch that fails, if one does.
	links []uint32
	dead  []ident.Switch
}

// failuresOf lists every failure of some kinds. Only the ducts that the plan names have their names yet.
func failuresOf(p *plan.Plan, kinds []FailureKind) (all []Failure) {
	ducts, parallel := map[string]bool{}, map[pair][]uint32{}
	for id := range uint32(p.NumLinks()) {
		if slices.Contains(kinds, LinkFailure) {
			all = append(all, Failure{Kind: LinkFailure, links: []uint32{id}})
		}
		if !slices.Contains(kinds, DuctFailure) {
			continue
		}
		risk := p.Risk(id)
		for _, name := range netfile.List(risk.Ducts).Items() {
			ducts[name] = true
		}
		parallel[pair{risk.A, risk.B}] = append(parallel[pair{risk.A, risk.B}], id)
	}
	for name := range ducts {
		all = append(all, Failure{Kind: DuctFailure, Name: name, links: p.LinksIn(name)})
	}
	for _, links := range parallel { // As plan.Risk has it, one that names no duct may lie with any of the others.
		if len(links) > 1 && slices.ContainsFunc(links, func(id uint32) bool { return p.Risk(id).Ducts == "" }) {
			all = append(all, Failure{Kind: DuctFailure, links: links})
		}
	}
	if slices.Contains(kinds, SwitchFailure) {
		for sw := range ident.Switch(p.NumSwitches()) {
			all = append(all, Failure{Kind: SwitchFailure, links: p.LinksOf(sw), dead: []ident.Switch{sw}})
		}
	}
	return all
}

func (f *Failure) name(p *plan.Plan) string {
	switch {
	case f.Kind == SwitchFailure:
		return p.Switch(f.dead[0]).Name
	case f.Kind == LinkFailure:
		return p.LinkText(p.Link(f.links[0]))
	case f.Name == "":
		l := p.Link(f.links[0])
		return p.Switch(l.A).Name + " - " + p.Switch(l.B).Name
	}
	return f.Name
}

// touches reports whether the failure takes a link of one of some ways.
func (f *Failure) touches(ways []lawful.Way) bool {
	return slices.ContainsFunc(ways, func(way lawful.Way) bool {
		return way.Found && slices.ContainsFunc(way.Links, func(link uint32) bool { return slices.Contains(f.links, link) })
	})
}
