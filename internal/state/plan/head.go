package plan

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Head is all that a plan has only one of.
type Head struct {
	Cluster ident.Cluster
	Founded int64
	// Latest follows every change, and Base only the operators'. Their changes name Base, so that
	// no drain can void the signatures that they are still gathering.
	Latest, Base Revision
	Roster       *cert.Roster
	Latency      time.Duration
	Rate         int
	// StatedRoundTrip is 0 unless the operators have set one.
	StatedRoundTrip time.Duration
	// Pardons is ordered by member, and Drains by switch and port.
	Pardons []Pardon
	Drains  []Drain
	// Withdrawals is in the order in which they came.
	Withdrawals []Withdrawal

	lastService uint32
	// rules is 0 unless the plan names some.
	rules evidence.Rules
}

// Revision names a point in a plan's history.
type Revision struct {
	// Serial counts the changes since the founding.
	Serial uint64
	Hash   ident.Hash
}

// Tip returns what the next on-call change, or the operators' next, must name.
func (h *Head) Tip(onCall bool) Revision {
	if onCall {
		return h.Latest
	}
	return h.Base
}

func (m Revision) wire() *pb.PlanMark { return &pb.PlanMark{Serial: m.Serial, Hash: m.Hash[:]} }

func parseRevision(m *pb.PlanMark) (Revision, error) {
	hash, err := ident.HashOf(m.GetHash())
	return Revision{m.GetSerial(), hash}, err
}

func (h *Head) record() []byte {
	wire := &pb.PlanHead{
		Format: format, Cluster: h.Cluster[:], Founded: h.Founded, Latest: h.Latest.wire(), Base: h.Base.wire(),
		Roster: h.Roster.Raw, LastService: h.lastService, Rules: uint32(h.rules),
		Promise: WirePromiseAcross(h.Latency, h.Rate, h.StatedRoundTrip),
	}
	for _, p := range h.Pardons {
		wire.Pardons = append(wire.Pardons, &pb.PlanPardon{Member: uint32(p.Member), Nonce: p.Nonce})
	}
	for _, d := range h.Drains {
		wire.Drains = append(wire.Drains, d.Wire())
	}
	for _, w := range h.Withdrawals {
		wire.Withdrawals = append(wire.Withdrawals, w.wire())
	}
	return encode(wire)
}

func (h *Head) checkSize() error {
	if size := len(h.record()); size > MaxRecord {
		return fmt.Errorf("the roster, pardons and drains would take %d bytes; the limit is %d", size, MaxRecord)
	}
	return nil
}

// DecodeHead decodes the record under HeadKey.
func DecodeHead(value []byte) (*Head, error) {
	var wire pb.PlanHead
	if err := wire.UnmarshalVT(value); err != nil {
		return nil, fmt.Errorf("malformed head of the plan: %w", err)
	}
	if err := checkFormat(wire.Format); err != nil {
		return nil, err
	}
	cluster, clusterErr := ident.HashOf(wire.Cluster)
	latest, latestErr := parseRevision(wire.Latest)
	base, baseErr := parseRevision(wire.Base)
	roster, rosterErr := cert.ParseRoster(ident.Cluster(cluster), wire.Roster)
	h := &Head{
		Cluster: ident.Cluster(cluster), Founded: wire.Founded, Latest: latest, Base: base, Roster: roster,
		lastService: wire.LastService, rules: evidence.Rules(min(wire.Rules, math.MaxUint8)),
	}
	if err := errors.Join(clusterErr, latestErr, baseErr, rosterErr, h.setPromise(wire.Promise)); err != nil {
		return nil, fmt.Errorf("the head of the plan: %w", err)
	}
	for _, p := range wire.Pardons {
		h.Pardons = append(h.Pardons, Pardon{ident.Member(p.Member), p.Nonce})
	}
	for _, d := range wire.Drains {
		h.Drains = append(h.Drains, ParseDrain(d))
	}
	for _, listed := range wire.Withdrawals {
		w, err := ParseWithdrawal(listed)
		if err != nil {
			return nil, fmt.Errorf("the head of the plan: %w", err)
		}
		h.Withdrawals = append(h.Withdrawals, w)
	}
	return h, nil
}

func (h *Head) setPromise(p *pb.PlanPromise) error {
	const minLatency, maxLatency, minRate, maxRate = 50 * time.Millisecond, time.Minute, 1, 1_000_000
	h.Latency, h.Rate = time.Duration(p.GetLatencyMs())*time.Millisecond, int(p.GetRate())
	if h.Latency < minLatency || h.Latency > maxLatency {
		return fmt.Errorf("the promised latency is %v; it must be from %v to %v", h.Latency, minLatency, maxLatency)
	}
	if h.Rate < minRate || h.Rate > maxRate {
		return fmt.Errorf("the promised rate is %d updates a second; it must be from %d to %d", h.Rate, minRate, maxRate)
	}
	if h.StatedRoundTrip = time.Duration(p.GetRoundTripMs()) * time.Millisecond; h.StatedRoundTrip > h.Latency/LeastTrips {
		return fmt.Errorf("a round trip of %v needs a promised latency of at least %v, not %v", h.StatedRoundTrip, LeastTrips*h.StatedRoundTrip, h.Latency)
	}
	return nil
}

// RoundTrip returns the longest round trip between two controllers for which the promise holds.
func (h *Head) RoundTrip() time.Duration { return cmp.Or(h.StatedRoundTrip, h.Latency/DefaultTrips) }

// WirePromise returns a promise as an edit lists it.
func WirePromise(latency time.Duration, rate int) *pb.PlanPromise {
	return &pb.PlanPromise{LatencyMs: WireCount(latency.Milliseconds()), Rate: WireCount(rate)}
}

// WirePromiseAcross is WirePromise with a stated round trip, which it rounds up.
func WirePromiseAcross(latency time.Duration, rate int, roundTrip time.Duration) *pb.PlanPromise {
	p := WirePromise(latency, rate)
	p.RoundTripMs = WireCount(roundTrip.Milliseconds() + min(int64(roundTrip%time.Millisecond), 1))
	return p
}

// WireCount narrows a number for an edit, so that one out of range cannot wrap into range.
func WireCount[N int | int64](n N) uint32 { return uint32(min(max(n, 0), math.MaxInt32)) }
