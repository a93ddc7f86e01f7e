package controller_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// newcomer certifies two changes of members that no running controller hears of, and has the second's new member
// call the others. The roster is the cluster's own; the votes are by the keys of signers.
func (c *cluster) newcomer(signers *bootstrap.Cluster) *mesh.Mesh {
	history, key := chain.Of(c.Cluster), keys.Generate[keys.Controller]()
	history.Remove(2)
	p := history.Head.View.Plan()
	id, roster := p.NextMember(), p.NextRoster()
	member := bootstrap.Member{Controller: bootstrap.Local(int(id))[id-1], Key: key.Public(), Incarnation: 1}
	member.PeerAddress = c.Plan.Roster().Member(2).PeerAddress
	roster.Members = append(roster.Members, member.Wire(id))
	history.Commit(must.Get(c.Sign(p, &pb.PlanEdit{Roster: must.Get(roster.MarshalVT())})).Entry())
	history.NextEpoch()
	for _, change := range history.Lineage.Since(0) {
		header := must.Get(cert.ParseHeader(change.GetCertificate().Header))
		change.Proof = &pb.EpochChange_Certificate{Certificate: chain.Certify(signers, history.Lineage.At(header.Epoch), cert.Commit, &header)}
	}
	m := mesh.New(mesh.Config{
		Self: id, Identity: transport.NewIdentity(key), Dial: transport.TCP{}.Dial, Log: slog.New(slog.DiscardHandler),
		Lineage: func() *cert.Lineage { return history.Lineage }, Arrived: func() {},
	}, history.Lineage.Roster())
	m.Serve(must.Get(transport.TCP{}.Listen(member.PeerAddress)))
	c.t.Cleanup(m.Close)
	return m
}

func TestAControllerLearnsOfNewMembersFromOneOfThemAlone(t *testing.T) {
	c := newCluster(t, 5)
	c.start("c1")
	m := c.newcomer(c.Cluster)
	c.Until(func() error {
		if link := m.Links()[0]; !link.Connected {
			return fmt.Errorf("%s has not admitted the new member", link.Name)
		}
		return nil
	})
	c.stop("c1")
	if got := c.config("c1").Lineage.Roster().Epoch; got != 3 {
		t.Fatalf("the trust file is of epoch %d", got)
	}
}

func TestAStrangerWithUncertifiedChangesOfMembersIsRecordedAndNotBelieved(t *testing.T) {
	c := newCluster(t, 5)
	c.start("c1")
	m := c.newcomer(chain.New(2, 1).Cluster)
	c.AwaitStatus("c1", func(s *pb.ServerStatus) bool { return strings.Contains(s.String(), "stranger at 127.") })
	if m.Links()[0].Connected {
		t.Error("the stranger was admitted")
	}
	c.stop("c1")
	if got := c.config("c1").Lineage.Roster().Epoch; got != 1 {
		t.Fatalf("the trust file is of epoch %d", got)
	}
}
