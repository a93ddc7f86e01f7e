package fabric

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// ports is what a loaded fabric keeps of the switches' statements about them. Reading one from the view is twenty cache misses.
type ports struct {
	// said has those about each planned link, by side.
	said [][2]statement
	// miswired counts each switch's that say "up" of a link which the plan lacks.
	miswired []int32
	portTally
	anyRevoked bool
}

// statement is twice the time of one, and 1 more if it says "up".
type statement int64

// portTally counts ports by the second of their newest statement.
type portTally map[int64]int

func (t *portTally) count(second int64, delta int) {
	if *t == nil {
		*t = portTally{}
	}
	if (*t)[second] += delta; (*t)[second] == 0 {
		delete(*t, second)
	}
}

func (t *portTally) add(other portTally) {
	for second, n := range other {
		t.count(second, n)
	}
}

func second(at int64) int64 { return at / time.Second.Microseconds() }

func newPorts(p *plan.Plan) *ports {
	return &ports{said: make([][2]statement, p.NumLinks()), miswired: make([]int32, p.NumSwitches()), anyRevoked: anyRevoked(p)}
}

func anyRevoked(p *plan.Plan) bool {
	for sw := range ident.Switch(p.NumSwitches()) {
		if p.Switch(sw).Revoked {
			return true
		}
	}
	return false
}

func (f *Fabric) readPorts(sw ident.Switch, tally *portTally) {
	for key, record := range f.view.Tree().Scan(merkle.Prefix(fact.AppendPortKey(make([]byte, 0, 16), sw, ""))) {
		f.notePort(merkle.Change{Key: key, New: record}, tally)
	}
}

// notePort takes in a change of one, and returns its link if it has a planned one. It changes only what belongs to the port's switch.
func (f *Fabric) notePort(change merkle.Change, tally *portTally) (id uint32, planned bool) {
	sw, _, _ := fact.Owner(change.Key)
	id, planned = f.plan.LinkAt(sw, string(change.Key[fact.SwitchPrefixSize+1:]))
	var peer ident.Switch
	if planned {
		peer = f.plan.Across(id, sw)
	}
	var said statement
	for i, record := range [...][]byte{change.Old, change.New} {
		if said = 0; record == nil {
			continue
		}
		p, _ := fact.DecodePortOf(sw, "", record) // The view wrote it.
		tally.count(second(p.Time), 2*i-1)
		if said = statement(2 * p.Time); p.SaysUp() {
			if said++; !planned || p.Peer.Switch != peer {
				f.ports.miswired[sw] += int32(2*i - 1)
			}
		}
	}
	if planned {
		f.ports.said[id][side(sw, peer)] = said
	}
	return id, planned
}

// saidDown reports whether a link is known to be down with no look at the view.
func (f *Fabric) saidDown(id uint32) bool {
	return f.ports != nil && f.ports.said[id][0]&f.ports.said[id][1]&1 == 0
}

// Since returns the time of the newest statement about any of some links of a loaded fabric.
func (f *Fabric) Since(links []uint32) (at int64) {
	for _, id := range links {
		at = max(at, int64(max(f.ports.said[id][0], f.ports.said[id][1])>>1))
	}
	return at
}

// StatedPorts counts those of a loaded fabric whose newest statement is from the last so many whole seconds of block time, this one included.
func (f *Fabric) StatedPorts(seconds int64) (n int) {
	for ago := range seconds {
		n += f.ports.portTally[second(f.view.Time())-ago]
	}
	return n
}
