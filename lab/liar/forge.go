package liar

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// forge makes "link up, cost 1" reports that join two regions which a policy keeps apart by a
// firewall. They are right in all but their signatures: every other one is signed with a made-up
// key, and the rest carry the signature of a true report. Where applications write, it forges writes in turn with those.
type forge struct{ made int }

func (*forge) learn(*scene) {}

func (f *forge) entry(s *scene, settled *view.View) []byte {
	if write := s.hijack(settled); write != nil && (f.made+int(s.Signer.ID))%2 == 0 {
		f.made++
		return write
	}
	p := s.view.Plan()
	if p.NumSwitches() < 2 {
		return nil
	}
	var from, to string
	if policies := p.Policies(); len(policies) > 0 {
		policy := policies[s.rand.IntN(len(policies))]
		from, to = policy.FromRegion, policy.ToRegion
	}
	own := s.switchIn(p, from)
	peer := s.switchIn(p, to)
	if peer == own {
		peer = (own + 1) % ident.Switch(p.NumSwitches())
	}
	raw := s.shortCut(own, peer)
	if f.made++; f.made%2 == 0 && s.keepsake != nil {
		if e, err := evidence.Parse(s.keepsake.Entries[0]); err == nil && e.Report != nil {
			forged, _ := evidence.Parse(raw)
			return evidence.Wrap(evidence.KindReport, e.Signature, forged.Body)
		}
	}
	return raw
}

// switchIn returns a switch of the region, or failing that any.
func (s *scene) switchIn(p *plan.Plan, region string) ident.Switch {
	n := p.NumSwitches()
	first := s.rand.IntN(n)
	for i := range n {
		if sw := ident.Switch((first + i) % n); p.Switch(sw).Region == region {
			return sw
		}
	}
	return ident.Switch(first)
}

// shortCut returns own's next report, of a link to peer that neither has signed.
func (s *scene) shortCut(own, peer ident.Switch) []byte {
	p, key := s.view.Plan(), keys.FromSeed[keys.Switch]([32]byte{byte(s.Signer.ID)})
	end := func(sw ident.Switch) *pb.End {
		return &pb.End{Switch: uint32(sw), Port: "short-cut", Generation: p.Switch(sw).Generation, Boot: max(s.view.Position(sw).Boot, 1), N: 1}
	}
	statement, _ := (&pb.LinkStatement{Low: end(min(own, peer)), High: end(max(own, peer)), Cost: 1}).MarshalVT() // It never fails.
	up := &pb.LinkUp{Statement: statement, Countersignature: evidence.Countersign(p.Cluster(), key, statement)}
	reporter := end(own)
	return evidence.SignReport(p.Cluster(), key, &pb.Report{
		Switch: reporter.Switch, Generation: reporter.Generation, Boot: reporter.Boot, Seq: s.view.Position(own).Seq + 1,
		Observations: []*pb.Observation{{Kind: &pb.Observation_LinkUp{LinkUp: up}}},
	})
}
