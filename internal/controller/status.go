package controller

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/program"
	"github.com/cairn-sdn/cairn/internal/query/health"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/pace"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// status is the replica's state at the loop's latest turn.
type status struct {
	replica.Status
	at time.Time
}

func (s *status) fresh() bool { return s.at.Before(s.FreshUntil) }

// reports counts what is pending, less the writes. Those wait for their rates, or behind a gap, and show no lack of cores.
func (s *status) reports() int { return s.Pending - s.PendingWrites }

// setStatus publishes the replica's state, and logs what an operator would want to know of it.
func (c *controller) setStatus(now time.Time, s replica.Status) {
	roster, half := s.Lineage.Roster(), c.halfConnected(s.Peers)
	switch promise, _ := c.ring.Plan().Promise(); {
	case s.Phase == replica.Voting && c.disk.BusyFor(now) > pace.Patience(promise):
		s.Phase, s.Why = health.Stalled, "its disk does not finish a write"
	case s.Phase == replica.Voting && len(half) > roster.N()-roster.Quorum():
		s.Phase, s.Why = health.Stalled, "it has only one of its two connections to "+strings.Join(half, ", ")+"; the peers' TCP port must be open both ways"
	case s.Absent:
		s.Phase, s.Why = health.Stalled, cmp.Or(s.Why, "its votes are late: it is cut off from the leader, or its disk or its processor is too slow")
	case s.Unvouched:
		path, _ := filepath.Abs(c.config.Path) // It has been read.
		s.Why += fmt.Sprintf("; start another controller or, unless this disk was put back from a copy, run 'cairnctl vouch %s' on its machine", path)
	}
	next := &status{s, now}
	old := c.status.Swap(next)
	c.strain.noteWaiting(now, next.reports(), s.FreshUntil, c.ring.Plan())
	switch s.Phase {
	case old.Phase:
	case replica.Halted:
		c.log.Error("halted", "why", s.Why)
	default:
		c.log.Info("changed phase", "phase", s.Phase, "why", s.Why)
	}
	if s.VoidOrder != nil && (old.VoidOrder == nil || old.VoidOrder.Error() != s.VoidOrder.Error()) {
		c.log.Warn("refused a recovery order; stop the controllers that have applied it, or if nothing was saved without them, erase this one's data", "why", s.VoidOrder)
	}
	if s.Outlived != old.Outlived {
		c.metrics.outlived.Inc()
		c.log.Error("the controllers that the last recovery gave up have saved versions since, which this cluster lacks; "+
			"stop them, back their folders up, and make again any change of the plan that 'cairnctl plan export --backup' shows there",
			"one_was_saved_at", time.UnixMicro(s.Outlived).UTC().Format(time.RFC3339))
	}
	if s.Surge != old.Surge {
		c.log.Info("the load has changed", "surge", s.Surge)
	}
	if s.Term != old.Term {
		c.metrics.terms.Inc()
		c.log.Info("entered a term", "term", s.Term, "leader", c.nameOf(s.Leader))
	}
	if s.Complaint != "" && (s.Complaint != old.Complaint || s.Term != old.Term) {
		c.log.Warn("complaining about the term", "term", s.Term, "why", s.Complaint, "deadline", s.Deadline)
	}
	switch {
	case next.fresh() == old.fresh():
	case next.fresh():
		c.log.Info("in touch with a quorum: taking writes")
	default:
		c.log.Warn("not in touch with a quorum: refusing writes, and tagging reads stale")
	}
}

func (c *controller) halfConnected(peers []replica.Peer) (names []string) {
	for _, p := range peers {
		if p.HalfConnected {
			names = append(names, c.nameOf(p.ID))
		}
	}
	return names
}

func (c *controller) nameOf(id ident.Member) string {
	if m := c.ring.Lineage().Roster().Member(id); m != nil {
		return m.Name
	}
	if id == 0 {
		return ""
	}
	return fmt.Sprint("member ", id)
}

// serverStatus describes the controller for the API, which adds the version and its freshness.
func (c *controller) serverStatus() *pb.ServerStatus {
	s := c.status.Load()
	out := &pb.ServerStatus{
		Name: c.config.Name, Release: program.Release(), Phase: string(s.Phase), Why: s.Why, Term: s.Term, Leader: c.nameOf(s.Leader),
		Votes: s.Votes, Pending: uint32(s.Pending), Deadline: durationpb.New(s.Deadline), Offences: c.tally.records(), Clock: time.Now().UnixMicro(),
	}
	if names := c.mismatched(); names != "" {
		out.Why = fmt.Sprintf("it speaks protocol %d, and cannot work with %s; all controllers must be upgraded together", transport.PeerProtocol, names)
	}
	out.CommitLatency = c.metrics.commitLatency()
	for _, p := range s.Peers {
		peer := &pb.PeerStatus{Name: c.nameOf(p.ID), RoundTrip: durationpb.New(p.RoundTrip), Voting: p.Voting}
		if !p.Heard.IsZero() {
			peer.SilentFor = durationpb.New(time.Since(p.Heard))
		}
		out.Peers = append(out.Peers, peer)
	}
	return out
}

// mismatched lists the peers that speak another protocol.
func (c *controller) mismatched() string {
	var names []string
	for _, l := range c.mesh.Links() {
		if l.OtherProtocol != 0 {
			names = append(names, fmt.Sprintf("%s (protocol %d)", l.Name, l.OtherProtocol))
		}
	}
	return strings.Join(names, ", ")
}
