package rescue

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of the interleaved recoveries")
	seeds     = flag.Uint64("seeds", 30, "how many to run")
)

// faulty signs whatever helps, votes though it is sealed, and goes back to an old copy of its disk.
const faulty ident.Member = 7

// attempt is a signed lossless order, with every word that anyone has given for it.
type attempt struct {
	*Order
	view snapshot.Snapshot
	// withdrawn is set if a signer tries to withdraw it.
	withdrawn bool
	// overtaken is set if the old epoch has saved something since the draft, and abandoned once a seal by hand has been lifted.
	overtaken, abandoned, inForce bool
}

func (a *attempt) byHand() bool { return a.Panel().Running == nil }

// muddle is seven folders, at which careless operators take the steps of many recoveries. Each step reaches one controller, so
// the others are as good as cut off. c1 gives no evidence, so any two orders share an honest survivor: only the signers' lists keep others apart.
type muddle struct {
	*site
	*rand.Rand
	attempts []*attempt
	oldDisk  *memfs.FS
	tally    map[string]int
}

func newMuddle(t *testing.T, seed uint64, tally map[string]int) *muddle {
	m := &muddle{site: siteOf(t, 1, 2, 3, 4, 5, 6, 7), Rand: rand.New(rand.NewPCG(seed, 0)), tally: tally}
	m.oldDisk = m.folders[faulty].Disk.(*memfs.FS).Clone()
	return m
}

func (m *muddle) note(what string, err error) {
	if err == nil {
		m.tally[what]++
	}
}

func (m *muddle) runs(id ident.Member) bool {
	return !slices.ContainsFunc(must.Get(store.Pledges(m.folders[id].Disk, m.folders[id].Dir)), store.ByHand)
}

func (m *muddle) swapDisk(id ident.Member, disk *memfs.FS) {
	f := m.folders[id]
	f.Disk = disk
	m.folders[id] = f
	m.store(id)
}

func (m *muddle) draft() {
	var ids []ident.Member
	for _, i := range m.Perm(5)[:3+m.IntN(3)] {
		ids = append(ids, ident.Member(2+i))
	}
	if m.IntN(2) == 0 {
		ids = append(ids, faulty)
	}
	if slices.ContainsFunc(ids, func(id ident.Member) bool {
		held := m.held(id)
		return !m.runs(id) || held.Memory.Lost != "" || held.Lineage.Roster().Epoch > 1
	}) {
		return
	}
	evidence := m.evidence(ids...)
	if m.IntN(4) == 0 {
		evidence = m.backups(ids...)
	}
	order, view, err := m.lossless(evidence, time.Duration(m.IntN(1e6))*time.Second)
	if err == nil && (order.Roster.Terms.Liars > 0 || !order.Panel().Has(faulty)) { // A draft may pass some over, and then says that none may lie.
		m.attempts = append(m.attempts, &attempt{Order: order, view: view, withdrawn: m.IntN(2) == 0})
		m.decide(order, faulty)
		order.Renunciations[uint32(faulty)] = order.Renunciation(m.Controllers[faulty-1])
	}
}

// save lets the old epoch go on, if a quorum may vote in it.
func (m *muddle) save() {
	var voters []ident.Member
	for _, id := range slices.Sorted(maps.Keys(m.folders)) {
		if held := m.held(id); id != faulty && held.Seal == "" && held.Memory.Lost == "" && held.Lineage.Roster().Epoch == 1 {
			voters = append(voters, id)
		}
	}
	if len(voters)+1 < m.Lineage.Roster().Quorum() {
		return
	}
	m.reach(m.Next(1, 1), committed, voters...)
	for _, a := range m.attempts {
		a.overtaken = true
	}
}

// unseal abandons what rests on a seal by hand, unless the operators have applied it.
func (m *muddle) unseal(id ident.Member) {
	for _, a := range m.attempts {
		if a.byHand() && !a.abandoned && len(a.Consents) > 1 {
			return
		}
	}
	for _, a := range m.attempts {
		a.abandoned = a.byHand()
	}
	_, err := m.folders[id].Abandon("")
	m.note("unsealed", err)
}

// ask takes one step of an order at one controller, from a copy of the order that may lack words.
func (m *muddle) ask(a *attempt, id ident.Member) {
	order := copyOf(a.Order)
	for _, words := range []Words{order.Promises, order.Consents, order.Renunciations} {
		delete(words, m.Uint32N(30))
	}
	switch step := m.IntN(10); {
	case a.abandoned:
	case step < 3 && m.runs(id):
		m.note("promised", m.promise(order, id))
	case step < 5:
		m.note("consented", m.consent(order, id))
	case step < 6 && m.consent(order, id) == nil || step < 7 && !a.byHand():
		m.note("entered", m.folders[id].Recover(order, a.view, false))
	case step < 9 && m.runs(id) && a.withdrawn:
		m.note("renounced", m.renounce(order, id))
	case m.runs(id) && order.PledgeIn(m.held(id)).GetPromised():
		m.note("released", m.folders[id].Release(order))
	}
	maps.Copy(a.Promises, order.Promises)
	maps.Copy(a.Consents, order.Consents)
	maps.Copy(a.Renunciations, order.Renunciations)
	a.inForce = a.CheckDecided() == nil
}

func (m *muddle) step() {
	switch id, kind := ident.Member(2+m.IntN(6)), m.IntN(200); {
	case kind < 8 || len(m.attempts) == 0:
		m.draft()
	case kind < 12:
		m.save()
	case kind < 22 && !m.runs(id):
		m.unseal(id)
	case kind == 22:
		m.swapDisk(id, memfs.New())
	case kind == 23:
		m.swapDisk(faulty, m.oldDisk.Clone())
	default:
		m.ask(m.attempts[m.IntN(len(m.attempts))], id)
		m.folders[id].Disk.(*memfs.FS).Crash(m.Uint64())
	}
}

func TestNoTwoEpochsSaveHoweverRecoveriesInterleave(t *testing.T) {
	tally := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newMuddle(t, seed, tally)
			for range 200 {
				m.step()
			}
			m.save()
			begun := slices.DeleteFunc(m.attempts, func(a *attempt) bool { return !a.inForce })
			if tally["begun"] += len(begun); len(begun) > 1 || len(begun) == 1 && begun[0].overtaken {
				t.Errorf("%d orders are in force; the old epoch has gone past the first: %v", len(begun), begun[0].overtaken)
			}
		})
	}
	if t.Log(tally); *seeds >= 30 && min(tally["begun"], tally["entered"], tally["released"], tally["unsealed"]) == 0 {
		t.Error("some kind of step never succeeded")
	}
}
