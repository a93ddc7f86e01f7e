package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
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
	w, err := s.openWrite(req)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	saved, leave := s.waiters.add(s.Ring, w.Application, w.Number)
	defer leave()
	for pause := offerAgain; ; pause *= 2 {
		fresh, _ := s.Ring.Fresh()
		v, err := s.Version(ctx, 0, 0)
		if err != nil {
			return nil, err
		}
		if response, err := w.settled(v); response != nil || err != nil {
			return response, err
		}
		if !fresh {
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("this controller is not in touch with a quorum"))
		}
		refusal := s.Offer(w.entry)
		select {
		case <-saved:
		case <-time.After(pause):
		case <-ctx.Done():
			return nil, connect.NewError(connect.CodeUnavailable, errors.Join(fmt.Errorf("write %d is not saved yet; send it again, after any before it", w.Number), refusal))
		}
	}
}

// write is one that a key of its application has signed.
type write struct {
	*pb.Write
	entry *evidence.Entry
}

func (s *service) openWrite(req *pb.WriteRequest) (write, error) {
	if len(req.Signature) != keys.SignatureSize {
		return write{}, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("a signature has %d bytes, not %d", keys.SignatureSize, len(req.Signature)))
	}
	e, err := evidence.Parse(evidence.Wrap(evidence.KindWrite, req.Signature, req.Write))
	if err != nil {
		return write{}, connect.NewError(connect.CodeInvalidArgument, err)
	}
	p, w := s.Ring.Plan(), e.Write
	switch key := p.GrantNamed(w.Application).Key(w.Generation); {
	case key == nil:
		return write{}, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the plan has no key of generation %d for an application %.80q", w.Generation, w.Application))
	case !key.Verify(keys.Write, p.Cluster(), e.Digest, e.Signature):
		return write{}, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("key %d of %s did not sign this write for this cluster", w.Generation, w.Application))
	}
	return write{w, e}, nil
}

// settled returns the receipt that a version holds, or why none will come. It returns neither while the write may yet be saved.
func (w write) settled(v *versions.Version) (*pb.WriteResponse, error) {
	g := v.View.Plan().GrantNamed(w.Application)
	if g == nil {
		return nil, connect.NewError(connect.CodePermissionDenied, lookup.UnknownApplication(w.Application))
	}
	switch position := v.View.Writer(g.ID).Position; {
	case w.Number <= position:
		response, proof := fact.Prove(v.View.Tree(), lookup.Written(g.ID, w.Number, w.entry.ID))
		if response == nil {
			return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("the view has no outcome of write %d, and the next number is %d", w.Number, position+1))
		}
		response.Receipt = &pb.ProveResponse{Version: v.Proof, Proof: proof}
		return response, nil
	case g.Revoked || g.Generation != w.Generation:
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("key %d of %s has been revoked or replaced", w.Generation, g.Name))
	case w.Number-position > evidence.WriteWindow:
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("write %d is too far ahead: the next number is %d", w.Number, position+1))
	}
	return nil, nil
}
