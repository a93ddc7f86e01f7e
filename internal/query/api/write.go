package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/process/backoff"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A write is waited for so long. Meanwhile it is offered again at growing intervals, as the home may have been busy, or have dropped it.
const writeTimeout, offerAgain = 5 * time.Second, 100 * time.Millisecond

func (s *service) Application(ctx context.Context, req *pb.ApplicationRequest) (*pb.ApplicationResponse, error) {
	return plain(ctx, s, req.Version, lookup.Application(req.Name), func(asOf *pb.AsOf, a *pb.ApplicationInfo) *pb.ApplicationResponse {
		return &pb.ApplicationResponse{AsOf: asOf, Application: a}
	})
}

func (s *service) Write(ctx context.Context, req *pb.WriteRequest) (*pb.WriteResponse, error) {
	if s.Offer == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("this server takes no writes; send them to the controllers"))
	}
	w, err := s.openWrite(ctx, req)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	saved, leave := s.waiters.add(s.Ring, w.Application, w.last())
	defer leave()
	offers := backoff.Doubling{First: offerAgain, Longest: writeTimeout}
	for pause := offers.First; ; pause = offers.Next(pause) {
		// A stale controller's newest version may be on its disk alone, and so settles nothing.
		v, fresh, _ := s.Ring.Current()
		if !fresh || s.Ring.Lineage().GivenUp(v.Header) {
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("this controller is not in touch with a quorum"))
		}
		if response, err := w.settled(v); response != nil || err != nil {
			return response, err
		}
		var refusal error
		for _, e := range w.entries {
			refusal = cmp.Or(refusal, s.Offer(e))
		}
		select {
		case <-saved:
		case <-time.After(pause):
		case <-ctx.Done():
			return nil, connect.NewError(connect.CodeUnavailable, errors.Join(fmt.Errorf("write %d is not saved yet; send it again, after any before it", w.last()), refusal))
		}
	}
}

// write is the first of a call's writes, and the entries of all. One key of their application has signed them, with consecutive numbers.
type write struct {
	*pb.Write
	entries []*evidence.Entry
}

func (w write) last() uint64 { return w.entries[len(w.entries)-1].Write.Number }

func (s *service) openWrite(ctx context.Context, req *pb.WriteRequest) (w write, _ error) {
	if len(req.Following) >= lookup.MaxWritesTogether {
		return w, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("a call has at most %d writes", lookup.MaxWritesTogether))
	}
	if len(req.Following) > 0 { // The first was paid for on admission.
		if err := readerOf(ctx).passWrites(ctx, len(req.Following)); err != nil {
			return w, err
		}
	}
	for i, one := range append([]*pb.SignedWrite{{Write: req.Write, Signature: req.Signature}}, req.Following...) {
		if len(one.Signature) != keys.SignatureSize {
			return w, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("a signature has %d bytes, not %d", keys.SignatureSize, len(one.Signature)))
		}
		e, err := evidence.Parse(evidence.Wrap(evidence.KindWrite, one.Signature, one.Write))
		switch {
		case err != nil:
			return w, connect.NewError(connect.CodeInvalidArgument, err)
		case i == 0:
			w.Write = e.Write
		case e.Write.Application != w.Application || e.Write.Generation != w.Generation || e.Write.Number == 0 || e.Write.Number != w.last()+1:
			return w, connect.NewError(connect.CodeInvalidArgument, errors.New("the writes that follow must be under the same key, with the next numbers"))
		}
		w.entries = append(w.entries, e)
	}
	return w, w.verify(s.Ring.Plan())
}

func (w write) verify(p *plan.Plan) error {
	key := p.GrantNamed(w.Application).Key(w.Generation)
	if key == nil {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the plan has no key of generation %d for an application %.80q", w.Generation, w.Application))
	}
	var batch keys.Batch[keys.Application]
	for _, e := range w.entries {
		batch.Add(key, keys.Write, p.Cluster(), e.Digest, e.Signature)
	}
	if slices.Contains(batch.Verify(), false) {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("key %d of %s did not sign this write for this cluster", w.Generation, w.Application))
	}
	return nil
}

// settled returns the receipt that a version holds, or why none will come. It returns neither while any of the writes may yet be saved.
func (w write) settled(v *versions.Version) (*pb.WriteResponse, error) {
	g := v.View.Plan().GrantNamed(w.Application)
	if g == nil {
		return nil, connect.NewError(connect.CodePermissionDenied, lookup.UnknownApplication(w.Application))
	}
	switch position, barred := v.View.Writer(g.ID).Position, g.Revoked || g.Generation != w.Generation; {
	case w.last() <= position || barred && w.Number <= position:
		ids := make([]ident.Hash, len(w.entries))
		for i, e := range w.entries {
			ids[i] = e.ID
		}
		signer := &pb.ApplicationInfo{Name: g.Name, Id: uint32(g.ID), Generation: w.Generation}
		outcomes, proof := fact.Prove(v.View.Tree(), lookup.WrittenFrom(signer, w.Number, ids))
		if outcomes == nil {
			return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("the view has no outcome of write %d, and the next number is %d", w.last(), position+1))
		}
		outcomes[0].Receipt = &pb.ProveResponse{Version: v.Proof, Proof: proof}
		return outcomes[0].WriteResponse, nil
	case barred:
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("key %d of %s has been revoked or replaced", w.Generation, g.Name))
	case w.last()-position > evidence.WriteWindow:
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("write %d is too far ahead: the next number is %d", w.last(), position+1))
	}
	return nil, nil
}
