package rescue

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Start returns the state that the order's epoch starts with, once it has worked that out afresh from Salvage.Source.
// So a drafter can slip in nothing that a quorum of the old controllers has not voted for.
func (o *Order) Start(source snapshot.Snapshot) (snapshot.Snapshot, error) {
	s, sources := &Salvage{Lineage: o.Lineage}, []snapshot.Snapshot{source}
	if _, err := s.rebuild(sources, locks(o.Lineage, certificatesIn(sources, nil))); err != nil {
		return snapshot.Snapshot{}, errors.New("the controllers did not vote for the view that comes with the order")
	}
	var roster pb.Roster
	_ = roster.UnmarshalVT(o.Roster.Raw) // It has been parsed before.
	recovery := o.Change.GetRecovery()
	kept, proved := o.Roster.Kept(), s.View.Version()
	if !bytes.Equal(roster.RecoveredFrom, s.last) || kept > proved || o.Lossless() && kept < proved || recovery.Time != s.View.Time() {
		return snapshot.Snapshot{}, fmt.Errorf("the order was not drafted from the view that comes with it, which is version %d", proved)
	}
	v, err := s.View.At(kept, recovery.Time).Recover(o.Roster.Raw)
	if err != nil {
		return snapshot.Snapshot{}, err
	}
	if root := v.Root(); !bytes.Equal(root[:], recovery.Root) {
		return snapshot.Snapshot{}, fmt.Errorf("the order changes more in version %d than the list of controllers", proved)
	}
	return s.start(v), nil
}
