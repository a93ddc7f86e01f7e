package rescue

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
)

func (f Folder) mustExist() error {
	if _, err := store.ReadOwner(f.Disk, f.Dir); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not a data folder", f.Dir)
	}
	return nil
}

// Recover moves the folder of a stopped controller into the epoch that a signed
// order starts, and lifts its seal. view is the state that was drafted with the
// order. Applying an order twice changes nothing. Survivors that were sealed by hand
// cannot hear each other yet, so they are moved first, and gather the consents once they run.
func (f Folder) Recover(order *Order, view snapshot.Snapshot, acceptLoss bool) (err error) {
	signed, err := order.Signed()
	if err != nil {
		return err
	}
	anchor, _ := signed.Anchor()
	switch err := order.CheckDecided(); {
	case err != nil && order.Panel().Running != nil:
		return err
	case view.Head.Header != anchor:
		return errors.New("the view is not the one that the order names")
	case signed.Roster().Member(f.Owner.Member) == nil:
		return errRemoved
	}
	if err := f.mustExist(); err != nil {
		return err
	}
	s, state, err := store.OpenSealed(f.Disk, f.Dir, f.Owner, f.Genesis)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	pledges, err := f.Pledges(state.Lineage)
	if err != nil {
		return err
	}
	own := order.place(snapshot.Snapshot{Member: f.Owner.Member, Pledges: pledges})
	held := state.Head.Header.Version()
	if before := order.outdates(f.Owner.Member, state); before != nil {
		held, state.Lineage = min(held, state.Lineage.Roster().Kept()), before
	}
	lineage, err := order.after(state.Lineage)
	if err != nil {
		return err
	}
	switch {
	case state.Lineage.Roster().Epoch < anchor.Epoch:
		if held > order.Roster.Kept() && !acceptLoss {
			return fmt.Errorf("%w: this folder holds version %d, and the order keeps only up to %d", ErrLoss, held, order.Roster.Kept())
		}
		if order.survivor(f.Owner.Member) != nil && (own < 0 || !store.Binding(pledges[own])) && !acceptLoss {
			return errSealLifted
		}
		if err := f.keepBlocks(s.Replayed(), state, lineage); err != nil {
			return err
		}
		_ = f.keepInterim(order, state, lineage) // Without it, only stale reads wait for the first block.
		state = durable.State{Lineage: lineage, Memory: state.Memory}
	case state.Head.Header.Epoch < anchor.Epoch: // It knows of the order, and lacks the view.
	case lineage == state.Lineage || state.Head.Certificate != nil: // An earlier call may have been cut short. Any later seal is another recovery's.
		return f.liftAfter(lineage, own+1)
	default: // It had fewer words.
		state.Lineage = lineage
		if err := checkpoint(s, state); err != nil {
			return err
		}
		return f.liftAfter(lineage, own+1)
	}
	state.Head, state.Lineage = view.Head, lineage
	if err := checkpoint(s, state); err != nil {
		return err
	}
	if err := store.Vouch(f.Disk, f.Dir); err != nil { // Nobody has voted in the new epoch on this folder.
		return err
	}
	return f.liftAfter(lineage, len(pledges))
}

// outdates returns a folder's lineage without the order at its end, if it may leave that for this one. Otherwise it returns nil.
// It may if it has cast no vote there, knows of no decision, and is none of this order's survivors. To both orders it is then like
// any controller that was out of reach. It moves only to a later order, so it cannot come back to one whose votes it has dropped.
func (o *Order) outdates(self ident.Member, held durable.State) *cert.Lineage {
	own := held.Lineage
	voted := held.Head.Certificate != nil || held.Lock != nil || held.Prepared != nil || held.TermEnd != nil
	if voted || own.Decided() || o.Follows(own) || o.survivor(self) != nil || own.Roster().Terms.GetStart() >= o.Roster.Terms.Start {
		return nil
	}
	return own.BeforeOrder()
}

func checkpoint(s *store.Store, state durable.State) error {
	write, err := s.Checkpoint(state)
	if err != nil {
		return err
	}
	return write()
}

// liftAfter is lift for a folder that has reached a lineage.
func (f Folder) liftAfter(reached *cert.Lineage, n int) error {
	pledges, err := f.Pledges(reached)
	if err != nil {
		return err
	}
	return f.lift(pledges, n)
}
