package rescue

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A survivor may give its evidence while it runs, and be sealed only once the operators have signed. It then checks that it
// has not voted since, and signs a promise not to. Nobody enters the order without all those promises. So the evidence is as
// good as that of a folder which was sealed first, and only a signed order stops a controller.

// Running stands for the seal's token in the evidence of a controller that runs.
const Running = "running"

// RestsOnRunning reports whether the order counts a member as a survivor that gave its evidence while it ran.
func (o *Order) RestsOnRunning(m ident.Member) bool { return o.survivor(m).GetRunning() }

// clockSlack is how far the drafter's clock may be ahead.
const clockSlack = 15 * time.Minute

// CheckTime refuses an order that has expired. Block time stops with the cluster, so it goes by the machine's clock. It also refuses
// one from the future, which would expire late, give up what is yet to be saved, and use up the versions' numbers.
func (o *Order) CheckTime(now time.Time) error {
	text := func(micros int64) string { return time.UnixMicro(micros).UTC().Format(time.RFC3339) }
	switch terms, here := o.Roster.Terms, now.UnixMicro(); {
	case terms.GetApplyBy() != 0 && here > terms.ApplyBy:
		return fmt.Errorf("the order expired at %s, and it is %s here; draft it again, on a desk whose clock is right", text(terms.ApplyBy), text(here))
	case terms.GetDrafted() > here+clockSlack.Microseconds():
		return fmt.Errorf("the order was drafted at %s, and it is only %s here; draft it again, on a desk whose clock is right", text(terms.Drafted), text(here))
	}
	return nil
}

// Withdraw adds the withdrawal of an operator who has signed the order. Nobody else has a say, so an operator
// can hold up only a recovery that the others could have signed without them.
func (o *Order) Withdraw(key keys.Private[keys.Operator]) error {
	o.Withdrawal = &pb.OperatorSignature{Key: key.Public().Bytes(), Signature: key.Sign(keys.Withdrawal, o.Lineage.Cluster(), o.Digest())}
	return o.CheckWithdrawal()
}

// CheckWithdrawal returns nil if one of the order's signers has withdrawn it.
func (o *Order) CheckWithdrawal() error {
	signed := slices.ContainsFunc(o.Change.GetRecovery().GetSignatures(), func(s *pb.OperatorSignature) bool { return bytes.Equal(s.GetKey(), o.Withdrawal.GetKey()) })
	key, err := keys.NewPublic[keys.Operator](o.Withdrawal.GetKey())
	if !signed || err != nil || !key.Verify(keys.Withdrawal, o.Lineage.Cluster(), o.Digest(), o.Withdrawal.Signature) {
		return errors.New("only an operator who has signed an order can withdraw it")
	}
	return nil
}

// Binds returns nil if a signed order follows from what a member holds, and nothing there makes it void.
func (o *Order) Binds(self ident.Member, held durable.State) error {
	lineage, err := o.after(held.Lineage)
	if err == nil {
		err = lineage.Until(o.Roster.Epoch).Binds(lineage.Until(o.Roster.Epoch-1), self, held.Memory, held.Head.Header)
	}
	return err
}

// Follows reports whether the order leads on from a party's lineage, or is in it. If not, the party can take no part in it.
func (o *Order) Follows(own *cert.Lineage) bool {
	_, err := o.after(own)
	return err == nil
}

// In reports whether a lineage holds the order's epoch.
func (o *Order) In(l *cert.Lineage) bool {
	roster := l.At(o.Roster.Epoch)
	return roster != nil && roster.Hash == o.Roster.Hash
}

// BegunIn reports whether a lineage proves that the order's epoch has certified a block.
func (o *Order) BegunIn(l *cert.Lineage) bool {
	return o.In(l) && len(l.News(o.Roster.Epoch-1, nil)) > 0
}

// checkAhead refuses an order whose place in a lineage another epoch has taken. A lineage that supersedes it still joins with it.
func (o *Order) checkAhead(l *cert.Lineage) error {
	if epoch := l.Roster().Epoch; epoch >= o.Roster.Epoch && !o.In(l) {
		return fmt.Errorf("%w: this controller has gone on to epoch %d without it", cert.ErrVoid, epoch)
	}
	return nil
}
