package fabric

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Crossing is a switch on a leg, and what it reads in the header.
type Crossing struct {
	Switch ident.Switch
	BackupKey
}

// AppendCrossings appends those of a leg, and returns where it ends. It is not ok if it has a number that is not in use.
func (f *Fabric) AppendCrossings(crossings []Crossing, from ident.Switch, class segment.Class, hops segment.Hops) (_ []Crossing, end ident.Switch, ok bool) {
	for i, a := range hops {
		crossing := Crossing{from, BackupKey{segment.Turn{Hop: a}, class}}
		if i+1 < len(hops) {
			crossing.Next = hops[i+1]
		}
		if from, _, ok = f.Hop(from, a); !ok {
			return crossings, 0, false
		}
		crossings = append(crossings, crossing)
	}
	return crossings, from, true
}

// AppendLeg is AppendCrossings for the leg that starts at a stop, whose rule the chain has. It is ok if that leads to the next stop.
func (f *Fabric) AppendLeg(crossings []Crossing, c *Chain, stop int) (_ []Crossing, ok bool) {
	send := c.Rules[stop].Send
	more, end, ok := f.AppendCrossings(crossings, c.Stops[stop].Switch, send.Class, send.Hops)
	if !ok || end != c.Stops[stop+1].Switch {
		return crossings, false
	}
	return more, true
}

// Way is how packets get past a crossing.
type Way uint8

// The ways.
const (
	Direct Way = iota
	// RoundLink is a backup to the neighbour, and RoundSwitch one to the switch after that.
	RoundLink
	RoundSwitch
	// Cut is a link that is down, with no backup that delivers. A new backup would mend it.
	Cut
	// Lost is one that loses packets though its switch takes it for live.
	Lost
)

// Passage is a way, and whether the plan wants packets off a link of it.
type Passage struct {
	Way      Way
	Withheld bool
	// Spends says that it is a backup of a class that is Once.
	Spends bool
}

// Carries reports whether packets get past.
func (p Passage) Carries() bool { return p.Way < Cut }

// Hops returns how many of the header's hops the passage stands for.
func (p Passage) Hops() int {
	if p.Way == RoundSwitch {
		return 2
	}
	return 1
}

// Ride is a packet on one leg.
type Ride struct{ spent bool }

// Take returns what the next passage comes to, after those before it.
func (r *Ride) Take(p Passage) Passage {
	if p.Spends && r.spent {
		return Passage{Way: Cut}
	}
	r.spent = r.spent || p.Spends
	return p
}

// Passage returns what becomes of a crossing's packets.
func (f *Fabric) Passage(c Crossing) Passage {
	switch _, state, _ := f.Hop(c.Switch, c.Hop); {
	case state.Carries():
		return Passage{Way: Direct, Withheld: state.Withheld()}
	case state != Down:
		return Passage{Way: Lost, Withheld: state.Withheld()}
	}
	return f.Standby(c)
}

// Backup returns the one that a crossing's packets take if its hop fails, or nil.
func (f *Fabric) Backup(c Crossing) (BackupKey, segment.Hops) {
	if hops := f.OwnBackup(c); hops != nil || c.Next == 0 {
		return c.BackupKey, hops
	}
	c.Next = 0
	return c.BackupKey, f.OwnBackup(c)
}

// Standby returns what becomes of a crossing's packets if its hop fails.
func (f *Fabric) Standby(c Crossing) Passage {
	key, hops := f.Backup(c)
	if hops == nil {
		return Passage{Way: Cut}
	}
	end, worst := f.Travel(c.Switch, hops)
	switch target, _ := f.Target(Crossing{c.Switch, key}); {
	case !worst.Carries() || end != target:
		return Passage{Way: Cut, Withheld: worst.Withheld()}
	case key.Next == 0:
		return Passage{RoundLink, worst.Withheld(), c.Class.Once()}
	}
	return Passage{RoundSwitch, worst.Withheld(), c.Class.Once()}
}

// Target returns where the backup of a crossing must end.
func (f *Fabric) Target(c Crossing) (ident.Switch, bool) {
	peer, _, ok := f.Hop(c.Switch, c.Hop)
	if ok && c.Next != 0 {
		peer, _, ok = f.Hop(peer, c.Next)
	}
	return peer, ok
}

// Travel follows hops with no backup. It returns where they lead, and the state of the first that loses packets, or else the worst.
func (f *Fabric) Travel(from ident.Switch, hops segment.Hops) (end ident.Switch, worst LinkState) {
	worst = Open
	for _, a := range hops {
		peer, state, _ := f.Hop(from, a)
		if !state.Carries() {
			return from, state
		}
		from, worst = peer, max(worst, state)
	}
	return from, worst
}

// Switches lists those that some hops come to.
func (f *Fabric) Switches(from ident.Switch, hops segment.Hops) (switches []ident.Switch) {
	for _, a := range hops {
		peer, _, ok := f.Hop(from, a)
		if !ok {
			break
		}
		from, switches = peer, append(switches, peer)
	}
	return switches
}
