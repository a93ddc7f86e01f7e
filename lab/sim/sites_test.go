package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// loseSite crashes every controller of a site under load, and returns the rest.
func loseSite(t *testing.T, controllers, site int) (s scene, left []*Node) {
	t.Helper()
	s = stage(t, Config{Seed: 1, Controllers: controllers}).boot()
	s.Load(500)
	s.run(promise)
	for _, n := range s.Nodes {
		if s.Network.site(n) == site {
			n.Crash()
		}
	}
	return s, where(s.Nodes, (*Node).Running)
}

func TestNineControllersSurviveTheLossOfAnySiteWithNoSpare(t *testing.T) {
	t.Parallel()
	for site := range 3 {
		t.Run(fmt.Sprint("dc", site+1), func(t *testing.T) {
			t.Parallel()
			s, left := loseSite(t, 9, site)
			if roster := s.Oracle.Roster(); len(left) != 6 || roster.F() != 2 || roster.Quorum() != 6 {
				t.Fatalf("%d are left, with f=%d and a quorum of %d", len(left), roster.F(), roster.Quorum())
			}
			before := s.Oracle.Reports
			s.run(4 * promise)
			if saved := s.Oracle.Reports - before; saved < 900 || s.slowest() > promise || !every(left, (*Node).Fresh) {
				t.Fatalf("%d reports were saved, the slowest in %v:%s", saved, s.slowest(), s.Summary())
			}
			left[0].Crash()
			if s.run(promise + 100*time.Millisecond); slices.ContainsFunc(left, (*Node).Fresh) {
				t.Errorf("five of nine are fresh:%s", s.Summary())
			}
		})
	}
}

func TestSevenControllersSurviveTheLossOfASmallerSiteOnly(t *testing.T) {
	t.Parallel()
	for site, survive := range []bool{false, true, true} {
		s, left := loseSite(t, 7, site)
		if s.run(4 * promise); slices.ContainsFunc(left, func(n *Node) bool { return n.Fresh() != survive }) {
			t.Errorf("without dc%d:%s", site+1, s.Summary())
		}
	}
}

// Long batches have a connection of their own, so their acks can outrun them.
func TestNineControllersNameNoBatchThatOnlyOneSiteHolds(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 9}).boot()
	s.Load(500)
	s.run(promise)
	site := s.Nodes[6:]
	s.Network.Impose(Rule{Kinds: Batches, From: site, To: s.Nodes[:6], For: time.Hour})
	s.run(15 * ms)
	each(site, (*Node).CutPower)
	s.run(promise)
	s.wantTerm(1)
	s.wantNoWaitOver(100 * ms)
}

// Three prepare votes have the others fetch a block, but among nine, three acks admit no cut.
func TestVotersOfNineThatMissedCutsFindTheirPlaceByACertificate(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 9}).boot().settle()
	s.Network.Impose(Rule{Kinds: Complaints, For: time.Hour})
	s.Network.Impose(Rule{Kinds: Cuts, To: s.Nodes[3:], For: 300 * ms})
	s.run(time.Second)
	for _, n := range s.Nodes {
		if n.Status.Complaint != "" {
			t.Errorf("%s still finds that %s", n, n.Status.Complaint)
		}
	}
}
