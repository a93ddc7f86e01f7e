package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// switchEvent is an event about a switch's flows or power, and its update if it has one.
type switchEvent struct{ event, update int }

// streamSummary is what one switch's reports leave for the rest of the account.
type streamSummary struct {
	reports    int
	aboutLinks []linkEntry
}

type linkEntry struct {
	link int
	entry
}

type flowKey struct {
	priority uint32
	prefix   netip.Prefix
}

// flowBook settles the updates about one switch's flow table.
type flowBook struct {
	updates []Update
	ports   map[string]state
	logged  map[flowKey]entry
	tracks  map[flowKey]*track
	// boot is a switch-up that is not done, and old the flows from before it that the log still has.
	boot   *Update
	booted bool
	old    map[flowKey]entry
}

// readStream settles a switch's own updates, and gathers what it said about links that have updates.
func (a *accountant) readStream(sw int, stream []Report) (streamSummary, error) {
	var summary streamSummary
	name, events := a.network.Switches[sw].Name, a.switches[sw]
	book := flowBook{updates: a.updates, ports: map[string]state{}, logged: map[flowKey]entry{}, tracks: map[flowKey]*track{}}
	playUntil := func(at time.Duration) {
		for ; len(events) > 0 && a.events[events[0].event].At <= at; events = events[1:] {
			book.play(a.events[events[0].event], events[0].update)
		}
	}
	for _, r := range stream {
		playUntil(r.Signed)
		e, err := evidence.Parse(r.Entry)
		if err != nil || e.Report == nil {
			return summary, fmt.Errorf("%s signed something that is no report: %w", name, err)
		}
		if r.Signed >= 0 && e.Report.NumObservations() > 0 {
			summary.reports++
		}
		heard := entry{kind: said, sides: bothSides, at: r.Signed, receipt: r.Receipt}
		aboutLink := func(port string, cost uint32, superseded bool) {
			link, wired := a.truth.LinkAt(name, port)
			if !wired || a.links[link] == nil {
				return
			}
			about := heard
			about.superseded = superseded
			if about.state = state(cost); about.state == absent {
				about.sides = a.sideOf(link, sw)
			}
			summary.aboutLinks = append(summary.aboutLinks, linkEntry{link, about})
		}
		ups := e.Report.Links
		for _, o := range e.Report.Observations() {
			switch kind := o.Kind.(type) {
			case *pb.Observation_LinkUp:
				peer := &ups[0].Peer
				aboutLink(ups[0].Own.Port, ups[0].Cost, peer.Switch == uint32(r.Theft.Switch) && peer.Boot < r.Theft.Number)
				ups = ups[1:]
			case *pb.Observation_PortDown:
				aboutLink(kind.PortDown.Port, 0, false)
			default:
				book.observe(o, heard)
			}
		}
		book.endReport(e.Report, r.Receipt)
	}
	playUntil(Never)
	for _, t := range book.tracks {
		t.finish()
	}
	return summary, nil
}

func (b *flowBook) play(e workload.Event, update int) {
	if e.Kind.IsFlow() {
		key, want := flowKey{e.Priority, e.Prefix}, absent
		if e.Kind == workload.FlowAdd {
			want = b.number(e.Port)
		}
		if b.tracks[key] == nil {
			b.tracks[key] = &track{updates: b.updates, last: [2]entry{b.logged[key], b.logged[key]}}
		}
		b.tracks[key].add(entry{kind: wanted, sides: bothSides, state: want, at: e.At, update: update})
		if b.old[key].state == want {
			delete(b.old, key) // it is back as it was, and may stay
		}
		return
	}
	for _, t := range b.tracks {
		t.add(entry{kind: died, sides: bothSides, at: e.At})
	}
	if b.boot != nil {
		b.boot.Outcome, b.boot = Excused, nil
	}
	if e.Kind == workload.SwitchUp {
		b.boot, b.booted, b.old = &b.updates[update], false, maps.Clone(b.logged)
		maps.DeleteFunc(b.old, func(_ flowKey, e entry) bool { return e.state == absent })
	}
}

func (b *flowBook) observe(o *pb.Observation, heard entry) {
	if _, _, isEntry := evidence.EntryOf(cmp.Or(o.GetFlowSet(), o.GetFlowDelete())); isEntry {
		return
	}
	switch kind := o.Kind.(type) {
	case *pb.Observation_FlowSet:
		var port string
		if actions := kind.FlowSet.Actions; len(actions) > 0 {
			port = actions[0].GetOutput()
		}
		heard.state = b.number(port)
		b.hear(keyOf(kind.FlowSet), heard)
	case *pb.Observation_FlowDelete:
		b.hear(keyOf(kind.FlowDelete), heard)
	case *pb.Observation_FlowsClear:
		for key := range b.logged {
			b.hear(key, heard)
		}
	}
}

func (b *flowBook) hear(key flowKey, heard entry) {
	b.logged[key] = heard
	delete(b.old, key)
	if t := b.tracks[key]; t != nil {
		t.add(heard)
	}
}

func (b *flowBook) endReport(r *evidence.Report, receipt time.Duration) {
	b.booted = b.booted || r.Seq == 0
	if b.boot != nil && b.booted && len(b.old) == 0 {
		b.boot.Outcome, b.boot.Done, b.boot = Certified, receipt, nil
	}
}

// number gives each port's name a state of its own.
func (b *flowBook) number(port string) state {
	if b.ports[port] == absent {
		b.ports[port] = state(len(b.ports) + 1)
	}
	return b.ports[port]
}

func keyOf(f *pb.Flow) flowKey {
	prefix, _ := evidence.ParsePrefix(f.GetMatch().GetPrefix()) // evidence.Parse has checked it
	return flowKey{f.Priority, prefix}
}
