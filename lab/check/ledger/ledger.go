// Package ledger accounts for every update that a workload offers: which report in the final log
// carried it, and how long its switch waited for the receipt.
//
// It works after the run, from the schedule and from the bytes that switches signed. So the running
// harness keeps no books, and nothing rests on what an agent believes it has reported.
package ledger

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// Never is the time of a receipt that did not come.
const Never = time.Duration(math.MaxInt64)

// Report is a report in the final log. Times count from time 0 of the schedule.
type Report struct {
	Entry  []byte
	Signed time.Duration
	// Receipt is when its switch first held a receipt that covers it, or Never if it died first.
	Receipt time.Duration
	// Theft is the newest boot that a thief had put in the log before it, if any.
	Theft Boot
}

// Boot is one boot of a switch, by the plan's number.
type Boot struct {
	Switch ident.Switch
	Number uint64
}

// Outcome is what became of an update.
type Outcome uint8

// The outcomes.
const (
	Lost      Outcome = iota // neither in the final log nor excused
	Certified                // in the final log, itself or through an update that replaced it
	Excused                  // a switch that had to sign it died first
)

// Update is one thing that a switch had to report.
type Update struct {
	// Event is its cause's place in the schedule, from 0.
	Event int
	At    time.Duration
	// Done is when the receipt came, or Never.
	Done     time.Duration
	Outcome  Outcome
	LinkDown bool
	// Switches are the places in the network of its link's ends, or twice that of its only switch.
	Switches [2]int
}

// Books is the account of a run.
type Books struct {
	// Updates is in order of time.
	Updates []Update
	// Reports counts the reports with observations that were signed from time 0 on.
	Reports int
}

// accountant holds the work in progress. Switches and links go by their place in the network.
type accountant struct {
	events   []workload.Event
	truth    *workload.State
	network  *netfile.Network
	updates  []Update
	links    map[int][]entry
	switches [][]switchEvent
}

// Settle matches the updates of a schedule to the reports of the final log. It needs each switch's
// reports in order, at the switch's place in the network.
func Settle(n *netfile.Network, events []workload.Event, streams [][]Report) (*Books, error) {
	a := &accountant{
		events: events, truth: workload.NewState(n), network: n,
		links: map[int][]entry{}, switches: make([][]switchEvent, len(n.Switches)),
	}
	index := n.Index()
	for i, e := range events {
		a.offer(i, index[e.Switch])
	}

	summaries := make([]streamSummary, len(streams))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for sw, stream := range streams {
		group.Go(func() (err error) {
			summaries[sw], err = a.readStream(sw, stream)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}

	books := &Books{Updates: a.updates}
	for _, s := range summaries {
		books.Reports += s.reports
		for _, said := range s.aboutLinks {
			a.links[said.link] = append(a.links[said.link], said.entry)
		}
	}
	for _, entries := range a.links {
		slices.SortStableFunc(entries, func(x, y entry) int { return cmp.Compare(x.at, y.at) })
		t := track{updates: a.updates}
		for _, e := range entries {
			t.add(e)
		}
		t.finish()
	}
	return books, nil
}

// offer plays event i, which happens at the switch sw, and opens its updates.
func (a *accountant) offer(i, sw int) {
	e := a.events[i]
	switch e.Kind {
	case workload.LinkDown, workload.LinkUp, workload.LinkCost:
		link, _ := a.truth.LinkAt(e.Switch, e.Port)
		switch {
		case a.truth.Apply(e) == 0:
		case e.Kind == workload.LinkDown:
			a.wantLink(i, link, sideA, absent)
			a.wantLink(i, link, sideB, absent)
		default:
			a.wantLink(i, link, bothSides, state(e.Cost))
		}
	case workload.FlowAdd, workload.FlowDel:
		if a.truth.Apply(e) > 0 {
			a.switches[sw] = append(a.switches[sw], switchEvent{event: i, update: a.open(i, [2]int{sw, sw}, false)})
		}
	case workload.SwitchDown:
		for _, link := range a.truth.LinksOf(sw) {
			if a.truth.Up(link) {
				a.wantLink(i, link, bothSides&^a.sideOf(link, sw), absent)
			}
		}
		a.die(i, sw)
		a.truth.Apply(e)
		a.switches[sw] = append(a.switches[sw], switchEvent{event: i})
	case workload.SwitchUp:
		a.die(i, sw)
		a.truth.Apply(e)
		a.switches[sw] = append(a.switches[sw], switchEvent{event: i, update: a.open(i, [2]int{sw, sw}, false)})
		for _, link := range a.truth.LinksOf(sw) {
			if a.truth.Up(link) {
				a.wantLink(i, link, bothSides, state(a.truth.Cost(link)))
			}
		}
	}
}

func (a *accountant) open(event int, switches [2]int, linkDown bool) int {
	a.updates = append(a.updates, Update{Event: event, At: a.events[event].At, Done: Never, LinkDown: linkDown, Switches: switches})
	return len(a.updates) - 1
}

func (a *accountant) wantLink(event, link int, by sides, s state) {
	ends := a.truth.Ends(link)
	if ends[0] == ends[1] {
		return // no plan holds a link from a switch to itself
	}
	a.links[link] = append(a.links[link], entry{kind: wanted, at: a.events[event].At, sides: by, state: s, update: a.open(event, ends, s == absent)})
}

func (a *accountant) die(event, sw int) {
	for _, link := range a.truth.LinksOf(sw) {
		a.links[link] = append(a.links[link], entry{kind: died, at: a.events[event].At, sides: a.sideOf(link, sw)})
	}
}

func (a *accountant) sideOf(link, sw int) sides {
	if a.truth.Ends(link)[0] == sw {
		return sideA
	}
	return sideB
}
