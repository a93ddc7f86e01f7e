// Package fabric follows the certified rules over the certified links: where a service's packets go, and why they do not arrive.
// It also says which rules a service may have. The controllers decide by it, and readers judge by it, so the two cannot disagree.
package fabric

import (
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// Fabric is one version. It reads each switch and link when that is first needed, and so is for one goroutine,
// until [Fabric.Load] has read them all. What grows with the network has no pointer, so the garbage collector never walks it.
type Fabric struct {
	view *view.View
	plan *plan.Plan
	// seed is the newest, and has had so many renewals.
	seed     ident.Hash
	renewals uint32
	nodes    []node
	links    []link
	// hops has the adjacencies of the switches that have been read, and spans where each switch's are. They lie apart from the nodes,
	// since following paths is most of the work, and that waits for memory.
	hops  []hop
	spans []span
	// bundled has the links of one hop after another, and members those that are left of each narrowed hop, by its index.
	bundled []uint32
	members map[int][]uint32
	faults  map[ident.Switch]map[segment.Condition]bool
	backups backups
	// ports and names are nil until it is loaded.
	ports *ports
	names []uint64
	// silence is zero unless it listens.
	silence silence
	// policies has a policy for each pair of regions that has been asked about.
	policies *sync.Map
	// spurs says, of each pair of neighbours that has been asked about, whether their links can have no backup.
	spurs *sync.Map
	// cautious says that no link is Unattended.
	cautious bool
}

// New returns the fabric of a version.
func New(v *view.View) *Fabric {
	seed, _ := v.Seed()
	p := v.Plan()
	return &Fabric{
		view: v, plan: p, seed: seed, renewals: v.Renewals(), nodes: make([]node, p.NumSwitches()), links: make([]link, p.NumLinks()), spans: make([]span, p.NumSwitches()),
		members: map[int][]uint32{}, faults: map[ident.Switch]map[segment.Condition]bool{}, backups: backups{at: map[Crossing]stretch{}},
		policies: new(sync.Map), spurs: new(sync.Map),
	}
}

// Cautious is New for deciding. It takes an Unattended link for Down, so that paths leave a switch which can take no more rules.
func Cautious(v *view.View) *Fabric {
	f := New(v)
	f.cautious = true
	return f
}

// View returns the version.
func (f *Fabric) View() *view.View { return f.view }

// seedAfter returns the seed that so many renewals gave.
func (f *Fabric) seedAfter(renewals uint32) ident.Hash {
	if renewals >= f.renewals { // No rule that names a later one is genuine.
		return f.seed
	}
	seed, _ := f.view.SeedAfter(renewals)
	return seed
}

// name returns what tells a switch from any other that has had its number, as one may before a recovery. It is 0 if there is none.
func (f *Fabric) name(sw ident.Switch) uint64 {
	if int(sw) < len(f.names) {
		return f.names[sw]
	}
	return nameOf(f.plan.Switch(sw))
}

func nameOf(sw *plan.Switch) uint64 {
	if sw == nil {
		return 0
	}
	return first64(sw.Key(1).Public().Array())
}

// Place is where an entry is.
type Place struct {
	Switch ident.Switch
	Key    string
}

// Entry returns the one at a place, and the time of the block that reported it. A restored switch has none that is known.
func (f *Fabric) Entry(at Place) (e segment.Entry, date int64, ok bool) {
	record, ok := f.view.Tree().Get(fact.AppendEntryKey(make([]byte, 0, 96), at.Switch, at.Key))
	if !ok || f.Restored(at.Switch) {
		return e, 0, false
	}
	value, date, _ := fact.DecodeEntry(record) // The view wrote it.
	return segment.Entry{Key: at.Key, Value: string(value)}, date, true
}

// Reports reports whether the view has an entry of a switch, even if that is restored.
func (f *Fabric) Reports(sw ident.Switch, e segment.Entry) bool {
	record, has := f.view.Tree().Get(fact.AppendEntryKey(make([]byte, 0, 96), sw, e.Key))
	value, _, _ := fact.DecodeEntry(record) // The view wrote it, if there is one.
	return has && string(value) == e.Value
}

// Entries visits those of a switch in the order of their keys, until visit returns false. With a kind, it visits only those.
func (f *Fabric) Entries(sw ident.Switch, only segment.Kind, visit func(e segment.Entry, date int64) bool) {
	prefix := fact.AppendEntryKey(make([]byte, 0, 16), sw, "")
	if only != 0 {
		prefix = append(prefix, byte(only))
	}
	for key, record := range f.view.Tree().Scan(merkle.Prefix(prefix)) {
		own, _ := fact.EntryKey(key)
		if value, date, _ := fact.DecodeEntry(record); !visit(segment.Entry{Key: string(own), Value: string(value)}, date) {
			return
		}
	}
}
