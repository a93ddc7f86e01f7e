package controller

import (
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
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
	c.backed.SetLineage(lineage)
	c.setPeers(lineage)
	if c.moves(known, lineage) {
		return moved{lineage}
	}
	select {
	case c.newRoster <- struct{}{}:
	default:
	}
	return nil
}

// publish shows new versions to readers, and then to the switches that wait for them.
func (c *controller) publish(now time.Time, e *replica.Effects) {
	for _, commit := range e.Commits {
		c.metrics.count(commit.Blocks)
	}
	c.feedShown(now, e)
	c.ring.Add(now, prove(e.Shown)...)
	c.ring.SetFreshUntil(e.Status.FreshUntil)
	c.backed.Add(now, prove(e.Backed)...)
	c.backed.SetFreshUntil(e.Status.WritableUntil)
	if len(e.Backed) == 0 {
		return
	}
	// The newest version has its own certificate, and makes the shortest receipt for all of them.
	latest := c.backed.Latest()
	switches, caughtUp := []ident.Switch{}, false
	for _, commit := range e.Backed {
		switches = append(switches, commit.Switches...)
		caughtUp = caughtUp || commit.CaughtUp
	}
	if caughtUp {
		switches = nil // To the gateway, that means anyone.
		clear(c.latency.waiting)
	}
	c.gateway.Committed(latest, switches)
	c.latency.stop(now, latest.View, switches)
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

func (c *controller) refuse(r replica.Refusal) {
	reason, err := "invalid", r.Err
	switch {
	case errors.Is(r.Err, replica.ErrBusy):
		reason, err = "busy", gateway.ErrBusy
	case errors.Is(r.Err, replica.ErrStale):
		reason, err = "stale", gateway.ErrStale
	case errors.Is(r.Err, view.ErrReplayed):
		reason = "committed"
	}
	c.metrics.refusals.WithLabelValues(reason).Inc()
	switch report := r.Entry.Report; {
	case report != nil:
		c.latency.cancel(report)
		c.gateway.Refuse(report.Switch, report.Position, err)
	case r.Entry.Kind == evidence.KindChange && reason != "committed":
		c.log.Warn("refused a plan change", "error", r.Err)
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

// hedged needs no turn of its own, as the copy follows.
func (c *controller) hedged(r *evidence.Report, waitedFor ident.Member) {
	c.events.post(replica.Hedged{Report: r, WaitedFor: waitedFor})
}

// submitChange returns nil once a signed plan change is on its way. Only a later version shows
// whether it was saved.
func (c *controller) submitChange(change []byte) error {
	e, err := evidence.Parse(evidence.Wrap(evidence.KindChange, change))
	if err != nil {
		return err
	}
	if !c.submit(e) {
		return replica.ErrBusy
	}
	return nil
}
