package forwarding

import (
	"math"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// maxEmptied bounds the search for a clearing.
const maxEmptied = 64

// clearing is a switch, and all that can be reached from it of those whose tables may have been emptied since some time.
type clearing struct {
	emptied []ident.Switch
	// vast says that there are more.
	vast bool
	// near has those and their neighbours.
	near map[ident.Switch]trail
	// It is the same for each time from notBefore, and up to before.
	notBefore, before int64
}

// trail is the shortest way from a clearing's first switch.
type trail struct {
	before ident.Switch
	hops   int
	floor  uint64
}

func (x *index) emptiedSince(sw ident.Switch, at int64) bool {
	date := x.switches[sw].tableDate
	return date == 0 || date > at
}

// clearingAt searches once for most of a switch's paths.
func (j *joint) clearingAt(first ident.Switch, since int64) *clearing {
	for _, c := range j.clearings[first] {
		if c.notBefore <= since && since < c.before {
			return c
		}
	}
	c := &clearing{emptied: []ident.Switch{first}, near: map[ident.Switch]trail{first: {}}, before: math.MaxInt64}
	for i := 0; i < len(c.emptied); i++ {
		from, way := c.emptied[i], c.near[c.emptied[i]]
		for _, link := range j.plan.LinksOf(from) {
			sw := j.plan.Across(link, from)
			if _, met := c.near[sw]; met {
				continue
			}
			c.near[sw] = trail{from, way.hops + 1, way.floor + uint64(j.plan.Link(link).Floor)}
			date := j.switches[sw].tableDate
			if !j.emptiedSince(sw, since) {
				c.notBefore = max(c.notBefore, date)
				continue
			}
			if date != 0 {
				c.before = min(c.before, date)
			}
			if c.vast = len(c.emptied) == maxEmptied; !c.vast {
				c.emptied = append(c.emptied, sw)
			}
		}
	}
	j.clearings[first] = append(j.clearings[first], c)
	return c
}
