package replica

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// A home can drop its switches' reports and still be the first with their receipts, once other homes have carried them. The
// switches cannot tell, and would wait for it every time. Those other homes can: they are sent copies that no lane has brought
// them. They then call that peer silent, so that its switches send to them at once. That proves nothing, and costs it nothing else.
const (
	// dropWitnesses is how many switches must show it within dropSpan. One may have a stolen key, and a few a bad connection.
	dropWitnesses, dropSpan = 8, time.Second
	// dropMemory is how long it is then called silent. Each time that it is tried again, some reports wait for it.
	dropMemory = 10 * time.Second
)

// drops is the evidence that a peer drops reports.
type drops struct {
	// witnesses are the switches that have shown it since began.
	witnesses []ident.Switch
	began     time.Duration
	// until is when the newest finding lapses, and called is set unless that was put down to the load.
	until  time.Duration
	called bool
}

// noteCarried takes verified entries that are in a lane.
func (r *Replica) noteCarried(entries iter.Seq[*evidence.Entry]) {
	carried := &r.peers.carried
	for e := range entries {
		if e.Report == nil {
			continue
		}
		if short := int(e.Report.Switch) + 1 - len(*carried); short > 0 {
			*carried = append(*carried, make([]evidence.Position, short)...)
		}
		if at := &(*carried)[e.Report.Switch]; e.Report.Compare(*at) > 0 {
			*at = e.Report.Position
		}
	}
}

// strained reports whether an honest home might now be that late with a report: in a burst or a surge, or while even a
// quorum is slow to answer. Copies would then only make it worse.
func (r *Replica) strained() bool {
	return r.behind() || r.monitor.least > r.limits.Deadline*3/2 || evidence.Work(r.surge.Rate())*evidence.ReportWork > r.limits.Rate*5/4
}

// hedged counts a switch as a witness against the home that it waited for, if no lane has brought its report.
func (r *Replica) hedged(h Hedged) {
	sw := h.Report.Switch
	if h.WaitedFor == r.self.ID || r.roster().Member(h.WaitedFor) == nil || r.strained() ||
		int(sw) < len(r.peers.carried) && h.Report.Compare(r.peers.carried[sw]) <= 0 {
		return
	}
	d := &r.peer(h.WaitedFor).drops
	if r.awake-d.began > dropSpan {
		d.witnesses, d.began = d.witnesses[:0], r.awake
	}
	if slices.Contains(d.witnesses, sw) {
		return
	}
	if d.witnesses = append(d.witnesses, sw); len(d.witnesses) < dropWitnesses {
		return
	}
	d.witnesses, d.until, d.called = d.witnesses[:0], r.awake+dropMemory, true
	// If more than f seem to do it at once, the cause is the load or this controller, and copies would only add to that.
	if lately := r.droppers(dropSpan); len(lately) > r.roster().F() {
		for _, p := range lately {
			p.drops.called = false
		}
	}
}

// droppers returns the peers that were found to drop reports within that time, the newest first.
func (r *Replica) droppers(within time.Duration) (list []*peer) {
	for _, id := range r.core.Others() {
		if p := r.peer(id); p.drops.until > r.awake+dropMemory-within {
			list = append(list, p)
		}
	}
	slices.SortStableFunc(list, func(a, b *peer) int { return cmp.Compare(b.drops.until, a.drops.until) })
	return list
}

// withDroppers adds to the silent peers those that drop reports, up to f in all.
func (r *Replica) withDroppers(silent []ident.Member) []ident.Member {
	for _, p := range r.droppers(dropMemory) {
		if p.drops.called && len(silent) < r.roster().F() && !slices.Contains(silent, p.id) {
			silent = append(silent, p.id)
		}
	}
	slices.Sort(silent)
	return silent
}
