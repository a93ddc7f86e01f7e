package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// hasty gives receipts and answers as soon as it has a certificate, fresh or not, once its node is faulty.
type hasty struct {
	replica.Machine
	node *Node
}

func (h hasty) Flush(now time.Time) replica.Effects {
	e := h.Machine.Flush(now)
	if h.node.Faulty {
		e.Shown, e.Saved = e.Commits, e.Commits
	}
	return e
}

// earlyReceipt is a switch's receipt with the least behind it that can be: two liars have had its certificate, and are gone.
// Three honest controllers have voted for the block, and two know nothing of it.
type earlyReceipt struct {
	scene
	voters, ignorant []*Node
	shownBy          func(*Node) bool
}

func giveEarlyReceipt(t *testing.T, seed uint64) earlyReceipt {
	s := stage(t, Config{Seed: seed, Agents: true})
	for _, n := range s.Nodes {
		n.Wrap = func(m replica.Machine, _ durable.State) replica.Machine { return hasty{m, n} }
	}
	s.run(5 * time.Second)
	s.await("the agents settle", time.Second, s.settled)
	s.settle()
	sw, order := s.Switches[0], slices.Clone(s.Nodes)
	s.Rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	order = slices.Insert(where(order, func(n *Node) bool { return n != s.Leader() }), int(seed%5), s.Leader())
	liars, honest := order[:2], order[2:]
	for _, n := range honest {
		s.Network.Access.Unplugged[n] = true
	}
	sw.ReportFlows(0, 1)
	s.await("the switch turns to a liar", time.Minute, func() bool { return sw.Pending() == 0 })
	s.settle().run(promise / 10)

	sw.ReportFlows(1, 1)
	s.await("a liar has the report", time.Minute, func() bool { return liars[0].Status.Pending+liars[1].Status.Pending > 0 })
	liars[0].Faulty, liars[1].Faulty = true, true
	s.Network.Isolate(honest[3:]...)
	s.Network.Impose(Rule{Kinds: Commits | Certificates | Transfers, From: liars, To: honest, For: time.Hour})
	s.await("a liar gives the receipt", promise, func() bool { return sw.Pending() == 0 })
	saved := sw.Saved
	holds := func(h durable.Head) bool { return h.View != nil && h.View.Position(sw.ID).Compare(saved) >= 0 }
	if slices.ContainsFunc(honest, func(n *Node) bool { return holds(n.Head) }) {
		t.Fatalf("seed %d: an honest controller has the certificate", seed)
	}
	for _, n := range s.Nodes {
		n.CutPower()
	}
	s.run(promise)
	s.Network.Heal()
	return earlyReceipt{s, honest[:3], honest[3:], func(n *Node) bool { return holds(n.Shown) }}
}

func TestAnEarlyReceiptIsKeptByTheFirstFreshAnswerAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := giveEarlyReceipt(t, seed)
		honest := slices.Concat(s.voters, s.ignorant)
		for _, n := range honest {
			s.Network.Access.Unplugged[n] = true // The switch can neither show its certificate nor repeat its report.
			n.Vouch()
			n.Start()
		}
		s.await("all are fresh", 10*time.Second, func() bool {
			if !every(where(honest, (*Node).Fresh), s.shownBy) {
				t.Fatalf("seed %d: a fresh controller lacks the report", seed)
			}
			return every(honest, (*Node).Fresh)
		})
	}
}

func TestAnEarlyReceiptBringsItsVersionBackToThreeControllers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := giveEarlyReceipt(t, seed)
		three := slices.Concat(s.voters[:1], s.ignorant)
		for _, n := range three {
			s.Network.Access.Unplugged[n] = true
			n.Start()
		}
		if s.run(2 * time.Second); slices.ContainsFunc(three, s.shownBy) {
			t.Fatalf("seed %d: they need no switch", seed)
		}
		s.Network.Heal()
		s.await("one shows the report", time.Minute, func() bool { return slices.ContainsFunc(three, s.shownBy) })
	}
}

// One home has had the certificate, which a liar would give as a receipt. It is lost for good with three of the other four signers.
// Of the three that survive, two know nothing of the block.
func TestARecoveryFromThreeKeepsAReportWhoseCertificateIsOnNoDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := stage(t, Config{Seed: seed}).boot()
		sw := s.Switches[0]
		home := sw.Homes()[0]
		others := where(s.Nodes, func(n *Node) bool { return n != home })
		s.Rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		ignorant := where(others, func(n *Node) bool { return n != s.Leader() })[:2]
		signer := where(others, func(n *Node) bool { return !slices.Contains(ignorant, n) })[0]
		s.Network.Isolate(ignorant...)
		s.Network.Impose(Rule{Kinds: Commits | Certificates | Transfers, To: others, For: time.Hour})
		sw.Report()
		holds := func(n *Node) bool { return n.Head.View.Position(sw.ID).Compare(sw.signed) >= 0 }
		s.await("the home has the certificate", promise, func() bool { return holds(home) })
		if sw.confirm(sw.signed); slices.ContainsFunc(others, holds) {
			t.Fatalf("seed %d: the home is not alone with the certificate", seed)
		}
		each(s.Nodes, (*Node).CutPower)
		s.run(promise)
		s.Network.Heal()
		survivors := []*Node{signer, ignorant[0], ignorant[1]}
		must.Pass(t, s.Operators.Recover(survivors)) // The oracle fails an order that lacks a saved report.
		s.await("the survivors are fresh", 10*time.Second, func() bool { return every(survivors, (*Node).Fresh) })
	}
}
