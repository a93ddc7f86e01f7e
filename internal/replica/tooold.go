package replica

import (
	"errors"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// LimitRules makes a new replica act as a release that knows no later rules, so that a simulator can mix releases.
func (r *Replica) LimitRules(latest evidence.Rules) { r.chain.checker.Rules = latest }

// haltIfTooOld stops the controller if err says that a quorum has moved to rules that it does not know.
func (r *Replica) haltIfTooOld(err error) {
	if tooOld, is := errors.AsType[evidence.TooOldError](err); is && !r.halted() {
		r.stop(halt{why: tooOld.Error(), epoch: r.roster().Epoch})
	}
}

// canJudge reports whether a block that came whole is under rules that the controller knows. One that is not may be
// a liar's until it is locked, and an honest controller's in any case, so nobody is blamed for it.
func (r *Replica) canJudge(n *node) bool {
	entries := n.Block.Entries
	if len(entries) == 0 || len(entries[0]) == 0 || evidence.Kind(entries[0][0]) != evidence.KindRules {
		return true
	}
	move, err := evidence.Parse(entries[0])
	if err != nil {
		return true
	}
	if err = move.Rules().Within(r.chain.checker.Rules); n.Locked() {
		r.haltIfTooOld(err)
	}
	return err == nil
}
