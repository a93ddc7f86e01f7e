package follow

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/remote"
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
	// maxLeases covers a promise of some seconds.
	maxLeases = 64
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
	leases  []lease
	failure error
	// stale says that its last poll had an answer, which called it stale.
	stale bool
	// roundTrip is 0 until it has answered.
	roundTrip   time.Duration
	noTailUntil time.Time
	// backed is the newest version that it has called fresh, and backing is set while it streams those.
	backed         uint64
	backing        bool
	noBackingUntil time.Time
}

// lease is a controller's word that a version may pass for fresh until some time. The time counts
// from when the question was sent, so it ends no later than the controller's own.
type lease struct {
	version uint64
	until   time.Time
	// promise is the one that it was given under. A shorter one takes as much off it.
	promise time.Duration
}

// offer is a controller's answer to a poll, checked.
type offer struct {
	lineage *cert.Lineage
	// head has no view. Its certificate is nil if there was none, or it was not needed.
	head  durable.Head
	lease lease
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
		o.lease = lease{claimed.Version(), sent.Add(min(reply.FreshFor.AsDuration(), promise)), promise}
	}
	return o
}

// note records the outcome of a poll, and forgets the leases that have run out.
func (s *source) note(now time.Time, o offer) {
	if s.failure, s.stale = o.failure, o.stale; o.failure == nil {
		s.roundTrip = remote.Estimate(s.roundTrip, o.took)
	}
	s.backed = max(s.backed, o.lease.version)
	s.leases = slices.DeleteFunc(append(s.leases, o.lease), func(l lease) bool { return !l.until.After(now) })
	s.leases = s.leases[max(0, len(s.leases)-maxLeases):]
}

// freshUntil returns until when f+1 controllers, and so an honest one, call a version fresh.
func freshUntil(sources []*source, version uint64, f int, promise time.Duration) time.Time {
	ends := make([]time.Time, len(sources))
	for i, s := range sources {
		for _, l := range s.leases {
			if until := l.until.Add(min(promise-l.promise, 0)); l.version <= version && until.After(ends[i]) {
				ends[i] = until
			}
		}
	}
	slices.SortFunc(ends, time.Time.Compare)
	return ends[len(ends)-1-f]
}
