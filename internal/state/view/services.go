package view

import (
	"iter"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// serviceRanges hold the operators' services, and the applications'. Their records have one form.
var serviceRanges = [2]merkle.Range{merkle.Prefix(fact.ServiceKey(0, "")), merkle.Prefix(fact.ServicesPrefix())}

// Service returns one of an owner's services.
func (s *state) Service(owner ident.Application, name string) (plan.Service, bool) {
	value, ok := s.tree.Get(fact.ServiceKey(owner, name))
	return must(plan.DecodeService(value)), ok
}

// Services yields every service, by owner and then by name.
func (s *state) Services() iter.Seq[plan.Service] {
	return func(yield func(plan.Service) bool) {
		for _, planned := range s.plan.Services() {
			if !yield(planned) {
				return
			}
		}
		for _, value := range s.tree.Scan(serviceRanges[1]) {
			if !yield(must(plan.DecodeService(value))) {
				return
			}
		}
	}
}

// NumServices counts those that Services yields.
func (v *View) NumServices() int { return len(v.plan.Services()) + v.tree.Count(serviceRanges[1]) }

// ServiceChanges yields each service that differs in another version's tree, as it was there and as it is here.
// Where there is none it gives the zero Service. The cost follows the number of changes.
func (v *View) ServiceChanges(since merkle.Tree) iter.Seq2[plan.Service, plan.Service] {
	return func(yield func(was, is plan.Service) bool) {
		for _, keys := range serviceRanges {
			for change := range merkle.Diff(since, v.tree, keys) {
				if !yield(must(plan.DecodeService(change.Old)), must(plan.DecodeService(change.New))) {
					return
				}
			}
		}
	}
}

// Writer returns how far an application's writes have been saved.
func (s *state) Writer(app ident.Application) fact.Writer {
	return fact.Read(s.tree, func(r *fact.Reader) fact.Writer { return r.Writer(s.plan.Head(), app) })
}

// Partner returns the service with which one is to share no risk, if the two name each other.
func (s *state) Partner(of plan.Service) (plan.Service, bool) {
	other, found := s.Service(of.Owner, of.DiverseFrom())
	return other, found && of.PairsWith(other)
}
