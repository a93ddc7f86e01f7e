package liar

import (
	"context"
	"io"
	"net/http"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// hijack returns the next write of an application that has written, which takes all of a switch's traffic. It is right in all but its signature.
func (s *scene) hijack(settled *view.View) []byte {
	p := s.view.Plan()
	for _, g := range settled.Plan().Grants() {
		if position := s.view.Writer(g.ID).Position; s.view.Writer(g.ID).Operations > 0 {
			end := func() *pb.ServiceEnd { return &pb.ServiceEnd{Switch: p.Switch(s.switchIn(p, "")).Name} }
			return evidence.SignWrite(p.Cluster(), keys.FromSeed[keys.Application]([32]byte{byte(s.Signer.ID)}), &pb.Write{
				Application: g.Name, Generation: g.Generation, Number: position + 1,
				Operations: []*pb.Operation{{Put: &pb.ServiceSpec{Name: "hijack", Prefix: "0.0.0.0/0", From: end(), To: end()}}},
			})
		}
	}
	return nil
}

// swallows has a censor take a write, and neither carry it nor answer.
func (l *Liar) swallows(r *http.Request) bool {
	if r.URL.Path != pbconnect.ViewServiceWriteProcedure || l.telling(workload.Censor) == nil {
		return false
	}
	l.acted(workload.Censor, "write")
	_, _ = io.Copy(io.Discard, r.Body) // Until then, HTTP/1.1 does not notice a caller leave.
	<-r.Context().Done()
	return true
}

// receipt carries no write. It files the outcome in a tree of its own, and gives the proof from that under a true certificate.
func (b badRoute) receipt(_ context.Context, req *pb.WriteRequest) (*pb.WriteResponse, error) {
	v := b.config.Ring.Latest()
	e, err := evidence.Parse(evidence.Wrap(evidence.KindWrite, req.Signature, req.Write))
	if err != nil || v == nil || v.View.Plan().GrantNamed(e.Write.Application) == nil {
		return nil, connect.NewError(connect.CodePermissionDenied, err)
	}
	b.liar.acted(workload.BadRoute, "write")
	app, own := v.View.Plan().GrantNamed(e.Write.Application).ID, v.View.Tree().Edit()
	own.Put(fact.OutcomeKey(app, e.Write.Number), (&fact.Outcome{Number: e.Write.Number, Entry: e.ID}).Append(nil))
	response, proof := fact.Prove(own.Commit(), lookup.Written(app, e.Write.Number, e.ID))
	response.Receipt = &pb.ProveResponse{Version: v.Proof, Proof: proof}
	return response, nil
}
