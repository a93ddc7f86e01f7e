package controller

import (
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/internal/x"
	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// follow takes up a newer roster.
func (c *controller) follow(lineage *cert.Lineage) error {
	if lineage == nil || lineage.Roster().Epoch <= c.ring.Lineage().Roster().Epoch {
		return nil
	}
	roster := lineage.Roster()
	c.log.Info("entered a new epoch", "epoch", roster.Epoch, "controllers", roster.N())
	known := c.ring.Lineage()
	c.ring.SetLineage(lineage)
	c.setPeers(lineage)
	if c.moves(known, lineage) {
		return moved{lineage}
	}
	wake.Signal(c.newRoster)
	return nil
}

// publish shows new versions to readers, and then to the switches that wait for them.
func (c *controller) publish(now time.Time, e *replica.Effects) {
	for _, commit := range e.Commits {
		c.metrics.count(commit.Blocks)
	}
	if e.DroppedChange {
		c.log.Warn("gave up a change of the plan that too few controllers vote for; if one's clock is ahead, put it right")
	}
	if e.Status.FreshUntil.Before(c.ring.FreshUntil()) { // What it shows now may not be backed.
		c.ring.SetFreshUntil(e.Status.FreshUntil)
	}
	c.feedShown(now, e)
	c.ring.Add(now, prove(e.Shown)...)
	c.ring.SetFreshUntil(e.Status.FreshUntil)
	c.gateway.Follow(e)
	c.queueUnsettled(e.Unsettled)
}

// prove gives each commit a proof: its own certificate, or a later one and the headers between.
// An anchor has neither, and is left out.
func prove(commits []replica.Commit) []*versions.Version {
	if len(commits) == 0 {
		return nil
	}
	proven := make([]*versions.Version, len(commits))
	first := len(commits)
	for i := len(commits) - 1; i >= 0; i-- {
		head := commits[i].Head
		proof := &pb.VersionProof{Certificate: head.Certificate}
		if head.Certificate == nil {
			if first == len(commits) {
				continue
			}
			child, header := proven[first], head.Header.Bytes()
			if child.Header.Parent != head.Header.Hash() || len(child.Proof.Ancestors) == cert.MaxAncestors {
				continue
			}
			// Appending may share the child's array, which the child never reads past its own length.
			proof = &pb.VersionProof{Certificate: child.Proof.Certificate, Ancestors: append(child.Proof.Ancestors, header)}
		}
		first--
		proven[first] = &versions.Version{View: head.View, Header: head.Header, Proof: proof}
		if blocks := commits[i].Blocks; len(blocks) > 0 {
			proven[first].Block = blocks[len(blocks)-1]
		}
	}
	return proven[first:]
}

func (c *controller) countRefusal(r replica.Refusal) {
	reason := "invalid"
	switch {
	case errors.Is(r.Err, replica.ErrBusy):
		reason = "busy"
	case errors.Is(r.Err, replica.ErrStale):
		reason = "stale"
	case errors.Is(r.Err, view.ErrReplayed):
		reason = "committed"
	}
	c.metrics.refusals.WithLabelValues(reason).Inc()
	if r.Entry.Kind == evidence.KindChange && reason != "committed" {
		c.log.Warn("refused a plan change", "error", r.Err)
	}
}

// countDelivery adds what the gateway has just done to the metrics.
func (c *controller) countDelivery(out *delivery.Output) {
	for _, took := range out.Took {
		x.Took(took)
		c.metrics.commit.Observe(took.Seconds())
		if promise, _ := c.ring.Plan().Promise(); took > promise {
			c.metrics.late.Inc()
		}
	}
	if len(out.Took) > 0 {
		c.strain.note(out.Took, c.ring.Plan().Head().RoundTrip())
	}
	if out.TakenUp+out.Stale+out.Deferred > 0 {
		c.metrics.takenUp.Add(float64(out.TakenUp))
		c.metrics.refusals.WithLabelValues("stale").Add(float64(out.Stale))
		c.metrics.refusals.WithLabelValues("busy").Add(float64(out.Deferred))
	}
}

// submit queues an entry for the loop, unless the queue is full.
func (c *controller) submit(e *evidence.Entry) bool {
	select {
	case c.submitted <- replica.Submitted{Entry: e}:
		c.loop.soon()
		return true
	default:
		c.metrics.refusals.WithLabelValues("busy").Inc()
		return false
	}
}

// submitChange returns nil once a signed plan change is on its way. Only a later version shows
// whether it was saved.
func (c *controller) submitChange(change []byte) error {
	e, err := evidence.Parse(evidence.Wrap(evidence.KindChange, change))
	if err != nil {
		return err
	}
	return c.submitCall(e)
}

// submitCall is submit for an entry that came by the API.
func (c *controller) submitCall(e *evidence.Entry) error {
	if !c.submit(e) {
		return replica.ErrBusy
	}
	return nil
}
