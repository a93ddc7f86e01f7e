package view

import (
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
)

// ErrRulesSent is for an entry of evidence.KindRules that somebody has sent.
var ErrRulesSent = errors.New("a change of rules is made by each voter, and never sent")

// Rules returns the version of the rules that the next entry is applied under.
func (s *state) Rules() evidence.Rules { return s.rules }

func rulesOf(t merkle.Tree) (evidence.Rules, error) {
	value, _ := t.Get(fact.RulesKey())
	if len(value) != 1 || value[0] == 0 {
		return 0, errors.New("the view does not say which rules it is under")
	}
	rules := evidence.Rules(value[0])
	return rules, rules.Check()
}

func (ed *Editor) applyRules(next evidence.Rules) error {
	if next <= ed.rules {
		return fmt.Errorf("the move to rules version %d: %w", next, ErrReplayed)
	}
	if err := next.Check(); err != nil {
		return err
	}
	had, before := ed.hasRules3(), ed.rules
	ed.rules, ed.key, ed.value = next, fact.RulesKey(), append(ed.value[:0], byte(next))
	if ed.put(); ed.hasRules3() && !had {
		ed.enterRules3()
	}
	if before < evidence.Rules5 && next >= evidence.Rules5 {
		ed.enterRules5()
	}
	ed.openStreams(0)
	return nil
}
