package cert_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestNoCertificatePassesForThatOfARivalRoster(t *testing.T) {
	for name, goOn := range map[string]func(*chain.Chain){
		"another order":       func(c *chain.Chain) { c.Recover(c.Head.View) },
		"a change of members": func(c *chain.Chain) { c.Remove(7) },
	} {
		c := chain.New(2, 1)
		rivals := []*cert.Roster{c.Drafted(c.Head.View, 1).Roster(), c.Drafted(c.Head.View, 1, 7).Roster()}
		goOn(c)
		certificate := c.Commit().Head.Certificate
		must.Get(c.Lineage.VerifyCommit(certificate))
		for _, rival := range rivals {
			for _, named := range [][]byte{certificate.Roster, rival.Hash[:], nil} {
				borrowed := &pb.Certificate{Kind: cert.Commit, Header: certificate.Header, Votes: certificate.Votes[:min(rival.Quorum(), len(certificate.Votes))], Roster: named}
				if _, err := rival.VerifyCommit(borrowed); err == nil {
					t.Errorf("after %s, its votes pass for a rival's if they name %.4x", name, named)
				}
			}
		}
	}
}

func TestVotesThatNameNoRosterCountOnlyUnderAnEarlierReleases(t *testing.T) {
	c := chain.New(2, 1)
	head := c.Commit().Head
	votes := cert.Votes(head.Certificate, &head.Header)
	for i, v := range votes {
		v.Roster = nil
		c.Signer(c.Plan.Roster().Members[i].ID).SignVote(v)
	}
	unnamed := cert.Certify(head.Certificate.Header, votes)
	if _, err := c.Lineage.VerifyCommit(unnamed); err == nil {
		t.Error("they count under a new roster")
	}
	old := c.Plan.NextRoster()
	old.Epoch, old.Format = 1, 0
	must.Get(must.Get(cert.ParseRoster(c.Plan.Cluster(), must.Get(old.MarshalVT()))).VerifyCommit(unnamed))
	old.Epoch = 2
	if must.Get(cert.ParseRoster(c.Plan.Cluster(), must.Get(old.MarshalVT()))).Follows(c.Plan.Roster()) == nil {
		t.Error("a roster of the old format may follow a new one")
	}
}
