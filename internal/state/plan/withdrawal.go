package plan

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// MaxWithdrawals bounds the withdrawals that the plan holds of one operator.
const MaxWithdrawals = 16

// Withdrawal is one operator's veto on one change. The plan holds it until that change's turn has passed.
// It does not bind a change that removes the operator.
type Withdrawal struct {
	Change ident.Hash
	// Follows is the serial of the plan that the change follows.
	Follows  uint64
	Operator keys.Public[keys.Operator]
}

// Withdraw returns an operator's signed withdrawal of the change.
func (c *Change) Withdraw(key keys.Private[keys.Operator]) *pb.PlanWithdrawal {
	w := Withdrawal{c.Digest(), c.Follows.Serial, key.Public()}
	wire := w.wire()
	wire.Signature = key.Sign(keys.Withdrawal, c.Cluster, w.digest())
	return wire
}

// ParseWithdrawal decodes a withdrawal, with no check of its signature.
func ParseWithdrawal(wire *pb.PlanWithdrawal) (Withdrawal, error) {
	change, changeErr := ident.HashOf(wire.GetChange())
	key, keyErr := keys.NewPublic[keys.Operator](wire.GetOperator())
	return Withdrawal{change, wire.GetFollows(), key}, about("a withdrawal", errors.Join(changeErr, keyErr))
}

func (w Withdrawal) wire() *pb.PlanWithdrawal {
	return &pb.PlanWithdrawal{Change: w.Change[:], Follows: w.Follows, Operator: w.Operator.Bytes()}
}

func (w Withdrawal) digest() ident.Hash {
	return ident.Sum(binary.BigEndian.AppendUint64(w.Change[:], w.Follows))
}

// verifyWithdrawal checks a change that no key signs as a whole, so that any reader can carry a withdrawal.
func (p *Plan) verifyWithdrawal(c *Change) error {
	// The edit is decoded before any signature is checked, so it must be small.
	const maxSize = 256
	if c.Note != "" || len(c.Ends) > 0 || len(c.wire.Edit) > maxSize {
		return errNoOnCallSignature
	}
	edit, err := c.Edit()
	if err != nil || edit.Withdrawal == nil {
		return errNoOnCallSignature
	}
	_, err = p.VerifyWithdrawal(edit.Withdrawal)
	return err
}

// VerifyWithdrawal decodes a withdrawal, and checks that the key which it names has signed it for p's cluster.
func (p *Plan) VerifyWithdrawal(wire *pb.PlanWithdrawal) (Withdrawal, error) {
	w, err := ParseWithdrawal(wire)
	if err == nil && !w.Operator.Verify(keys.Withdrawal, p.Cluster(), w.digest(), wire.Signature) {
		err = fmt.Errorf("the signature of %s is wrong", w.Operator)
	}
	return w, err
}

var errNoOnCallSignature = errors.New("an on-call change has one signature, not 0")

func (p *Plan) editWithdrawals(edit *pb.PlanEdit) error {
	void := func(w Withdrawal) bool { return w.Follows < p.head.Base.Serial || p.CheckOperator(w.Operator) != nil }
	p.head.Withdrawals = slices.DeleteFunc(slices.Clone(p.head.Withdrawals), void)
	if edit.Withdrawal == nil {
		return nil
	}
	w, err := ParseWithdrawal(edit.Withdrawal)
	if err != nil {
		return err
	}
	own := slices.DeleteFunc(slices.Clone(p.head.Withdrawals), func(other Withdrawal) bool { return other.Operator != w.Operator })
	switch {
	case w.Follows < p.head.Base.Serial:
		return errors.New("it is too late to withdraw the change: it has committed, or another has taken its turn")
	case slices.Contains(own, w):
		return errors.New("this operator has withdrawn the change already")
	case len(own) >= MaxWithdrawals:
		return fmt.Errorf("this operator has withdrawn %d changes whose turn has not passed, which is the limit; another operator can withdraw it", len(own))
	}
	p.head.Withdrawals = append(p.head.Withdrawals, w)
	return p.CheckOperator(w.Operator)
}

// admitUnwithdrawn refuses a change, which leads from p to next, that an operator of both has withdrawn.
func (p *Plan) admitUnwithdrawn(c *Change, next *Plan) error {
	digest := c.Digest()
	for _, w := range p.head.Withdrawals {
		if w.Change == digest && next.CheckOperator(w.Operator) == nil {
			return fmt.Errorf("the change has been withdrawn by %s", w.Operator)
		}
	}
	return nil
}
