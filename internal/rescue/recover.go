package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Seal returns a stopped controller's evidence for the named recovery. The folder
// then will not open, so the evidence holds every vote that it casts in its epoch.
func (f Folder) Seal(recovery string) (snapshot.Snapshot, error) {
	if err := f.mustExist(); err != nil {
		return snapshot.Snapshot{}, err
	}
	state, token, err := store.Seal(f.Disk, f.Dir, f.Owner, f.Genesis)
	return snapshot.Snapshot{State: state, Member: f.Owner.Member, Recovery: recovery, Seal: token}, err
}

// Abandon lets a sealed controller vote again in its epoch. That counts as a vote, so the controller
// follows no order that rests on its evidence, even if it never casts another.
func (f Folder) Abandon() error {
	if seal, err := store.SealOf(f.Disk, f.Dir); seal == "" && err == nil {
		return nil
	}
	s, state, err := store.OpenSealed(f.Disk, f.Dir, f.Owner, f.Genesis)
	if err != nil {
		return err
	}
	memory := &pb.Memory{Incarnation: state.Memory.GetIncarnation(), Counter: state.Memory.GetCounter() + 1, Lost: state.Memory.GetLost()}
	if err := errors.Join(s.Append([]*pb.Record{{Kind: &pb.Record_Memory{Memory: memory}}}), s.Sync(), s.Close()); err != nil {
		return err
	}
	return f.Unseal()
}

// Unseal only removes the seal, which leaves the folder like a copy from before it.
func (f Folder) Unseal() error { return store.Unseal(f.Disk, f.Dir) }

func (f Folder) mustExist() error {
	if _, err := store.ReadOwner(f.Disk, f.Dir); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not a data folder", f.Dir)
	}
	return nil
}

// Recover moves the folder of a stopped controller into the epoch that a signed
// order starts, and lifts its seal. view is the state that was drafted with the
// order. Applying an order twice changes nothing.
func (f Folder) Recover(order *Order, view snapshot.Snapshot, acceptLoss bool) (err error) {
	signed, err := order.Signed()
	if err != nil {
		return err
	}
	anchor, _ := signed.Anchor()
	switch err := order.CheckPromises(); {
	case err != nil:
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
	seal, err := store.SealOf(f.Disk, f.Dir)
	if err != nil {
		return err
	}
	relied, survivor := order.Seals[uint32(f.Owner.Member)]
	if relied == Running {
		relied = order.Token()
	}

	lineage, err := order.after(state.Lineage)
	if err = cmp.Or(err, order.checkAhead(state.Lineage)); err != nil {
		return fmt.Errorf("the order does not follow from this folder, which another recovery or change of controllers may have moved on: %w", err)
	}
	switch held := state.Head.Header.Version(); {
	case state.Lineage.Roster().Epoch < anchor.Epoch:
		if held > order.Roster.Kept() && !acceptLoss {
			return fmt.Errorf("%w: this folder holds version %d, and the order keeps only up to %d", ErrLoss, held, order.Roster.Kept())
		}
		if survivor && seal != relied && !acceptLoss {
			return fmt.Errorf("%w: this folder's seal was lifted after it gave its evidence, so it may have voted since", ErrLoss)
		}
		if err := f.keepBlocks(s.Replayed(), state, lineage); err != nil {
			return err
		}
		state = durable.State{Lineage: lineage, Memory: state.Memory}
	case state.Head.Header.Epoch < anchor.Epoch: // It knows of the order, and lacks the view.
	case seal == relied: // An earlier call may have been cut short.
		return f.Unseal()
	default: // Any seal is a later recovery's.
		return nil
	}
	state.Head = view.Head
	write, err := s.Checkpoint(state)
	if err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	if err := store.Vouch(f.Disk, f.Dir); err != nil { // Nobody has voted in the new epoch on this folder.
		return err
	}
	return f.Unseal()
}
