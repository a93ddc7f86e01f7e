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
