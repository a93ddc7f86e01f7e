package reporter

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// RaceEvery says how often a report goes to every home at once while the favourite's distance is
	// unknown, so that the quickest takes its place.
	RaceEvery = 4
	// firstHomes is how many homes a race or a hedge reaches at once, which is all of them with seven
	// controllers. One more is tried after each further HedgeAfter, since every copy is forwarded to the leader.
	firstHomes = 3
	// sameSite is the largest difference between two round trips that counts as none.
	sameSite = time.Millisecond
	// missedFor is how long after its last receipt a switch keeps copies from a home that is said to be silent. It hears
	// that one is back only with its next receipt, so what a quiet switch knows is most likely out of date.
	missedFor = 3 * time.Second
)

// Chooser decides which of a switch's homes get its reports, and when. It knows nothing of the
// reports' content, so a load generator can use it too. The zero value needs only SetFaults.
type Chooser struct {
	faults int
	// homes are those connected, in the order that they connected.
	homes     []candidate
	convicted []ident.Member
	// favourite is the home that a report goes to first.
	favourite ident.Member
	patience  Patience
	// wonAt is when the last receipt came.
	wonAt time.Time
}

type candidate struct {
	id ident.Member
	// distance is the shortest round trip to it, or 0 if that is unknown.
	distance time.Duration
	// crowded is its last word on the cluster's load, and silent on its peers.
	crowded bool
	silent  []uint32
	// minds is the home whose silence it has been asked to tell of.
	minds ident.Member
	// stalled is the newest report that it has seen waiting for a leader.
	stalled uint64
}

func (h *candidate) nearerThan(o *candidate) bool {
	return h.distance != 0 && h.distance+sameSite < o.distance
}

func (h *candidate) misses(o *candidate) bool { return slices.Contains(h.silent, uint32(o.id)) }

// declines reports whether a home has said that a report is late for want of a leader, and not through the favourite's fault.
// That needs no trust: a liar puts off only its own copy.
func (h *candidate) declines(o *Offer, favourite *candidate) bool {
	return o.Seq <= h.stalled && h.stalled < o.Seq+evidence.Window && favourite != nil && !h.misses(favourite)
}

// Offer is a report without a receipt, and where it has gone.
type Offer struct {
	Seq      uint64
	SignedAt time.Time
	// sentTo lists the homes that it has gone to, the first time at firstAt and the last at sentAt.
	sentTo          []ident.Member
	firstAt, sentAt time.Time
}

// Sent notes that the report has gone to a home.
func (o *Offer) Sent(now time.Time, to ident.Member) {
	if len(o.sentTo) == 0 {
		o.firstAt = now
	}
	if o.sentAt = now; !slices.Contains(o.sentTo, to) {
		o.sentTo = append(o.sentTo, to)
	}
}

// waitedFor returns the home that the report went to first, if that was a whole wait ago, or else 0.
func (o *Offer) waitedFor(now time.Time) ident.Member {
	// The wait runs from the signing, which comes just before the sending.
	if len(o.sentTo) == 0 || now.Sub(o.firstAt) < HedgeAfter*3/4 {
		return 0
	}
	return o.sentTo[0]
}

// Room is how much of what waits a home would take now.
type Room uint8

// A home that has refused takes nothing for a while, and then only some.
const (
	RoomForAll Room = iota
	RoomForSome
	NoRoom
)

// SetFaults gives f, the number of controllers that may lie.
func (c *Chooser) SetFaults(f int) {
	c.faults = f
	c.countCrowded()
}

func (c *Chooser) find(id ident.Member) *candidate {
	for i := range c.homes {
		if c.homes[i].id == id {
			return &c.homes[i]
		}
	}
	return nil
}

// Connected adds a home.
func (c *Chooser) Connected(id ident.Member) { c.homes = append(c.homes, candidate{id: id}) }

// Disconnected removes a home, and all that it has said.
func (c *Chooser) Disconnected(id ident.Member) {
	c.homes = slices.DeleteFunc(c.homes, func(h candidate) bool { return h.id == id })
	c.countCrowded()
}

// Measured gives the shortest round trip that the connection to a home has shown. A home may
// fake it, which wins it no more than the favourite's head start.
func (c *Chooser) Measured(id ident.Member, roundTrip time.Duration) {
	if h := c.find(id); h != nil {
		h.distance = roundTrip
	}
}

// Hear takes a home's word on the cluster's load, its leader or its peers, and ignores other messages.
func (c *Chooser) Hear(from ident.Member, message *pb.HomeMessage) {
	h := c.find(from)
	if h == nil {
		return
	}
	switch kind := message.GetKind().(type) {
	case *pb.HomeMessage_Crowded:
		h.crowded = kind.Crowded
		c.countCrowded()
	case *pb.HomeMessage_Stalled:
		h.stalled = kind.Stalled
	case *pb.HomeMessage_Silent:
		if silent := kind.Silent.GetMembers(); h.minds != 0 && len(silent) <= c.faults {
			h.silent = silent
		}
	}
}

func (c *Chooser) countCrowded() {
	count := 0
	for _, h := range c.homes {
		if h.crowded {
			count++
		}
	}
	c.patience.SetCrowded(count > c.faults)
}

func (c *Chooser) setConvicted(convicted []ident.Member) {
	if c.convicted = convicted; slices.Contains(convicted, c.favourite) {
		c.favourite = 0
	}
}

// nearest returns the nearest home that is not convicted. Among equals it keeps the one given.
func (c *Chooser) nearest(best *candidate) *candidate {
	for i := range c.homes {
		if h := &c.homes[i]; h.nearerThan(best) && !slices.Contains(c.convicted, h.id) {
			best = h
		}
	}
	return best
}

// Won notes that a home gave the first receipt for a report. A favourite loses its place to a farther
// home only by being late or silent, since one close race says little.
func (c *Chooser) Won(now time.Time, id ident.Member, o *Offer) {
	favourite, winner, took := c.find(c.favourite), c.find(id), now.Sub(o.SignedAt)
	var shared time.Duration
	if len(o.sentTo) >= min(c.faults+1, firstHomes) {
		shared = now.Sub(o.sentAt)
	}
	c.wonAt = now
	c.patience.Answered(now, took, shared)
	if winner == nil || slices.Contains(c.convicted, id) {
		return
	}
	if favourite == nil || took >= HedgeAfter || winner.misses(favourite) || !favourite.nearerThan(winner) {
		c.favourite = id
	}
}

// AskToMind has the homes that a hedge would reach tell the switch if its nearest falls silent.
// It sends only what has changed, so it may be called at any time.
func (c *Chooser) AskToMind(send func(Envelope)) {
	favourite := c.find(c.favourite)
	if favourite == nil {
		return
	}
	nearest, asked := c.nearest(favourite).id, 0
	for i := range c.homes {
		h := &c.homes[i]
		if h.id == nearest {
			continue
		}
		if asked++; asked < firstHomes && h.minds != nearest {
			h.minds = nearest
			send(Envelope{h.id, &pb.SwitchMessage{Kind: &pb.SwitchMessage_Mind{Mind: uint32(nearest)}}})
		}
	}
}

// allMiss reports whether the homes that mind one, two at least, all say that it is silent or lags. It then gets
// no copies, which would only put it further behind. If they lie, they gain the head start that a nearest home has.
func (c *Chooser) allMiss(now time.Time, nearest *candidate) bool {
	missed := 0
	for i := range c.homes {
		if c.homes[i].misses(nearest) {
			missed++
		}
	}
	return missed >= firstHomes-1 && now.Sub(c.wonAt) < missedFor
}

// keepOneHome is for a crowded cluster, where homes often refuse and a report should not then go to all the others. It
// replaces a favourite that is gone or has no room by one that has, and returns a room that counts some as all.
func (c *Chooser) keepOneHome(room func(ident.Member) Room) func(ident.Member) Room {
	if c.find(c.favourite) == nil || room(c.favourite) == NoRoom {
		var best *candidate
		for i := range c.homes {
			if h := &c.homes[i]; room(h.id) != NoRoom && !slices.Contains(c.convicted, h.id) && (best == nil || h.nearerThan(best)) {
				best = h
			}
		}
		if best != nil {
			c.favourite = best.id
		}
	}
	return func(id ident.Member) Room {
		if room(id) == NoRoom {
			return NoRoom
		}
		return RoomForAll
	}
}

// Pick names the homes that should by now hold all the reports that wait, given the oldest. It may name
// one twice. It returns when more homes will join them, or zero if there are none left.
func (c *Chooser) Pick(now time.Time, o *Offer, room func(ident.Member) Room, name func(ident.Member)) (next time.Time) {
	if c.patience.crowded {
		room = c.keepOneHome(room)
	}
	favourite, hedgeAt := c.find(c.favourite), o.SignedAt.Add(c.patience.Wait(o.SignedAt))
	// A favourite that is gone, or will not take all that waits, has no head start.
	if favourite != nil && now.Before(hedgeAt) && room(favourite.id) == RoomForAll && (favourite.distance != 0 || o.Seq%RaceEvery != 0) {
		name(favourite.id)
		// A nearer home gets a copy, with which it can win its place back, unless there is no room for copies.
		// So does one that says the favourite is silent. That needs no trust: a liar gets only more work by it.
		if nearest := c.nearest(favourite); !c.allMiss(now, nearest) && !c.patience.crowded {
			name(nearest.id)
		}
		for i := range c.homes {
			if h := &c.homes[i]; h.misses(favourite) {
				name(h.id)
			}
		}
		return hedgeAt
	}
	others := 0
	for _, h := range c.homes {
		if h.id != c.favourite && room(h.id) != NoRoom {
			others++
			at := hedgeAt.Add(time.Duration(others+1-firstHomes) * HedgeAfter)
			later := c.faults >= firstHomes && others >= firstHomes
			if !later && h.declines(o, favourite) {
				at, later = latest(hedgeAt, o.SignedAt.Add(2*HedgeAfter)), true
			}
			if later && now.Before(at) {
				next = earliest(next, at)
				continue
			}
		}
		name(h.id)
	}
	return next
}
