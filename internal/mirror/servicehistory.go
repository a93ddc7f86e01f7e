package mirror

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxServiceSpan bounds the time that one service's history covers, since every version in it is replayed.
	maxServiceSpan = 24 * time.Hour
	// longestLull is more than the time between two versions while the switches that set the pace are heard.
	longestLull = 20 * time.Second
)

// These are the causes of a time that has no version.
const (
	notArchived  = "the archive lacks this time, or a recovery gave it up"
	notCertified = "nothing was certified in this time; the installed rules went on forwarding"
	notFollowed  = "the mirror is stale, and has no later version"
)

func (s *service) ServiceHistory(ctx context.Context, req *pb.ServiceHistoryRequest, stream *connect.ServerStream[pb.ServiceChange]) error {
	since, until := req.Since.AsTime(), time.Now()
	if req.Until != nil && req.Until.AsTime().Before(until) {
		until = req.Until.AsTime()
	}
	if err := checkSpan(req.Name, since, until); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	asOf, err := s.enterArchive(ctx)
	if err != nil {
		return err
	}
	defer s.searches.leave(ctx)
	lineage := s.ring.Lineage()
	c := chronicle{follower: census.Follower{Application: req.Application, Name: req.Name}, since: since, send: stream.Send}
	end, err := s.archive.Walk(ctx, lineage, since, until, func(v archive.Stop) error { return c.visit(v, lineage.IsOrdered(v.Header)) })
	switch {
	case errors.Is(err, archive.ErrMissing):
		return connect.NewError(connect.CodeOutOfRange, err)
	case err != nil:
		return err
	case !c.existed:
		return connect.NewError(connect.CodeNotFound, fmt.Errorf("the archive shows no service named %.170q in that time", path.Join(req.Application, req.Name)))
	case !end.Complete && c.last.Header.Version() < asOf.Version:
		c.lose(notArchived)
	case !end.Complete && asOf.Stale:
		c.lose(notFollowed)
	case max(until.Sub(timeOf(c.last)), end.Next.Sub(timeOf(c.last))) > longestLull:
		c.lose(notCertified)
	}
	c.end(until)
	return c.err
}

func checkSpan(name string, since, until time.Time) error {
	switch span := until.Sub(since); {
	case name == "":
		return errors.New("name a service")
	case span <= 0:
		return fmt.Errorf("name a span of time that has begun: %s is not before %s", since.Format(time.RFC3339), until.UTC().Format(time.RFC3339))
	case span > maxServiceSpan+time.Minute: // Clocks differ.
		return fmt.Errorf("the span has %v, and may have at most %v", span.Round(time.Minute), maxServiceSpan)
	}
	return nil
}

func timeOf(v archive.Stop) time.Time { return time.UnixMicro(v.Time) }

// chronicle turns a walk through the archive into the changes of one service.
type chronicle struct {
	follower census.Follower
	since    time.Time
	send     func(*pb.ServiceChange) error
	err      error

	// last is the version before, and standing the service's at it.
	last     archive.Stop
	standing census.Standing
	existed  bool
	// open is the newest change, whose length is not yet known.
	open *pb.ServiceChange
}

func (c *chronicle) visit(v archive.Stop, recovered bool) error {
	switch version := v.Header.Version(); {
	case version == 0: // Nothing has happened yet.
		return nil
	case c.last.View == nil && version > 1 && timeOf(v).After(c.since):
		c.begin(&pb.ServiceChange{Time: timestamppb.New(c.since), State: "unknown", Cause: notArchived})
	case c.last.View == nil:
	case !v.Follows:
		c.lose(notArchived)
	case timeOf(v).Sub(timeOf(c.last)) > longestLull:
		c.lose(notCertified)
	}
	step := step{before: c.last, after: v, was: c.standing, is: c.follower.At(v.View), recovered: recovered}
	if c.open.GetVersion() == 0 || step.matters() {
		c.begin(step.change())
	}
	c.last, c.standing, c.existed = v, step.is, c.existed || step.is.Info != nil
	return c.err
}

// lose says that nothing is known after the last version.
func (c *chronicle) lose(cause string) {
	c.begin(&pb.ServiceChange{Time: timestamppb.New(timeOf(c.last)), State: "unknown", Cause: cause})
}

// begin ends the open change, or takes its place if both came before the span.
// A new leader may set block time back, but no change is dated before the one that it follows.
func (c *chronicle) begin(change *pb.ServiceChange) {
	if c.open != nil && change.Time.AsTime().Before(c.open.Time.AsTime()) {
		change.Time = c.open.Time
	}
	if at := change.Time.AsTime(); !at.After(c.since) {
		change.Time = timestamppb.New(c.since)
	} else if c.open != nil {
		c.end(at)
	}
	c.open = change
}

func (c *chronicle) end(at time.Time) {
	if c.open.Length = durationpb.New(max(at.Sub(c.open.Time.AsTime()), 0)); c.err == nil {
		c.err = c.send(c.open)
	}
}
