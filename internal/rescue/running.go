package rescue

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A survivor may give its evidence while it runs, and be sealed only once the operators have signed. It then checks that it
// has not voted since, and signs a promise not to. Nobody enters the order without all those promises. So the evidence is as
// good as that of a folder which was sealed first, and only a signed order stops a controller.

// Running stands for the seal's token in the evidence of a controller that runs.
const Running = "running"

// sealFormat is the token of a folder that is sealed for a signed order: the order's first version, and its digest.
const sealFormat = "order %d %s"

// Token returns that of a seal which was made for the order.
func (o *Order) Token() string {
	return fmt.Sprintf(sealFormat, o.Change.GetRecovery().GetVersion(), o.Digest())
}

// SealedFor returns the first version of the order that a seal was made for, or 0 if it was made by hand.
func SealedFor(token string) (start uint64) {
	_, _ = fmt.Sscanf(token, sealFormat, &start, new(string)) // Other tokens leave it 0.
	return start
}

// Awaited lists the survivors whose promises the order needs, and lacks.
func (o *Order) Awaited() (members []*cert.Member) {
	old := o.Lineage.Roster()
	for _, s := range o.Roster.Terms.GetSurvivors() {
		if m := old.Member(ident.Member(s.Member)); s.Running && m != nil && !m.Key.Verify(keys.Promise, old.Cluster, o.Digest(), o.Promises[s.Member]) {
			members = append(members, m)
		}
	}
	return members
}

// RestsOnRunning reports whether the order counts a member as a survivor that gave its evidence while it ran.
func (o *Order) RestsOnRunning(m ident.Member) bool {
	return slices.ContainsFunc(o.Roster.Terms.GetSurvivors(), func(s *pb.Survivor) bool { return ident.Member(s.Member) == m && s.Running })
}

// Promise is the word of a controller, whose seal has the order's Token, that it votes no more in the old epoch.
func (o *Order) Promise(key keys.Private[keys.Controller]) []byte {
	return key.Sign(keys.Promise, o.Lineage.Cluster(), o.Digest())
}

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
	if err = cmp.Or(err, o.checkAhead(held.Lineage)); err == nil {
		err = lineage.Until(o.Roster.Epoch).Binds(lineage.Until(o.Roster.Epoch-1), self, held.Memory, held.Head.Header)
	}
	return err
}

// SealFor seals the folder of a stopped survivor for a signed order.
func (f Folder) SealFor(order *Order) error { return store.SealAs(f.Disk, f.Dir, order.Token()) }

// ErrVotedSince reports a survivor that is not as it was when it gave its evidence.
var ErrVotedSince = fmt.Errorf("%w: it has been withdrawn, or this controller has voted or lost its memory since it gave its evidence", cert.ErrVoid)

// ErrEntered reports a controller that cannot go back on an order.
var ErrEntered = errors.New("it is too late: the controller has entered the order")

// In reports whether a lineage holds the order's epoch.
func (o *Order) In(l *cert.Lineage) bool {
	roster := l.At(o.Roster.Epoch)
	return roster != nil && roster.Hash == o.Roster.Hash
}

// checkAhead refuses an order whose place in a lineage another epoch has taken. A lineage that supersedes it still joins with it.
func (o *Order) checkAhead(l *cert.Lineage) error {
	if epoch := l.Roster().Epoch; epoch >= o.Roster.Epoch && !o.In(l) {
		return fmt.Errorf("%w: this controller has gone on to epoch %d without it", cert.ErrVoid, epoch)
	}
	return nil
}

var errRemoved = errors.New("the order removes this controller")

var errLaterOrder = errors.New("this controller is sealed for a later order")

// MaySeal returns why a running controller would refuse to be sealed for a signed order.
func (o *Order) MaySeal(held snapshot.Snapshot, now time.Time) error {
	return cmp.Or(o.MayWithdraw(held, now), o.CheckTime(now), o.Binds(held.Member, held.State))
}

// MayWithdraw returns nil if the order rests on the controller as it is. A seal passes only to a later order, so that the
// withdrawal of one that was left behind cannot lift it.
func (o *Order) MayWithdraw(held snapshot.Snapshot, _ time.Time) error {
	named := slices.ContainsFunc(o.Roster.Terms.GetSurvivors(), func(s *pb.Survivor) bool {
		return ident.Member(s.Member) == held.Member && s.Running && s.Incarnation == held.Memory.GetIncarnation() && s.Counter == held.Memory.GetCounter()
	})
	switch {
	case o.In(held.Lineage):
		return ErrEntered
	case held.Seal == o.Token(): // It has been judged, and the last withdrawal may have been cut short.
	case o.checkAhead(held.Lineage) != nil:
		return ErrVotedSince
	case !named || held.Memory.GetLost() != "":
		return ErrVotedSince
	case o.overtakenBy(held.Seal):
		return errLaterOrder
	}
	return nil
}

func (o *Order) overtakenBy(seal string) bool {
	return seal != o.Token() && SealedFor(seal) >= o.Change.GetRecovery().GetVersion()
}

// MayEnter returns why a running controller would refuse to enter a signed order. Its seal shows that it has judged the time.
func (o *Order) MayEnter(held snapshot.Snapshot, now time.Time) error {
	switch err := o.CheckTime(now); {
	case o.Roster.Member(held.Member) == nil:
		return errRemoved
	case o.overtakenBy(held.Seal):
		return errLaterOrder
	case err != nil && held.Seal != o.Token():
		return err
	}
	return cmp.Or(o.CheckPromises(), o.Binds(held.Member, held.State))
}

// CheckPromises refuses an order that rests on a survivor which may still vote.
func (o *Order) CheckPromises() error {
	if awaited := o.Awaited(); len(awaited) > 0 {
		return fmt.Errorf("%s has not been sealed for the order, and may still vote; run 'cairnctl recover apply DIR' on the desk first", awaited[0].Name)
	}
	return nil
}
