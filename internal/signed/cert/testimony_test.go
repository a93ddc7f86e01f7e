package cert_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// overtaken returns an order that accepts no loss, and testimonies of the old cluster: of a later version, of a change of members, and of a rival order that never began.
func overtaken() (order *cert.Lineage, version, members, abandoned *pb.Testimony) {
	c := chain.New(2, 1)
	c.Next(1, 1)
	order = c.Abandoned(c.Head.View)
	abandoned = &pb.Testimony{Changes: c.Drafted(c.Head.View, 0, 7).Since(1)}
	version = &pb.Testimony{Newest: c.Next(1, 1).Head.Certificate}
	c.Remove(1)
	return order, version, c.Lineage.Testify(1, nil, cert.MaxChangeSize), abandoned
}

func TestOnlyAProofAgainstTheNewestOrderVoidsIt(t *testing.T) {
	order, version, members, abandoned := overtaken()
	if v := order.Judge(version); v == nil || v.Rival != nil || v.Late != 0 || order.Judge(v.Proof) == nil {
		t.Errorf("of a later version: %+v", v)
	}
	if v := order.Judge(members); v == nil || v.Rival == nil || order.Judge(v.Proof) == nil {
		t.Errorf("of a change of members: %+v", v)
	}
	if v := order.Judge(abandoned); v != nil {
		t.Errorf("of an order that never began: %v", v.Err)
	}

	if order.BeforeOrder().Judge(version) != nil {
		t.Error("an epoch that no order began is void")
	}
	members.Changes[0].GetCertificate().Votes = members.Changes[0].GetCertificate().Votes[1:]
	version.Newest.Votes = version.Newest.Votes[1:]
	if order.Judge(members) != nil || order.Judge(version) != nil {
		t.Error("four votes void the order")
	}
}

func FuzzJudge(f *testing.F) {
	order, version, members, abandoned := overtaken()
	for _, seed := range []*pb.Testimony{version, members, abandoned} {
		f.Add(must.Get(seed.MarshalVT()))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		var shown pb.Testimony
		if shown.UnmarshalVT(raw) != nil {
			return
		}
		if v := order.Judge(&shown); v != nil && (order.Judge(v.Proof) == nil || v.Proof.SizeVT() > version.SizeVT()+2*members.SizeVT()) {
			t.Errorf("the proof does not stand by itself, or is padded: %v", v.Proof)
		}
	})
}
