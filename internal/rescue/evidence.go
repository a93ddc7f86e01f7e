package rescue

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

// Evidence is what a recovery is drafted from.
type Evidence struct {
	Trusted *cert.Lineage
	// Rivals are the histories that the operators give up. What comes from one of them is passed over.
	Rivals []*cert.Lineage
	// Backups are by the name that errors give them.
	Backups map[string]snapshot.Snapshot
	// Receipts may hold no change, and only show a version saved.
	Receipts []desk.Receipt
	// forgone are the rivals' receipts.
	forgone []desk.Receipt
}

func (e *Evidence) ofRival(l *cert.Lineage) bool {
	roster := l.Roster().Hash[:]
	return !e.Trusted.Knows(roster) && slices.ContainsFunc(e.Rivals, func(rival *cert.Lineage) bool { return rival.Knows(roster) })
}

// Add adds a backup, unless it is a rival's.
func (e *Evidence) Add(name string, backup snapshot.Snapshot) {
	if !e.ofRival(backup.Lineage) {
		e.Backups[name] = backup
	}
}

// outdated returns the controllers of which another holds a later vote than their evidence knows. Those that have only voted
// since they answered will know of it when they are asked again, and those on an old disk will not.
func (e *Evidence) outdated() []*cert.Member {
	roster := e.Newest().Roster()
	votes := witnessedIn(roster, slices.Collect(maps.Values(e.Backups)))
	return membersOf(roster, func(m *cert.Member) bool { return forgets(e.Backups[evidenceOf(m)], votes) })
}

// renew is Add, but keeps the peers' votes of an earlier answer. Newer ones would outdate the peers' answers in turn.
func (e *Evidence) renew(name string, held snapshot.Snapshot) {
	if earlier, ok := e.Backups[name]; ok {
		held.Memory.Witnessed = earlier.Memory.GetWitnessed()
	}
	e.Add(name, held)
}

// AddReceipt adds a receipt, unless it shows nothing.
func (e *Evidence) AddReceipt(r desk.Receipt) {
	switch {
	case r.Certificate == nil:
	case e.ofRival(r.Lineage):
		e.forgone = append(e.forgone, r)
	default:
		e.Receipts = append(e.Receipts, r)
	}
}

// Salvage is Gather, and gives up the rivals.
func (e *Evidence) Salvage(recovery string) (*Salvage, error) {
	s, err := Gather(recovery, e.Trusted, e.Backups, e.Receipts...)
	if err != nil {
		return nil, err
	}
	for _, rival := range e.Rivals {
		s.Supersede(rival)
	}
	for _, r := range e.forgone {
		s.forgo(r)
	}
	return s, nil
}

// Newest returns the trusted lineage, as far as the evidence leads it on.
func (e *Evidence) Newest() *cert.Lineage {
	newest, proved := e.Trusted, inForce(slices.Collect(maps.Values(e.Backups)), e.Receipts)
	lead := func(other *cert.Lineage) {
		if next, err := newest.Join(proved(other)); err == nil { // Gather deals with the rest.
			newest = next
		}
	}
	for _, backup := range e.Backups {
		lead(backup.Lineage)
	}
	for _, r := range e.Receipts {
		lead(r.Lineage)
	}
	return newest
}
