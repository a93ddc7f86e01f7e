package reporter

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

const (
	// A switch goes back to its nearest home after returnAfter. That doubles while the home goes on failing.
	returnAfter, returnLimit = 3 * time.Second, 5 * time.Minute
	// A carrier that has let the timer run out cannot claim the place again for distrustFor.
	distrustFor = 30 * time.Second
)

func (c *courier) carrier() ident.Member { return cmp.Or(c.substitute, c.all[0].id) }

func (c *courier) setCarrier(now time.Time, id ident.Member) {
	if id == c.all[0].id {
		c.substitute = 0
		return
	}
	if c.substitute == 0 && now.After(c.returnAt) {
		// A home that has served for as long as it was last left has a clean slate.
		if now.Sub(c.returnAt) > doubled(returnAfter, c.strikes, returnLimit)/2 {
			c.strikes = 0
		}
		c.returnAt, c.strikes = now.Add(doubled(returnAfter, c.strikes, returnLimit)), c.strikes+1
	}
	c.substitute = id
}

// order returns the carrier and its standbys. At the second retry those are no homes, unless the homes are only overloaded, and a
// switch that has twice heard from nobody tries all at once. Later retries give one place to each other controller in turn, since the switch may lack their keys.
func (c *courier) order(now time.Time) []uint32 {
	order := append(make([]uint32, 0, c.homes), uint32(c.carrier()))
	fill := func(size int, ring []contact, from int) {
		for i := range ring {
			if id := uint32(ring[(from+i)%len(ring)].id); len(order) < size && !slices.Contains(order, id) {
				order = append(order, id)
			}
		}
	}
	homes, others := c.all[:c.homes], c.all[c.homes:]
	switch {
	case c.thin():
	case c.unheard == 2 && !c.thrifty(), c.tries >= stayFor && c.thrifty() && !c.overloaded(now):
		fill(len(c.all), c.all, c.homes)
	case c.tries < 2 || c.overloaded(now):
	case c.tries > 2:
		fill(c.homes-1, homes, c.tries)
		fallthrough
	default:
		fill(c.homes, others, c.tries-2)
	}
	fill(c.homes, homes, 0)
	return order
}

// after returns whose turn follows a controller's. One that is no home has a turn only once it has answered, as the switch may lack its keys.
func (c *courier) after(id ident.Member) ident.Member {
	from := c.place(id)
	for step := range c.all {
		if i := (from + 1 + step) % len(c.all); i < c.homes || c.all[i].inReach() {
			return c.all[i].id
		}
	}
	return id
}

// forgive forgets who has let the timer run out. A boot is slow for many reasons.
func (c *courier) forgive() {
	for i := range c.all {
		c.all[i].failedAt = time.Time{}
	}
	if c.substitute == 0 {
		c.strikes, c.returnAt = 0, time.Time{}
	}
}

// dropped takes a standby's word that the carrier has dropped a report. A carrier that is merely dead keeps its place, since
// the standbys then lose no time, and it has its share again as soon as it is back.
func (c *courier) dropped(now time.Time, says ident.Member) {
	if k := c.find(says); c.suspect != 0 && says != c.suspect && k != nil && now.Sub(k.failedAt) > distrustFor {
		c.setCarrier(now, says)
	}
}

// informants returns whom to ask for a record: those that a report would go to, and a random other if no home seems able to
// answer, or one is out of reach. The rest may then be liars.
func (c *courier) informants(now time.Time) (ids []ident.Member) {
	for _, id := range c.order(now) {
		ids = append(ids, ident.Member(id))
	}
	able := func(k contact) bool { return k.inReach() && now.Sub(k.strainedAt) > 2*c.idle }
	if len(c.all) == c.homes || slices.ContainsFunc(c.all[:c.homes], able) && c.inReach(c.homes) == c.homes {
		return ids
	}
	return append(ids, c.all[c.homes+c.random.IntN(len(c.all)-c.homes)].id)
}
