package api

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// noteMove keeps a change that the controller has taken, if it leads to later rules.
func (s *service) noteMove(change []byte) {
	p := s.Ring.Plan()
	if next, err := p.Apply(change); err == nil && next.Rules() > p.Rules() {
		s.move.Store(&move{change, next.Rules()})
	}
}

type move struct {
	change []byte
	rules  evidence.Rules
}

// neededRules returns the rules that a peer must know to make the same blocks: those of a change that may still commit, or else the plan's.
func (s *service) neededRules(v *view.View) evidence.Rules {
	m := s.move.Load()
	if m != nil && v.Plan().Admit(m.change, v.Time()) == nil {
		return m.rules
	}
	s.move.CompareAndSwap(m, nil)
	return v.Plan().Rules()
}
