package replica

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/consensus"
	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/intake"
)

const (
	// intervalPerMember spaces blocks under load. Each block costs every controller two votes from
	// each member, so larger clusters cut them less often: 7 do every 5 ms.
	intervalPerMember = 700 * time.Microsecond
	// blocksPerRound is the most blocks that are not full to have in flight.
	blocksPerRound = 6
)

// office is a leader's state in its term.
type office struct {
	// began is when it began on its newest block, and building that block's content until it is proposed.
	began    time.Time
	building *intake.Content
	// full is set if that block left entries behind.
	full   bool
	window window
}

// interval returns the time between blocks that are not full. It grows up to threefold as the load rises
// or blocks are slow to be certified. Fewer and larger batches and blocks cost less, just when cores
// are scarce and a few milliseconds matter least.
func (r *Replica) interval() time.Duration {
	least := time.Duration(r.roster().N()) * intervalPerMember
	wanted := max(time.Duration(float64(least)*r.pool.Load()), r.office.window.round/blocksPerRound)
	return min(max(wanted, least), 3*least)
}

// lead begins on a block if this controller leads and one is due.
func (r *Replica) lead() {
	o := &r.office
	parent, first := r.core.Tip()
	if parent == nil || o.building != nil {
		return
	}
	// The interval is kept by verify, so a block is cut as soon as its entries have their verdicts.
	interval, idle := r.interval(), r.timing.Heartbeat()
	if o.full {
		interval = 0
	} else if !r.pool.Verifying() {
		interval /= 2
	}
	content := &intake.Content{}
	// A term's first block is empty, so that nothing delays its certificate.
	if !first && r.pool.Waiting() && parent.Header.NextRoster.IsZero() {
		if r.now.Sub(o.began) < interval {
			r.wakeAt(o.began.Add(interval))
			return
		}
		if room := o.window.room(inFlight(parent), r.pool.Busy(), r.watch.judge.Deadline()); room > 0 {
			content = r.pool.Pick(r.awake, room)
			o.full = content.Work >= room
		}
	}
	if len(content.Items) > 0 || first || r.now.Sub(o.began) >= idle {
		o.began, o.building = r.now, content
		r.build(parent, content)
		if r.pool.Waiting() {
			r.wakeAt(r.now.Add(interval))
		}
	}
	r.wakeAt(o.began.Add(idle))
}

// build applies the picked entries, and proposes the block unless the term has ended meanwhile.
func (r *Replica) build(parent *node, picked *intake.Content) {
	tip, header, began := parent.State.view, parent.Header, r.now
	at, arrived := r.date(&header), r.arrival()
	r.serially(picked, func() finished {
		content, v := picked.Build(tip, header.Height+1, at)
		p := consensus.Proposal[applied]{
			Time: at, Root: v.Root(), NextRoster: intake.NextRoster(v, header.Epoch), State: applied{view: v, content: content, proposed: began, arrived: arrived},
		}
		p.Entries, p.IDs = encoded(content.Items)
		return func(r *Replica) {
			if r.office.building != picked {
				return
			}
			r.office.building = nil
			if tip, _ := r.core.Tip(); tip != nil && tip.Hash == parent.Hash {
				r.core.Propose(tip, p)
			}
		}
	})
}

// inFlight returns the work in a block and its ancestors that are not final.
func inFlight(n *node) evidence.Work {
	var work evidence.Work
	for ; n.Parent() != nil; n = n.Parent() {
		work += n.State.content.Work
	}
	return work
}
