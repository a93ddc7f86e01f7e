package rescue

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A folder's seal has a pledge for each recovery that rests on it, and the controller votes only while none binds it. A word is
// in the seal before it is given. A stance stays there for good, since the order's other survivors may ask at any later time.

// Seal returns a stopped controller's evidence for the named recovery. The folder
// then will not open, so the evidence holds every vote that it casts in its epoch.
func (f Folder) Seal(recovery string) (snapshot.Snapshot, error) {
	if err := f.mustExist(); err != nil {
		return snapshot.Snapshot{}, err
	}
	state, token, err := store.Seal(f.Disk, f.Dir, f.Owner, f.Genesis, recovery)
	if err != nil {
		return snapshot.Snapshot{}, err
	}
	pledges, err := f.Pledges(state.Lineage)
	return snapshot.Snapshot{State: state, Member: f.Owner.Member, Recovery: recovery, Seal: token, Pledges: pledges}, err
}

// Open opens the folder for its controller, unless it was sealed by hand. A damaged seal costs the folder its memory, as any other
// damage does. That keeps whatever the seal had promised: the controller votes only once a quorum has gone on without it.
func (f Folder) Open() (*store.Store, durable.State, error) {
	s, state, err := store.OpenPromised(f.Disk, f.Dir, f.Owner, f.Genesis, f.Logged)
	if !errors.Is(err, store.ErrSealDamaged) {
		return s, state, err
	}
	if s, state, err = store.OpenSealed(f.Disk, f.Dir, f.Owner, f.Genesis); err != nil {
		return nil, state, err
	}
	state.Memory.Lost = "its seal was damaged"
	if err = errors.Join(s.Append([]*pb.Record{{Kind: &pb.Record_Memory{Memory: state.Memory}}}), s.Sync()); err == nil {
		err = f.save(nil)
	}
	if err != nil {
		return nil, state, errors.Join(err, s.Close())
	}
	return s, state, nil
}

// WhileStopped passes on what the folder of a stopped controller holds, and keeps that from starting meanwhile.
func (f Folder) WhileStopped(use func(held snapshot.Snapshot) error) error {
	if err := f.mustExist(); err != nil {
		return err
	}
	return store.WhileLocked(f.Disk, f.Dir, func() error {
		held, err := f.Inspect()
		if err != nil {
			return err
		}
		return use(held)
	})
}

// Pledges returns the seal's pledges, as they stand for a folder with that lineage.
func (f Folder) Pledges(own *cert.Lineage) ([]*pb.Pledge, error) {
	pledges, err := store.Pledges(f.Disk, f.Dir)
	for _, p := range pledges {
		p.Promised = p.Promised && own.Roster().LastRecovery < awaits(p, own)
	}
	return pledges, err
}

// awaits returns the epoch of a pledge's order. Its promise is spent once a recovery has led that far, by whatever way.
func awaits(p *pb.Pledge, own *cert.Lineage) uint64 {
	if roster, err := cert.ParseRoster(own.Cluster(), p.Change.GetRoster()); err == nil {
		return roster.Epoch
	}
	for r := range own.Rosters() { // A seal of format 1 gives only the order's first version.
		if r.Terms.GetStart() >= p.Start {
			return r.LastRecovery
		}
	}
	return own.Roster().Epoch + 1
}

// Settle takes the spent promises out of the seal of an open folder, whose lineage is durable. It returns
// the epoch that a recovery must reach before the controller votes, or 0.
func (f Folder) Settle(own *cert.Lineage) (until uint64, _ error) {
	pledges, err := f.Pledges(own)
	if len(pledges) == 0 {
		return 0, err
	}
	for _, p := range pledges {
		if p.Promised {
			until = max(until, awaits(p, own))
		}
	}
	return until, f.save(pledges)
}

func (f Folder) save(pledges []*pb.Pledge) error {
	idle := func(p *pb.Pledge) bool { return !store.Binding(p) && p.Stance == pb.Stance_STANCE_UNSPECIFIED }
	return store.SavePledges(f.Disk, f.Dir, slices.DeleteFunc(pledges, idle))
}

// pledge changes the folder's pledge for an order, which it makes if there is none.
func (f Folder) pledge(order *Order, change func(*pb.Pledge)) error {
	pledges, err := store.Pledges(f.Disk, f.Dir)
	if err != nil {
		return err
	}
	own, digest := order.PledgeIn(snapshot.Snapshot{Member: f.Owner.Member, Pledges: pledges}), order.Digest()
	if own == nil {
		own = new(pb.Pledge)
		pledges = append(pledges, own)
	}
	own.Order, own.Start, own.Change = digest[:], order.Change.GetRecovery().GetVersion(), order.Change
	change(own)
	return f.save(pledges)
}

// SealFor seals the folder of a stopped survivor for a signed order that has passed Order.MaySeal.
func (f Folder) SealFor(order *Order) error {
	return f.pledge(order, func(p *pb.Pledge) { p.Promised = true })
}

// Consent adds the controller's consent to a signed order, if it has a say. Held is what the folder holds.
func (f Folder) Consent(order *Order, held snapshot.Snapshot, key keys.Private[keys.Controller], acceptLoss bool) error {
	if !order.Panel().Has(held.Member) {
		return nil
	}
	if !order.In(held.Lineage.InForce(held.Head.Certificate)) { // Otherwise no word can change its fate.
		if err := order.mayConsent(held, acceptLoss); err != nil {
			return err
		}
		if err := f.pledge(order, func(p *pb.Pledge) { p.Stance = pb.Stance_STANCE_CONSENTED }); err != nil {
			return err
		}
	}
	order.Consents[uint32(held.Member)] = order.Consent(key)
	return nil
}

// Renounce adds the controller's word that it will never consent to an order which a signer has withdrawn. That lifts no seal.
func (f Folder) Renounce(order *Order, held snapshot.Snapshot, key keys.Private[keys.Controller]) error {
	if err := order.mayRenounce(held); err != nil {
		return err
	}
	if err := f.pledge(order, func(p *pb.Pledge) { p.Stance = pb.Stance_STANCE_RENOUNCED }); err != nil {
		return err
	}
	order.Renunciations[uint32(held.Member)] = order.Renunciation(key)
	return nil
}

// Release frees a stopped survivor of its promise for an order that can never be in force, and of no other.
func (f Folder) Release(order *Order) error {
	if err := order.CheckRenounced(); err != nil {
		return err
	}
	return f.pledge(order, func(p *pb.Pledge) { p.Promised, p.Stance = false, pb.Stance_STANCE_RENOUNCED })
}

// Abandon lifts the seal that was made by hand for the named recovery, or the only such seal if the name is empty. If the controller
// may then vote again, that counts as a vote, so it follows no order that rests on its evidence, even if it never casts another.
func (f Folder) Abandon(recovery string) (free bool, err error) {
	if pledges, err := store.Pledges(f.Disk, f.Dir); len(pledges) == 0 {
		return err == nil, err
	}
	s, state, err := store.OpenSealed(f.Disk, f.Dir, f.Owner, f.Genesis)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	pledges, err := f.Pledges(state.Lineage)
	if !slices.ContainsFunc(pledges, store.Binding) {
		return err == nil, err
	}
	if pledges, err = withoutHandSeal(pledges, recovery); err != nil {
		return false, err
	}
	if free = !slices.ContainsFunc(pledges, store.Binding); free {
		memory := &pb.Memory{Incarnation: state.Memory.GetIncarnation(), Alias: state.Memory.GetAlias(), Counter: state.Memory.GetCounter() + 1, Lost: state.Memory.GetLost()}
		if err := errors.Join(s.Append([]*pb.Record{{Kind: &pb.Record_Memory{Memory: memory}}}), s.Sync()); err != nil {
			return false, err
		}
	}
	return free, f.save(pledges)
}

func withoutHandSeal(pledges []*pb.Pledge, recovery string) ([]*pb.Pledge, error) {
	var names []string
	for _, p := range pledges {
		if store.ByHand(p) {
			names = append(names, p.Name)
		}
	}
	i := slices.IndexFunc(pledges, func(p *pb.Pledge) bool {
		return store.ByHand(p) && (p.Name == recovery || recovery == "" && len(names) == 1)
	})
	switch {
	case names == nil:
		return nil, errors.New("it is sealed for a signed order, which others may have entered; run 'cairnctl recover withdraw' on the desk")
	case i < 0:
		return nil, fmt.Errorf("it is sealed for the recoveries %q; name the abandoned one with --for", names)
	case pledges[i].Stance == pb.Stance_STANCE_CONSENTED:
		return nil, ErrEntered
	}
	return slices.Delete(pledges, i, i+1), nil
}

// Unseal only removes the seals that were made by hand, which leaves the folder like a copy from before them.
func (f Folder) Unseal() error {
	pledges, err := store.Pledges(f.Disk, f.Dir)
	if err != nil {
		return err
	}
	return f.lift(pledges, len(pledges))
}

// lift saves the pledges, without the seals by hand among the first n.
func (f Folder) lift(pledges []*pb.Pledge, n int) error {
	for _, p := range pledges[:n] {
		p.Name, p.Token = "", ""
	}
	return f.save(pledges)
}
