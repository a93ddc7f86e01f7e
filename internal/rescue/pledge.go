package rescue

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// These rules say which word a controller may give, going by those that it has given. seal.go records them.

var (
	// ErrVotedSince reports a survivor that is not as it was when it gave its evidence.
	ErrVotedSince = fmt.Errorf("%w: this controller has voted or lost its memory since it gave its evidence", cert.ErrVoid)
	// ErrEntered reports a controller that cannot go back on an order.
	ErrEntered = errors.New("it is too late: the controller has entered the order, or has consented to")

	errWithdrawn  = fmt.Errorf("%w: it has been withdrawn at this controller", cert.ErrVoid)
	errRemoved    = errors.New("the order removes this controller")
	errLaterOrder = errors.New("this controller is sealed for a later order")
	errForgot     = errors.New("this controller has lost its memory, and with it what it may have said of the order")
	errSealLifted = fmt.Errorf("%w: this folder's seal was lifted after it gave its evidence, so it may have voted since", ErrLoss)
)

// place returns the index of the controller's pledge for the order, or -1.
func (o *Order) place(held snapshot.Snapshot) int {
	digest, token := o.Digest(), o.Seals[uint32(held.Member)]
	return slices.IndexFunc(held.Pledges, func(p *pb.Pledge) bool {
		return bytes.Equal(p.Order, digest[:]) || store.ByHand(p) && p.Token == token && p.Order == nil
	})
}

// PledgeIn returns the controller's pledge for the order, or nil.
func (o *Order) PledgeIn(held snapshot.Snapshot) *pb.Pledge {
	if i := o.place(held); i >= 0 {
		return held.Pledges[i]
	}
	return nil
}

// overtaken reports whether the controller is sealed for a later recovery, which may count on its not taking up this one.
func (o *Order) overtaken(held snapshot.Snapshot) bool {
	if i := o.place(held); i >= 0 {
		return slices.ContainsFunc(held.Pledges[i+1:], store.Binding)
	}
	return slices.ContainsFunc(held.Pledges, func(p *pb.Pledge) bool { return p.Promised && p.Start >= o.Change.GetRecovery().GetVersion() })
}

func (o *Order) survivor(id ident.Member) *pb.Survivor {
	survivors := o.Roster.Terms.GetSurvivors()
	if i := slices.IndexFunc(survivors, func(s *pb.Survivor) bool { return ident.Member(s.Member) == id }); i >= 0 {
		return survivors[i]
	}
	return nil
}

// ousted reports whether so many of an order's panel stand aside that it cannot be in force.
func ousted(panel cert.Panel, standsAside func(ident.Member) bool) bool {
	others := slices.DeleteFunc(slices.Clone(panel.Members), func(m *cert.Member) bool { return standsAside(m.ID) })
	return len(panel.Members)-len(others) >= panel.Renunciations
}

// checkAlone refuses a lossless order while an earlier one, which the controller is sealed for, may be in force elsewhere.
func (o *Order) checkAlone(held snapshot.Snapshot) error {
	for _, p := range held.Pledges {
		roster, err := cert.ParseRoster(o.Lineage.Cluster(), p.Change.GetRoster())
		if err != nil || !p.Promised || !o.Lossless() || p == o.PledgeIn(held) || o.Lineage.Knows(roster.Hash[:]) {
			continue
		}
		if p.Stance == pb.Stance_STANCE_CONSENTED || !ousted(cert.PanelOf(roster, p.Change.GetRecovery()), o.RestsOnRunning) {
			return fmt.Errorf("this controller is sealed for recovery %.6x, which may be in force; apply or withdraw that, or draft with --accept-loss", p.Order)
		}
	}
	return nil
}

// keepsLockOf reports whether the order goes on from a block as high as any that a controller has voted to commit. Its other votes
// save nothing, and a lying leader could draw one after each draft.
func (o *Order) keepsLockOf(held snapshot.Snapshot) bool {
	signed, err := o.Signed()
	if err != nil {
		return false
	}
	last, named := signed.RecoveredFrom(o.Lineage.Roster().Epoch)
	lock, _ := cert.ParseHeader(held.Lock.GetHeader()) // It may have none.
	return named && !lock.Mark().After(last.Mark()) && !held.Head.Header.Mark().After(last.Mark())
}

// MaySeal returns why a running controller would refuse to be sealed for a signed order.
func (o *Order) MaySeal(held snapshot.Snapshot, now time.Time) error {
	was := o.survivor(held.Member)
	switch {
	case o.In(held.Lineage):
		return ErrEntered
	case o.PledgeIn(held).GetStance() != pb.Stance_STANCE_UNSPECIFIED:
		return errWithdrawn
	case !was.GetRunning() || was.Incarnation != held.Memory.GetIncarnation() || was.Counter > held.Memory.GetCounter() || held.Memory.GetLost() != "":
		return ErrVotedSince
	case was.Counter < held.Memory.GetCounter() && !o.keepsLockOf(held):
		return ErrVotedSince
	case o.overtaken(held):
		return errLaterOrder
	}
	return cmp.Or(o.CheckTime(now), o.Binds(held.Member, held.State), o.checkAlone(held))
}

// MayFollow returns why a running controller would refuse to consent to a signed order, or to enter it. Its seal shows that it has judged the time.
func (o *Order) MayFollow(held snapshot.Snapshot, now time.Time) error {
	switch err := o.CheckTime(now); {
	case o.Roster.Member(held.Member) == nil:
		return errRemoved
	case o.overtaken(held):
		return errLaterOrder
	case err != nil && !o.PledgeIn(held).GetPromised():
		return err
	}
	return cmp.Or(o.CheckPromises(), o.Binds(held.Member, held.State))
}

// MayEnter returns why a running controller would refuse to enter a signed order.
func (o *Order) MayEnter(held snapshot.Snapshot, now time.Time) error {
	return cmp.Or(o.MayFollow(held, now), o.CheckDecided())
}

func (o *Order) mayConsent(held snapshot.Snapshot, acceptLoss bool) error {
	own, was := o.PledgeIn(held), o.survivor(held.Member)
	bound := store.Binding(own) || was == nil || o.In(held.Lineage) && held.Memory.GetLost() == ""
	switch {
	case own.GetStance() == pb.Stance_STANCE_RENOUNCED:
		return errWithdrawn
	case own.GetStance() == pb.Stance_STANCE_CONSENTED:
		return nil
	case !bound && was.Running:
		return ErrVotedSince
	case !bound && !acceptLoss:
		return errSealLifted
	case o.overtaken(held):
		return errLaterOrder
	}
	_, err := o.after(held.Lineage)
	return cmp.Or(o.CheckPromises(), err)
}

func (o *Order) mayRenounce(held snapshot.Snapshot) error {
	switch stance := o.PledgeIn(held).GetStance(); {
	case o.In(held.Lineage) || stance == pb.Stance_STANCE_CONSENTED:
		return ErrEntered
	case held.Memory.GetLost() != "" && stance != pb.Stance_STANCE_RENOUNCED:
		return errForgot
	}
	return o.CheckWithdrawal()
}
