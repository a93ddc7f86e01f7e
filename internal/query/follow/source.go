package follow

import (
	"context"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/query/vouch"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// Each controller is asked for its head this often, and more slowly after a failure or a lie.
	pollEvery   = 50 * time.Millisecond
	pollFailed  = 250 * time.Millisecond
	pollLied    = 5 * time.Second
	pollTimeout = 3 * time.Second
	// fetchTimeout only frees the request. The catch-up asks someone else long before.
	fetchTimeout = 30 * time.Second
	// maxFetches bounds the requests that one controller can leave unanswered.
	maxFetches = 32
)

// source is one controller.
type source struct {
	cert.Member
	roster   *cert.Roster
	api      *remote.Server
	audience remote.Audience
	ctx      context.Context // ends at stop
	stop     context.CancelFunc
	fetches  chan struct{}

	// Only the follower's loop touches these.
	word    vouch.Word
	failure error
	// stale says that its last poll had an answer, which called it stale.
	stale bool
	// roundTrip is 0 until it has answered.
	roundTrip   time.Duration
	noTailUntil time.Time
	// backing is set while it streams the versions that it calls fresh.
	backing        bool
	noBackingUntil time.Time
}

// offer is a controller's answer to a poll, checked.
type offer struct {
	lineage *cert.Lineage
	// head has no view. Its certificate is nil if there was none, or it was not needed.
	head  durable.Head
	lease vouch.Lease
	stale bool
	took  time.Duration
	// failure says why there was no answer, and lie what was false in it.
	failure, lie error
}

// poll asks for the controller's head. It checks the certificate only if that is above known.
func (s *source) poll(ctx context.Context, lineage *cert.Lineage, known func() *cert.Header, newest *pb.Certificate, promise time.Duration) (o offer) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	sent := time.Now()
	o.lineage = lineage
	reply, err := s.api.Head(ctx, &pb.HeadRequest{Epoch: lineage.Roster().Epoch, Certificate: true, Newest: newest, KnownRules: uint32(evidence.CurrentRules)})
	if err != nil {
		o.failure = err
		return o
	}
	o.took, o.stale = time.Since(sent), reply.Stale
	if o.lineage, err = lineage.Advance(known().Version(), reply.Changes); cert.Blameless(err) {
		o.failure = err
		return o
	} else if err != nil {
		o.lie = fmt.Errorf("a change of membership: %w", err)
		return o
	}
	if reply.Certificate == nil {
		return o
	}
	claimed, err := cert.ParseHeader(reply.Certificate.Header)
	if err == nil && durable.Compare(&claimed, known()) > 0 {
		if _, err = o.lineage.VerifyCommit(reply.Certificate); err == nil {
			o.head = durable.Head{Header: claimed, Certificate: reply.Certificate}
		}
	}
	switch {
	case cert.Blameless(err):
		o.failure = err
	case err != nil:
		o.lie = fmt.Errorf("its certificate: %w", err)
	case !reply.Stale:
		o.lease = vouch.Lease{Version: claimed.Version(), Until: sent.Add(min(reply.FreshFor.AsDuration(), promise)), Promise: promise}
	}
	return o
}

// note records the outcome of a poll, and forgets the leases that have run out.
func (s *source) note(now time.Time, o offer) {
	if s.failure, s.stale = o.failure, o.stale; o.failure == nil {
		s.roundTrip = remote.Estimate(s.roundTrip, o.took)
	}
	s.word.Grants(o.lease)
	s.word.Expire(now)
}
