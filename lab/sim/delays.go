package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A plot is played for plotTime, on plotRate reports a second.
	plotTime, plotRate = 2000 * time.Millisecond, 150
	// climbSteps is how many plots one seed tries.
	climbSteps = 12
	// forgeryTime is how long it takes to refuse a signature, on one of plotCores.
	forgeryTime, plotCores = 50 * time.Microsecond, 4
)

// worstDelay is the longest that f liars and a stolen switch key can keep a report from being saved, once an honest home
// has it, as docs/reference/protocol.md gives it. The terms for voided openings and forgeries count only for the liars that make those
// moves, so that they hide nothing else. Other computing takes a few milliseconds in the simulator.
func (p plot) worstDelay(l lanes.Limits) time.Duration {
	const computing = 8 * time.Millisecond
	bound := 4*l.RoundTrip + l.Tick + l.Interval + computing
	for liar := range p.liars {
		bound += l.Deadline + 2*l.RoundTrip
		if p.has(func(m move) bool { return m.liar == liar && m.voids }) {
			bound += 3 * l.RoundTrip
		}
		if p.has(func(m move) bool { return m.liar == liar && m.lie.Kind == workload.Swamp }) {
			bound += time.Duration(lanes.BlockLength/lanes.MinLength) * forgeryTime
		}
	}
	return bound
}

func (p plot) has(test func(move) bool) bool { return slices.ContainsFunc(p.moves, test) }

// plot is what two liars and a thief do to a cluster of seven that is otherwise sound.
type plot struct {
	// liars are places among the nodes.
	liars [2]int
	moves []move
}

// move is one thing that a liar does from some time on.
type move struct {
	liar int
	at   time.Duration
	// It tells the lie if there is one. Otherwise it applies the rule to what it sends to some nodes, or with no
	// kinds has a stolen key flood those nodes with reports.
	lie  workload.Lie
	rule Rule
	to   []int
	// voids has it void its successor's opening instead, when it next leads.
	voids bool
}

func (m move) String() string {
	switch {
	case m.voids:
		return fmt.Sprintf("at %v liar %d voids an opening", m.at, m.liar)
	case m.lie.Kind != "":
		return fmt.Sprintf("at %v liar %d tells %v", m.at, m.liar, m.lie)
	case m.rule.Kinds == 0:
		return fmt.Sprintf("at %v the thief floods nodes %v", m.at, m.to)
	}
	return fmt.Sprintf("at %v liar %d hinders kinds %015b to nodes %v for %v, by %v, hold %t", m.at, m.liar, m.rule.Kinds, m.to, m.rule.For, m.rule.By, m.rule.Hold)
}

func someMove(r *rand.Rand) move {
	within := func(d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))).Round(time.Millisecond) }
	m := move{liar: r.IntN(2), at: within(plotTime / 2), to: r.Perm(7)[:1+r.IntN(7)]}
	switch r.IntN(12) {
	case 0:
	case 10:
		m.voids = true
	case 11:
		m.lie.Kind = workload.Swamp
	case 1, 2, 3, 4, 5:
		m.lie = workload.Lie{Kind: workload.LieKinds[r.IntN(len(workload.LieKinds))], Every: time.Millisecond + within(150*time.Millisecond)}
	default:
		m.rule = Rule{Kinds: Kinds(r.Uint32()&r.Uint32()|1<<r.IntN(6)) & AllKinds, For: within(plotTime), Hold: r.IntN(4) == 0} //nolint:gosec // Only the low bits count.
		if r.IntN(2) == 0 {
			m.rule.By = within(100 * time.Millisecond)
		}
	}
	return m
}

// vary returns a plot that differs a little.
func (p plot) vary(r *rand.Rand) plot {
	p.moves = slices.Clone(p.moves)
	switch i := r.IntN(len(p.moves)); r.IntN(4) {
	case 0:
		p.moves[i] = someMove(r)
	case 1:
		p.moves[i].at = max(p.moves[i].at+time.Duration(r.IntN(121)-60)*time.Millisecond, 0)
	default:
		p.moves = append(p.moves, someMove(r))
	}
	return p
}

// Delays searches for a plot that delays a report for longer than the protocol's bound, or deposes an honest
// leader. It starts from the plot that a seed determines, and keeps each variation that does more harm.
func Delays(seed uint64, transcript io.Writer) (Tally, ident.Hash, error) {
	r, tally := rand.New(rand.NewPCG(seed, 1)), newTally() //nolint:gosec // It must replay.
	worst := plot{liars: [2]int{0, 1}, moves: []move{someMove(r), someMove(r), someMove(r), someMove(r)}}
	if r.IntN(3) == 0 {
		worst.moves[0] = move{to: r.Perm(7)}
	}
	switch r.IntN(4) {
	case 0, 1:
		worst.liars = [2]int(r.Perm(7))
	case 2: // Each has an honest successor.
		worst.liars[1], worst.moves[1].voids, worst.moves[2].voids = 2, true, true
		worst.moves[1].liar, worst.moves[2].liar, worst.moves[2].at = 0, 1, 0
	}
	var digest ident.Hash
	for p, step := worst, 0; step < climbSteps; p, step = worst.vary(r), step+1 {
		w, err := plotWorld(seed, transcript)
		if err != nil {
			return tally, digest, err
		}
		delay := p.play(w)
		tally.Schedules, tally.Blocks, tally.Reports = 1, tally.Blocks+w.Oracle.Blocks, tally.Reports+w.Oracle.Reports
		if digest = w.Digest(); delay >= tally.Longest {
			worst, tally.Longest = p, delay
		}
		if w.err != nil {
			return tally, digest, fmt.Errorf("%w\n  the liars are nodes %v: %v", w.err, p.liars, p.moves)
		}
	}
	return tally, digest, nil
}

func plotWorld(seed uint64, transcript io.Writer) (*World, error) {
	return New(Config{Seed: seed, Switches: 14, Workers: plotCores, Transcript: transcript})
}

// play returns the longest that a report waited.
func (p plot) play(w *World) time.Duration {
	defer func() {
		if p := recover(); p != nil {
			w.Fail("panic: %v\n%s", p, debug.Stack())
		}
	}()
	liars, robbed, others := []*Node{w.Nodes[p.liars[0]], w.Nodes[p.liars[1]]}, w.Switches[0], w.Switches[1:]
	gang := NewGang(liars...)
	gang.Steal(robbed)
	_, _ = w.RunUntil(time.Second, func() bool { return w.Saved() && len(where(w.Nodes, (*Node).Fresh)) == len(w.Nodes) }) // The world keeps any failure.
	for _, s := range others {
		s.Slowest = 0
	}
	var voidings [2]*voiding
	w.Network.Filter = func(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
		end := m.GetTermEnd()
		voided := slices.ContainsFunc(voidings[:], func(v *voiding) bool { return v != nil && v.opened && end.GetTerm() == v.term+1 })
		if end.GetTerm() > 0 && !from.Faulty && w.Oracle.honest(w.Oracle.Roster().Leader(end.Term)) && !voided {
			w.Fail("the honest leader of term %d is deposed", end.Term)
		}
		for _, v := range voidings {
			if v != nil && m != nil {
				m = v.filter(from, to, m)
			}
		}
		return m
	}
	for _, m := range p.moves {
		w.After(m.at, func() {
			if !m.voids {
				m.play(gang, liars[m.liar], robbed)
			} else if voidings[m.liar] == nil {
				voidings[m.liar] = &voiding{liar: liars[m.liar]}
			}
		})
	}
	promise, rate := w.Cluster.Plan.Promise()
	bound := p.worstDelay(lanes.NewLimits(promise, rate, len(w.Nodes)))
	for end := w.now + plotTime; w.now < end && w.Run(w.Within(2*time.Second/plotRate)) == nil; {
		pick(w, others).Report()
	}
	_, _ = w.RunUntil(bound+time.Millisecond, func() bool { return !slices.ContainsFunc(others, func(s *Switch) bool { return s.Pending() > 0 }) }) // Likewise.
	delay := longestWait(others)
	if delay > bound {
		w.Fail("a report waited for %v, and the bound is %v", delay, bound)
	}
	return delay
}

func (m move) play(gang *Gang, liar *Node, robbed *Switch) {
	w := liar.world
	for _, i := range m.to {
		m.rule.To = append(m.rule.To, w.Nodes[i])
	}
	switch {
	case m.lie.Kind != "":
		if gang.Lie(liar, m.lie); m.lie.Kind == workload.Swamp {
			for _, n := range w.Nodes {
				n.EntryTime = forgeryTime
			}
		}
	case m.rule.Kinds == 0:
		robbed.flood(m.rule.To)
	default:
		m.rule.From = []*Node{liar}
		w.Network.Impose(m.rule)
	}
}

// flood has a thief of the switch's key keep a window of the longest reports at some controllers from now on.
func (s *Switch) flood(homes []*Node) {
	w, next := s.world, evidence.Position{}
	var refill func()
	refill = func() {
		at := w.Oracle.Top.View.Position(s.ID)
		if next.Compare(at) < 0 {
			next = at
		}
		for next.Seq < at.Seq+evidence.Window {
			next.Seq++
			e := s.sign(longestReport(), next)
			w.Oracle.Signed(e)
			for _, n := range homes {
				n.Deliver(replica.Submitted{Entry: e})
			}
		}
		w.After(10*time.Millisecond, refill)
	}
	refill()
}

// longestWait returns the longest that a report of those switches has waited, or has been waiting.
func longestWait(switches []*Switch) (longest time.Duration) {
	for _, s := range switches {
		if longest = max(longest, s.Slowest); s.Pending() > 0 {
			longest = max(longest, s.world.now-s.pending[0].since)
		}
	}
	return longest
}
