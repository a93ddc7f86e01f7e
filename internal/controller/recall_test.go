package controller_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// rival returns a certificate of another block at the same height and term, by the same signers.
func (c *cluster) rival(of *pb.Certificate) *pb.Certificate {
	h, other := must.Get(cert.ParseHeader(of.Header)), proto.CloneOf(of)
	h.Root[0]++
	other.Header = h.Bytes()
	for i, v := range cert.Votes(other, &h) {
		m := c.Plan.Roster().Member(ident.Member(v.Member))
		other.Votes[i].Signature = cert.Signer{Cluster: c.Plan.Cluster(), ID: m.ID, Key: c.config(m.Name).Key}.SignVote(v).Signature
	}
	return other
}

// c1 starts as it does from a later checkpoint, so only its kept blocks can show the fork.
func TestAnOldCertificateOfAnotherBranchShowsAFork(t *testing.T) {
	c := newCluster(t, 4)
	c.start(c.Names...)
	c.AwaitReady(c.Names...)
	server, request := c.remote("c1"), &pb.HeadRequest{Epoch: c.Plan.Roster().Epoch, Certificate: true}
	old := must.Get(server.Head(t.Context(), request))
	must.Await(t, "the log moves on", func() bool { return must.Get(server.Head(t.Context(), request)).Version > old.Version+3 })
	c.stop("c1")
	c.startWith("c1", func(p *controller.Parts) {
		p.Machine = func(now time.Time, config replica.Config, s durable.State) replica.Machine {
			config.Replayed = nil
			return replica.New(now, config, s)
		}
	})
	c.AwaitReady(c.Names...)

	request.Newest = c.rival(old.Certificate)
	c.AwaitStatus("c2", func(s *pb.ServerStatus) bool {
		_, _ = server.Head(t.Context(), request) // The first may meet the old connection.
		return strings.Contains(s.Why, "the log has forked")
	})
}
