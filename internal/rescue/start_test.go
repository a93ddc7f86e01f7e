package rescue

import (
	"errors"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// startOf checks an order as a signer does, from its files.
func startOf(t testing.TB, order *Order, source snapshot.Snapshot) (snapshot.Snapshot, error) {
	disk := memfs.New()
	must.Pass(t, source.Save(disk, "view"))
	return must.Get(ParseOrder(order.Bytes())).Start(must.Get(snapshot.Load(disk, "view")))
}

func TestSignersWorkOutTheViewThatWasDrafted(t *testing.T) {
	for name, lead := range map[string]func(*site) *Salvage{
		"a final version": func(s *site) *Salvage { return s.gather(survivors...) },
		"a locked one": func(s *site) *Salvage {
			s.reach(s.Next(1, 1), locked, 4, 5)
			return s.gather(survivors...)
		},
		"a locked one, with a loss": func(s *site) *Salvage {
			s.reach(s.Next(1, 1), locked, 4, 5)
			return s.gather(4, 5)
		},
		"an anchor": func(s *site) *Salvage {
			last, _ := s.Remove(1)
			s.reach(last, committed, 4, 5)
			return s.gather(survivors...)
		},
		"a version of an earlier epoch": func(s *site) *Salvage {
			s.Next(1, 1)
			last, _ := s.Remove(1)
			s.vote(last)
			return must.Get(Gather(recovery, s.Lineage, s.backups(survivors...)))
		},
	} {
		salvage := lead(newSite(t))
		order, drafted, err := salvage.Draft(withoutDC1(salvage), len(salvage.Doubts) > 0, now)
		must.Pass(t, err)
		if start, err := startOf(t, order, salvage.Source); err != nil || start.Head.Header != drafted.Head.Header {
			t.Errorf("%s: %+v, %v", name, start.Head.Header, err)
		}
	}
}

func TestADrafterCannotSlipInAViewOfItsOwn(t *testing.T) {
	s := newSite(t)
	salvage := s.gather(survivors...)
	unvoted := s.Next(2, 2).Head
	salvage.View = unvoted.View.At(salvage.View.Version(), salvage.View.Time())
	order, _ := s.signed(salvage)
	if _, err := startOf(t, order, salvage.Source); err == nil || !strings.Contains(err.Error(), "changes more") {
		t.Errorf("with the true view: %v", err)
	}
	salvage.View, salvage.last, salvage.Source.Head, salvage.Source.Lock = unvoted.View, unvoted.Header.Bytes(), unvoted, nil
	salvage.Source.Head.Certificate = nil
	order, _ = s.signed(salvage)
	if _, err := startOf(t, order, salvage.Source); err == nil || !strings.Contains(err.Error(), "did not vote") {
		t.Errorf("with the drafter's view: %v", err)
	}
}

// The false trust file has the drafter's key among the operators already, so the order seems to change none.
func TestAnOrderWithAFalseTrustFileIsFollowedByNobody(t *testing.T) {
	s := newSite(t)
	salvage, drafter := s.gather(survivors...), keys.Generate[keys.Operator]().Public().Bytes()
	old, next := salvage.View.Plan().NextRoster(), withoutDC1(salvage)
	old.Epoch--
	old.Operators, next.Operators = append(old.Operators, drafter), append(next.Operators, drafter)
	forged := cert.NewLineage(must.Get(cert.ParseRoster(s.Lineage.Cluster(), must.Get(old.MarshalVT()))))

	order, _, err := salvage.Draft(next, false, now)
	must.Pass(t, err)
	order.Lineage = forged
	if _, err := ParseOrder(order.Bytes()); err == nil {
		t.Error("signers are shown another trust file than the order names")
	}

	must.Pass(t, forged.Order(next, 1, now))
	next.Terms.Follows[0].Roster = s.Lineage.Roster().Hash[:]
	order.Change.Roster = must.Get(next.MarshalVT())
	order = must.Get(ParseOrder(order.Bytes()))
	must.Pass(t, errors.Join(order.Sign(s.Operators[0]), order.Sign(s.Operators[1])))
	if _, err := s.Lineage.Follow(order.Change); err == nil {
		t.Error("the drafter has become an operator")
	}
}
