package paths

import (
	"iter"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// ledger has what the view's rules reserve of the links with a capacity. It is kept only if the plan has any.
type ledger struct {
	limited bool
	loads   []load
	// accounts has each turn's.
	accounts []account
	// over has the lanes whose paths alone exceed the capacity.
	over set[fabric.Lane]
	queues
}

// load is in bits a second: of paths, of backups in use, and of policers that have yet to be lowered. Only the first can overbook.
type load struct{ paths, detours, excess int64 }

type account struct {
	// along is the sum of the users' rates, and against that of the lines among them.
	along, against, excess int64
	shares                 []fabric.Share
	// bundled says that its hop is a bundle with a capacity.
	bundled bool
}

// resetLedger is for when the links' ids may have changed. Each turn must then be judged again.
func (x *index) resetLedger() {
	if x.limited = x.plan.HasCapacities(); x.limited {
		x.loads, x.over = make([]load, 2*x.plan.NumLinks()), nil
		for i := range x.accounts {
			x.accounts[i].shares = nil
		}
	}
}

// post adds an account to its lanes, or with -1 takes it off.
func (x *index) post(a *account, sign int64) {
	for _, share := range a.shares {
		x.addLoad(share, share.Lane, sign*a.along)
		x.addLoad(share, share.Lane.Reverse(), sign*a.against)
		x.loads[share.Lane].excess += sign * a.excess / int64(share.Parts)
	}
}

func (x *index) addLoad(share fabric.Share, lane fabric.Lane, rate int64) {
	l, capacity := &x.loads[lane], x.capacity(lane)
	if rate /= int64(share.Parts); share.Detour {
		l.detours += rate
	} else if l.paths += rate; (l.paths > capacity) != (l.paths-rate > capacity) {
		x.over.put(lane, l.paths > capacity)
	}
}

func (x *index) capacity(lane fabric.Lane) int64 { return int64(x.plan.Capacity(lane.Link())) }

// reshare follows a turn's passage, or its backup.
func (x *index) reshare(t *turn, p fabric.Passage) {
	if !x.limited {
		return
	}
	for int(t.id) >= len(x.accounts) {
		x.accounts = append(x.accounts, account{})
	}
	a := &x.accounts[t.id]
	x.post(a, -1)
	a.shares = x.AppendShares(a.shares[:0], t.Crossing, p)
	x.post(a, +1)
	if bundled := x.spreads(t.Switch, t.Hop); bundled != a.bundled {
		a.bundled = bundled
		for _, id := range t.users {
			x.touch(x.services.at(id))
		}
	}
}

// spreads reports whether a hop is a bundle with a capacity. That shares out packets by chance, so no bandwidth can be reserved on it.
func (x *index) spreads(from ident.Switch, hop segment.Adjacency) bool {
	links := x.Links(from, hop)
	return len(links) > 0 && hop != x.Numbers(from, links[0]).Own && slices.ContainsFunc(links, func(id uint32) bool { return x.plan.Capacity(id) != 0 })
}

// charge adds a service's rate to its turns, or with -1 takes it off.
func (x *index) charge(s *service, sign int64) {
	for i := 0; s.rate+s.excess != 0 && i < len(s.turns); i++ {
		a := &x.accounts[s.turns[i]]
		x.post(a, -1)
		a.excess += sign * s.excess
		if a.along += sign * s.rate; s.Line {
			a.against += sign * s.rate
		}
		x.post(a, +1)
	}
}

// claim is a part of a lane.
type claim struct {
	lane   fabric.Lane
	rate   int64
	detour bool
}

// claims yields what some shares of a service come to at a rate.
func (s *service) claims(shares []fabric.Share, rate int64) iter.Seq[claim] {
	return func(yield func(claim) bool) {
		for _, share := range shares {
			part := rate / int64(share.Parts)
			if !yield(claim{share.Lane, part, share.Detour}) || s.Line && !yield(claim{share.Lane.Reverse(), part, share.Detour}) {
				return
			}
		}
	}
}

// holdingsAt returns what a service would have of the lanes of its present path at a rate.
func (x *index) holdingsAt(s *service, rate int64) (claims []claim) {
	for i := 0; rate != 0 && i < len(s.turns); i++ {
		for c := range s.claims(x.accounts[s.turns[i]].shares, rate) {
			claims = append(claims, c)
		}
	}
	return claims
}

// sumAt returns how much of a lane some claims have.
func sumAt(claims []claim, lane fabric.Lane) (sum load) {
	for _, c := range claims {
		if c.lane == lane && c.detour {
			sum.detours += c.rate
		} else if c.lane == lane {
			sum.paths += c.rate
		}
	}
	return sum
}
