package rescue

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// change certifies an edit, which the survivors may hold, and returns a desk's receipt.
func (s *site) change(edit *pb.PlanEdit, held bool) desk.Receipt {
	c := must.Get(s.Sign(s.Head.View.Plan(), edit))
	step := s.Commit(c.Entry())
	if held {
		s.reach(step, committed, survivors...)
	}
	return desk.Receipt{Lineage: s.Lineage, Certificate: step.Head.Certificate, Header: step.Head.Header, Change: c}
}

func TestKeysThatLostChangesEndedStayEnded(t *testing.T) {
	s := newSite(t)
	reader, application := keys.Generate[keys.Reader]().Public(), keys.Generate[keys.Application]().Public()
	s.change(&pb.PlanEdit{
		Access: []*pb.PlanAccess{{Key: reader.Bytes(), Role: plan.Reader, Name: "laptop"}},
		Grants: []*pb.PlanGrant{{Name: "portal", Key: application.Bytes()}},
	}, true)
	kept := s.Head
	a, b := kept.View.Plan().Switch(0), kept.View.Plan().Switch(1)
	lost := s.change(&pb.PlanEdit{
		Access: []*pb.PlanAccess{{Key: reader.Bytes()}},
		Grants: []*pb.PlanGrant{{Name: "portal", Revoked: true}},
		Switches: []*pb.PlanSwitchEdit{
			{Name: a.Name, Region: a.Region, Role: string(a.Role), Revoke: true},
			{Name: b.Name, Region: b.Region, Role: string(b.Role), Key: keys.Generate[keys.Switch]().Public().Bytes()},
		},
	}, false)

	salvage := must.Get(Gather(recovery, s.Lineage, s.evidence(survivors...), lost))
	order, _, err := salvage.Draft(s.keeping(salvage, 6, 7), true, now)
	must.Pass(t, err)
	must.Pass(t, errors.Join(order.Sign(s.Operators[0]), order.Sign(s.Operators[1])))
	start := must.Get(copyOf(order).Start(salvage.Source)).Head
	p := start.View.Plan()
	if p.MayRead(reader.Array()) || p.GrantWithKey(application.Array()) != nil || !p.Switch(0).Revoked || !p.Switch(1).Revoked || p.Switch(2).Revoked {
		t.Errorf("it revokes %d keys, and not the right ones", len(order.Roster.Terms.Revoked))
	}
	if kept.Enter(must.Get(order.Signed())).Header != start.Header {
		t.Error("a holder of the kept version cannot work out the anchor")
	}
}

func TestASupersededRivalsChangesAreListedAsLost(t *testing.T) {
	s := newSite(t)
	found := &Evidence{Trusted: s.Lineage, Backups: s.evidence(survivors...)}
	s.Recover(s.Head.View)
	found.Rivals = []*cert.Lineage{s.Lineage}
	found.AddReceipt(s.change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 600, Rate: 4000}}, false))
	if salvage := must.Get(found.Salvage(recovery)); len(salvage.Lost) != 1 || len(salvage.Rivals) != 1 || salvage.Lineage.Roster().Epoch != 1 {
		t.Errorf("it goes on from epoch %d, and loses %v", salvage.Lineage.Roster().Epoch, salvage.Lost)
	}
}

// Lost changes gave a new switch and a new application three keys each. The first was replaced, and the second revoked.
func TestCardsThatCameAndWentInLostChangesAreRefused(t *testing.T) {
	for name, edit := range map[string]func(key []byte) *pb.PlanEdit{
		"a switch": func(key []byte) *pb.PlanEdit {
			return &pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "new", Region: "r", Role: "core", Key: key, Revoke: key == nil}}}
		},
		"an application": func(key []byte) *pb.PlanEdit {
			return &pb.PlanEdit{Grants: []*pb.PlanGrant{{Name: "new", Key: key, Revoked: key == nil}}}
		},
	} {
		s, card := newSite(t), func() []byte { return keys.Generate[keys.Switch]().Public().Bytes() }
		replaced, revoked, present := card(), card(), card()
		first, second := s.change(edit(replaced), false), s.change(edit(revoked), false)
		third, fourth := s.change(edit(nil), false), s.change(edit(present), false)
		salvage := must.Get(Gather(recovery, s.Lineage, s.evidence(survivors...), fourth, second, third, first))
		_, start, err := salvage.Draft(s.keeping(salvage, 6, 7), true, now)
		must.Pass(t, err)
		for i, key := range [][]byte{present, replaced, revoked} {
			if _, err := start.Head.View.Plan().NewChange(edit(key), ""); (err == nil) != (i == 0) {
				t.Errorf("key %d of %s gives %v", i, name, err)
			}
		}
	}
}
