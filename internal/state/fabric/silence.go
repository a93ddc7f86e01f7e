package fabric

import (
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// A link stays up in the view until one of its ends says otherwise, so "up" means something only while an end would do that.
// Such an end is the link's witness. A switch is none once it has missed its heartbeats, or has left a neighbour's report unanswered.

// answerWithin, in microseconds, is how long a running agent may take to report what its neighbour has. It is above any keep-alive.
const answerWithin = int64(3 * time.Second / time.Microsecond)

// silence is what a version shows of agents that may have died. It is for readers: the controllers decide nothing by it.
type silence struct {
	// complaints has those of each link that has any, by the side that they are about.
	complaints map[uint32][2]complaint
	unheard    map[ident.Switch]bool
	// overlooked has the links whose one end has no agent, and whose other end has not noticed.
	overlooked map[uint32]bool
}

// complaint is one end's word that a link is down though the other end says "up", or that the other end has no agent.
type complaint struct {
	// at is 0 if there is none.
	at      int64
	noAgent bool
}

// Listen has a loaded fabric judge which links have a witness. Call it after each Advance, whose news it adds to.
// A fabric that does not listen doubts only the absent switches.
func (f *Fabric) Listen(news *News) {
	was, links := f.silence, news.Links
	now := silence{was.complaints, map[ident.Switch]bool{}, map[uint32]bool{}}
	if was.complaints == nil {
		now.complaints, links = map[uint32][2]complaint{}, make([]uint32, len(f.links))
		for id := range links {
			links[id] = uint32(id)
		}
	}
	for _, id := range links {
		if both := f.complaintsAt(id); both != [2]complaint{} {
			now.complaints[id] = both
		} else {
			delete(now.complaints, id)
		}
	}
	for sw := range ident.Switch(len(f.nodes)) {
		if f.view.Time()-f.view.LastReport(sw) > lateAfter(sw).Microseconds() {
			now.unheard[sw] = true
		}
	}
	for sw, since := range f.hearComplaints(&now) {
		for _, id := range f.plan.LinksOf(sw) {
			if peer := f.plan.Across(id, sw); now.complaints[id][side(sw, peer)].at == 0 && f.view.LastReport(peer) <= since+answerWithin {
				now.overlooked[id] = true
			}
		}
	}
	f.silence = now
	news.Switches = append(news.Switches, inOnlyOne(was.unheard, now.unheard)...)
	for _, id := range inOnlyOne(was.overlooked, now.overlooked) {
		news.Switches = append(news.Switches, f.plan.Link(id).A)
	}
}

// lateAfter is how long a switch may go without a report: two heartbeats and some seconds, up to the limit of silence.
func lateAfter(sw ident.Switch) time.Duration {
	return min(2*fact.Heartbeat(sw)+5*time.Second, fact.SilentAfter)
}

func (f *Fabric) complaintsAt(id uint32) (both [2]complaint) {
	l, said := f.plan.Link(id), f.ports.said[id]
	for _, sw := range [...]ident.Switch{l.A, l.B} {
		wire := l.From(sw)
		own, far := side(sw, wire.Peer), side(wire.Peer, sw)
		if f.Has(sw, segment.NoAgent, wire.Port) {
			_, date, _ := f.Entry(Place{sw, segment.Condition{Kind: segment.NoAgent, Port: wire.Port}.Entry().Key})
			both[far] = complaint{date, true}
		} else if said[own]&1 < said[far]&1 {
			both[far].at = int64(said[own] >> 1)
		}
	}
	return both
}

// hearComplaints notes as unheard each switch that has left one unanswered. It returns those that have no agent, and since when that is known.
func (f *Fabric) hearComplaints(s *silence) map[ident.Switch]int64 {
	agentless := map[ident.Switch]int64{}
	for id, both := range s.complaints {
		l := f.plan.Link(id)
		for i, sw := range [...]ident.Switch{min(l.A, l.B), max(l.A, l.B)} {
			c := both[i]
			if due := c.at + answerWithin; c.at == 0 || f.view.Time() <= due || f.view.LastReport(sw) > due {
				continue
			}
			s.unheard[sw] = true
			if since, known := agentless[sw]; c.noAgent && (!known || c.at < since) {
				agentless[sw] = c.at
			}
		}
	}
	return agentless
}

func inOnlyOne[K comparable](a, b map[K]bool) []K {
	return slices.DeleteFunc(slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b)), func(key K) bool { return a[key] == b[key] })
}

// Unheard reports whether a switch's agent may have died, so that a fault there would go unreported.
func (f *Fabric) Unheard(sw ident.Switch) bool { return f.silence.unheard[sw] || f.Absent(sw) }

// witnessed reports whether a link carries, and some end would report it if that ceased.
func (f *Fabric) witnessed(id uint32, from, to ident.Switch) bool {
	return f.LinkState(id).Carries() && !f.silence.overlooked[id] && (!f.Unheard(from) || !f.Unheard(to))
}

// doubt says where nobody vouches for some hops that seem to carry. It is flawless if each has a witness.
func (f *Fabric) doubt(at ident.Switch, hops segment.Hops) Finding {
	for _, a := range hops {
		peer, _, _ := f.Hop(at, a)
		if f.Restored(peer) {
			return Finding{Stopped, NotBack, peer, ""}
		} else if !slices.ContainsFunc(f.Members(at, a), func(id uint32) bool { return f.witnessed(id, at, peer) }) {
			return Finding{Stopped, Unheard, at, f.plan.Link(f.Links(at, a)[0]).From(at).Port}
		}
		at = peer
	}
	return flawless
}
