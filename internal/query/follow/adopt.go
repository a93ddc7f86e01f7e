package follow

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Step leads from one final version to a later one.
type Step struct {
	From, To durable.Head
	// Run is nil after a leap.
	Run *pb.CertifiedRun
	// Differences has those of each version after From.
	Differences [][]*pb.Difference
}

// adopt gives what has been checked to the follower's owner, the watchers and the readers.
func (f *Follower) adopt(a *catchup.Advance) error {
	step := Step{From: f.have, To: a.Head}
	// From now on there may be watchers, who need every block.
	f.have, f.catchup.PreferBlocks, f.catchup.Patience = a.Head, true, f.config.Patience
	f.aimAtLeast(a.Head)
	f.witness.See(a.Head.Certificate)
	if a.Blocks == nil {
		f.dropTail(f.tail, 0)
		f.series = lookup.Series{}
		f.postpone(a.Head.Header, func() { f.leap(a.Head) })
		return f.config.Advanced(step)
	}
	step.Run = &pb.CertifiedRun{Blocks: a.Blocks, Certificate: a.Head.Certificate}
	made := make([]*versions.Version, len(a.Blocks))
	var updates []news
	before := step.From.View
	for i, proof := range versions.Proofs(step.Run) {
		after := a.Views[i]
		header, _ := cert.ParseHeader(a.Blocks[i].Header) // It has been checked.
		made[i] = &versions.Version{View: after, Header: header, Block: a.Blocks[i], Proof: proof}
		if header.Closing == 0 {
			u := news{newUpdate(&header), slices.Collect(f.series.Next(before, after, f.config.Flows))}
			updates, step.Differences = append(updates, u), append(step.Differences, u.differences)
		}
		before = after
	}
	if err := f.config.Advanced(step); err != nil {
		return err
	}
	f.postpone(a.Head.Header, func() {
		f.Ring.Add(time.Now(), made...) // A watcher may read the version that it is told of.
		for _, feed := range f.feeds {
			feed.add(updates)
		}
	})
	return nil
}

// leap moves to a version without passing through those before it.
func (f *Follower) leap(head durable.Head) {
	if v := versions.Of(head, f.Ring.Lineage()); v != nil {
		f.Ring.Add(time.Now(), v)
	}
	for _, feed := range f.feeds {
		feed.restart(newUpdate(&head.Header))
	}
}
