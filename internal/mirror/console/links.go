package console

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

const (
	// maxNamed bounds the links that are named as quarantined, or as both drained and down.
	maxNamed = 1000
	// maxDown bounds the links that are listed as down. All of them are drawn.
	maxDown = 100
)

// links is the state of the network. Switches go by their ids.
type links struct {
	// Each of these has a bit for each planned link. A link that is in none of them is usable and vouched for.
	Cut        []byte `json:"cut"`
	Held       []byte `json:"held"` // It is up, but drained or revoked.
	BelowFloor []byte `json:"belowFloor"`
	Unvouched  []byte `json:"unvouched"`

	NumUsable      int           `json:"numUsable"`
	NumUnvouched   int           `json:"numUnvouched"`
	NumCut         int           `json:"numCut"`
	NumHeld        int           `json:"numHeld"`
	NumQuarantined int           `json:"numQuarantined"`
	Quarantined    []quarantined `json:"quarantined"`
	// Down has the links that went down last, newest first.
	Down []down `json:"down"`
	// DrainedDown has links that would stay out of use if they came up.
	DrainedDown []ends `json:"drainedDown"`
	// Dead switches have planned links, and all of those are down.
	Dead   []ident.Switch `json:"dead"`
	Silent []ident.Switch `json:"silent"`
}

type ends struct {
	A     ident.Switch `json:"a"`
	B     ident.Switch `json:"b"`
	APort string       `json:"aPort"`
	BPort string       `json:"bPort"`
}

func endsOf(l *fact.Link) ends { return ends{l.A.Switch, l.B.Switch, l.A.Name, l.B.Name} }

type quarantined struct {
	ends
	Why     string `json:"why"`
	Planned bool   `json:"planned"`
}

type down struct {
	ends
	ID uint32 `json:"id"`
	// Since is the time of the newest report about either end, in milliseconds, or 0 if there is none.
	Since   int64 `json:"since"`
	Drained bool  `json:"drained"`
}

func noLinks() links {
	return links{
		Cut: []byte{}, Held: []byte{}, BelowFloor: []byte{}, Unvouched: []byte{},
		Quarantined: []quarantined{}, Down: []down{}, DrainedDown: []ends{}, Dead: []ident.Switch{}, Silent: []ident.Switch{},
	}
}

// fill looks up only the links that are not usable.
func (l *links) fill(v *view.View) {
	p, table := v.Plan(), v.Costs()
	for q := range v.Quarantined() {
		if len(l.Quarantined) == maxNamed {
			break
		}
		l.Quarantined = append(l.Quarantined, quarantined{endsOf(&q), q.Status().String(), q.Status() != fact.Unplanned})
	}
	l.NumQuarantined = v.NumQuarantined()
	for _, set := range []*[]byte{&l.Cut, &l.Held, &l.BelowFloor, &l.Unvouched} {
		*set = make([]byte, (table.Len()+7)/8)
	}
	cutAt := make([]int, p.NumSwitches())
	for id := range uint32(table.Len()) {
		mark := func(set []byte) { set[id/8] |= 1 << (id % 8) }
		if table.At(id) != costs.Unusable {
			if l.NumUsable++; table.Unvouched(id) {
				l.NumUnvouched++
				mark(l.Unvouched)
			}
			continue
		}
		switch link := v.Link(id); link.Status() {
		case fact.Down:
			mark(l.Cut)
			l.Down = append(l.Down, down{endsOf(&link), id, max(link.A.Time, link.B.Time) / 1000, link.Drained})
			if link.Drained && len(l.DrainedDown) < maxNamed {
				l.DrainedDown = append(l.DrainedDown, endsOf(&link))
			}
			cutAt[link.A.Switch]++
			cutAt[link.B.Switch]++
		case fact.Drained, fact.Revoked, fact.Contested:
			l.NumHeld++
			mark(l.Held)
		case fact.BelowFloor:
			mark(l.BelowFloor)
		}
	}
	slices.SortStableFunc(l.Down, func(a, b down) int { return cmp.Compare(b.Since, a.Since) })
	l.NumCut, l.Down = len(l.Down), l.Down[:min(len(l.Down), maxDown)]
	for id, cut := range cutAt {
		if sw := ident.Switch(id); cut > 0 && cut == len(p.LinksOf(sw)) {
			l.Dead = append(l.Dead, sw)
		}
	}
	l.Silent = append(l.Silent, v.Silent()...)
}
