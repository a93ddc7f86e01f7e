package delivery

import (
	"bytes"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// contactLife is how long a switch is pushed to after its last message. It outlasts two of its keep-alives.
	contactLife = 150 * time.Second
	// decisionLife is how long a decision waits for its switch to fetch it, or to poll.
	decisionLife = 2 * time.Second

	// After a change, lookRate switches a second are compared with it, and pushRate are told. Such a proof costs as much as
	// ten receipts. An epoch concerns them all, and counts for broadCost. A small change fits in the burst.
	lookRate, pushRate, broadCost, pushBurst = 400_000, 2000, 4, 32 * time.Millisecond
	// A switch that learns of a conviction fetches a new home's keys. Its standbys cover for the old one, so that can wait, and
	// verdictRate switches a second are told.
	verdictRate = 100
	// A switch is told up to pushes times, pushAgain apart, until it says that it holds the change.
	pushes, pushAgain = 4, time.Second
)

// claims are what a switch says of itself in every message.
type claims struct {
	epoch, boot          uint64
	wiring               []byte
	convicted            []uint32
	unenrolled, installs bool
	// adjacencies says that wiring also covers the links' numbers.
	adjacencies bool
}

func claimsOf(m *pb.SwitchMessage) claims {
	return claims{m.Epoch, m.Holds.GetBoot(), m.Holds.GetWiring(), m.Holds.GetConvicted(), m.Unenrolled, m.Decided != nil, m.Holds.GetAdjacencies()}
}

func (c *claims) equal(o *claims) bool {
	return c.epoch == o.epoch && c.boot == o.boot && c.unenrolled == o.unenrolled && c.installs == o.installs && c.adjacencies == o.adjacencies &&
		bytes.Equal(c.wiring, o.wiring) && slices.Equal(c.convicted, o.convicted)
}

// contact is where a switch is pushed to, and what it last said.
type contact struct {
	claims
	path    Path
	heardAt time.Time
	// current is the edition of which it is known to lack nothing.
	current int
}

// note takes what a message says of its sender. A stream replaces datagrams as its path only for a new boot, which may have none,
// or when the switch says that they fail.
func (s *shard) note(a *account, path Path, m *pb.SwitchMessage) {
	said := claimsOf(m)
	if !s.reaches(a) {
		s.round.moves++
	}
	if path != a.path && (path.Stream == m.Streamed || path.Stream == a.path.Stream || !s.reaches(a) || said.boot > a.boot || said.unenrolled) {
		if a.boot != 0 && said.boot != a.boot {
			a.former = new(a.contact)
		}
		a.path = path
		s.round.moves++
	}
	if a.heardAt = s.now; !said.equal(&a.claims) {
		said.wiring, said.convicted = bytes.Clone(said.wiring), slices.Clone(said.convicted) // That lets go of the message.
		a.claims, a.current = said, 0
		s.round.moves++
	}
}

func (s *shard) reaches(a *account) bool {
	return a != nil && a.path.Way != nil && s.now.Sub(a.heardAt) < contactLife
}

// tellOusted proves a new boot to whoever has an earlier one.
func (s *shard) tellOusted(a *account) {
	if f := a.former; f != nil && s.ousts(a.sw, &f.claims) {
		r := s.newReply(a, f.path)
		r.epoch, r.scopes, a.former = f.epoch, s.lacks(a.sw, &f.claims), nil
	}
	if a.current != 0 && s.ousts(a.sw, &a.claims) && s.reaches(a) {
		a.current = 0
		s.update(a, a.path)
	}
}

// round goes through the switches after the plan, the epoch or the convicted controllers have changed.
type round struct {
	edition int
	// next is the slot to look at, and left how many remain of this pass.
	next, left int
	// passes is how many more may follow, the next at againAt, if this one has told anybody.
	passes         int
	told           bool
	againAt        time.Time
	pace, verdicts elapsed.Allowance
	// moves counts the changes of contacts.
	moves uint64
}

// announce goes on with the round, and returns how soon it can go further.
func (s *shard) announce() (wait time.Duration) {
	r := &s.round
	switch {
	case r.edition != s.edition:
		if r.left == 0 { // A switch's homes begin in different places, so that the first to reach it does so sooner.
			n := s.lineage.Roster().N()
			r.next = len(s.accounts) * (int(s.core.self) % n) / n
		}
		r.edition, r.left, r.passes, r.told = s.edition, len(s.accounts), pushes-1, false
	case r.left == 0 && r.told && r.passes > 0 && !s.now.Before(r.againAt):
		r.left, r.passes, r.told = len(s.accounts), r.passes-1, false
	}
	for ; r.left > 0; r.left, r.next, r.againAt = r.left-1, r.next+1, s.now.Add(pushAgain) {
		a := s.accounts[r.next%len(s.accounts)]
		if !s.reaches(a) || a.current == s.edition {
			continue
		}
		if r.pace.Ahead(s.now) > pushBurst {
			return pushBurst / 4
		}
		told := s.update(a, a.path)
		switch r.told = r.told || told; {
		case !told:
			r.pace.Spend(s.now, 1, s.part(lookRate))
		case a.epoch < s.lineage.Roster().Epoch:
			r.pace.Spend(s.now, broadCost, s.part(pushRate))
		default:
			r.pace.Spend(s.now, 1, s.part(pushRate))
		}
	}
	return pushAgain
}

// decision is a switch's newest.
type decision struct {
	version uint64
	prove   func() *pb.Decision
	at      time.Time
	// streamed is the last stream that it was sent by.
	streamed Path
}

// Decide pushes a switch a decision, if it installs rules, and keeps that for a while in case the switch asks for it.
func (c *Core) Decide(now time.Time, sw ident.Switch, version uint64, prove func() *pb.Decision, out *Output) {
	s := c.shardOf(sw)
	defer s.enter(now, out).leave()
	d := &decision{version: version, prove: prove, at: s.now}
	s.decisions[sw] = d
	if a := s.find(sw); s.reaches(a) && a.installs {
		s.newReply(a, a.path).decision, d.streamed = prove, a.path
	}
}

// undecided returns a switch's decision, unless its message says that it has that one or takes none.
func (s *shard) undecided(sw ident.Switch, m *pb.SwitchMessage) *decision {
	if d := s.decisions[sw]; d != nil && m.Decided != nil && d.version > *m.Decided {
		return d
	}
	return nil
}

// offerDecision answers a probe, or the first message of a stream. Any other message has most likely crossed the push.
func (s *shard) offerDecision(a *account, path Path, m *pb.SwitchMessage) {
	if m.Probe == nil && !path.Stream {
		return
	}
	if d := s.undecided(a.sw, m); d != nil && (!path.Stream || d.streamed != path) {
		s.newReply(a, path).decision, d.streamed = d.prove, path
	}
}

// Contact is what a controller saves of a switch, so that it can push to it as soon as it has restarted.
type Contact struct {
	Switch ident.Switch
	Path   Path
	claims claims
}

// Describe sets a message, which may have described another contact, to all that Restore needs of what the switch had said of itself.
func (c *Contact) Describe(m *pb.SwitchMessage) {
	if m.Holds == nil {
		m.Holds = new(pb.Holdings)
	}
	m.Epoch, m.Holds.Wiring, m.Holds.Convicted, m.Holds.Boot = c.claims.epoch, c.claims.wiring, c.claims.convicted, c.claims.boot
	m.Holds.Adjacencies = c.claims.adjacencies
	if !c.claims.installs {
		m.Decided = nil
	} else if m.Decided == nil {
		m.Decided = new(uint64)
	}
}

// Contacts calls visit, which must be quick, for each switch that has spoken lately.
func (c *Core) Contacts(now time.Time, visit func(Contact)) {
	for i := range c.shards {
		s := c.shards[i].enter(now, nil)
		for _, a := range s.accounts {
			if s.reaches(a) {
				visit(Contact{a.sw, a.path, a.claims})
			}
		}
		s.leave()
	}
}

// Moves returns a number that rises whenever a contact changes.
func (c *Core) Moves() (moves uint64) {
	for i := range c.shards {
		s := c.shards[i].enter(time.Time{}, nil)
		moves += s.round.moves
		s.leave()
	}
	return moves
}

// Restore takes a saved contact, unless the switch has spoken since the start.
func (c *Core) Restore(now time.Time, sw ident.Switch, path Path, m *pb.SwitchMessage) {
	s := c.shardOf(sw)
	defer s.enter(now, nil).leave()
	if a := s.account(sw); !s.reaches(a) {
		a.contact = contact{claims: claimsOf(m), path: path, heardAt: s.now}
		s.round.edition = 0 // The plan may have changed meanwhile.
	}
}
