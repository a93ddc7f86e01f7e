package reporter

import "time"

// The rules here hold only in a crowded cluster. No time is promised there, so a liar gains nothing by them.
const (
	// holdLimit is the longest that a home can have changes wait, from the switch's last report.
	holdLimit = 2 * time.Second
	// awayFor is about how long a switch keeps to a farther home before it tries the nearest again.
	awayFor = time.Second
)

// held reports whether the favourite has asked that changes wait for its call.
func (m *Machine) held() bool {
	c := &m.homes.choice
	favourite := m.homes.find(c.favourite)
	return m.stream.booted && c.patience.crowded && favourite != nil && favourite.hold && m.now.Sub(m.stream.signedAt) < holdLimit
}

// returnToNearest makes the nearest home the favourite again, for a report that has gone nowhere yet. With no copies it
// cannot win its place back, and the switches would gather at the homes that won the overload's first races.
func (m *Machine) returnToNearest(o *Offer) {
	hs, c := &m.homes, &m.homes.choice
	favourite := c.find(c.favourite)
	if !c.patience.crowded || favourite == nil || c.nearest(favourite) == favourite {
		hs.returnAt = time.Time{}
		return
	}
	switch nearest := c.nearest(favourite); {
	case hs.returnAt.IsZero():
		hs.returnAt = m.after(awayFor)
	case m.due(hs.returnAt) && len(o.sentTo) == 0 && !c.allMiss(m.now, nearest) && m.roomAt(nearest.id) == RoomForAll:
		c.favourite, hs.returnAt = nearest.id, time.Time{}
	}
}
