package controller_test

import (
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/controller/gateway"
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

// reminded passes on the headers that its controller remembers.
type reminded struct {
	controller.Gateway
	headers chan<- []cert.Header
}

func (g reminded) Remember(headers iter.Seq[cert.Header]) { g.headers <- slices.Collect(headers) }

func TestAStartRemembersTheHeadersOfItsKeptBlocks(t *testing.T) {
	c := newCluster(t, 4)
	c.start(c.Names...)
	c.AwaitReady(c.Names...)
	server, request := c.remote("c1"), &pb.HeadRequest{Epoch: c.Plan.Roster().Epoch, Certificate: true}
	first := must.Get(server.Head(t.Context(), request)).Version
	var old *pb.HeadResponse
	must.Await(t, "the log moves on", func() bool {
		old = must.Get(server.Head(t.Context(), request))
		return old.Version > first
	})
	c.stop("c1")
	headers := make(chan []cert.Header, 1)
	c.startWith("c1", func(p *controller.Parts) {
		standard := p.Gateway
		p.Gateway = func(config gateway.Config) controller.Gateway { return reminded{standard(config), headers} }
	})
	if got := <-headers; !slices.Contains(got, must.Get(cert.ParseHeader(old.Certificate.Header))) {
		t.Errorf("version %d is not among the %d headers", old.Version, len(got))
	}
}
