package liar

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// falseEvery spaces the false versions, so that most of the wrong routes name a true root.
	falseEvery = 100 * time.Millisecond
	remembered = 64
)

// falseReceipts is the part of bad-route that is told to switches. It passes its driver the newest
// version again, with a report saved in it that is still under way. The gateway then gives a
// receipt whose Merkle proof is right, under signatures that were made for the true root.
type falseReceipts struct {
	// arrived holds the newest reports. A switch may have several under way, and only its oldest can be saved next.
	arrived []*evidence.Entry
	next    time.Time
}

func (a *falseReceipts) hear(_ *scene, e replica.Event) replica.Event {
	if s, ok := e.(replica.Submitted); ok && s.Entry.Report != nil {
		a.arrived = append(a.arrived[max(len(a.arrived)-remembered, 0):], s.Entry)
	}
	return e
}

func (a *falseReceipts) speak(s *scene) {
	head := s.certified
	if head.Certificate == nil || s.now.Before(a.next) {
		return
	}
	i := slices.IndexFunc(a.arrived, func(e *evidence.Entry) bool { return e.Report.Follows(head.View.Position(e.Report.Switch)) })
	if i < 0 {
		return
	}
	e, editor := a.arrived[i], head.View.Edit()
	a.arrived = slices.Delete(a.arrived, i, i+1)
	if editor.Apply(e, head.Header.Time) != nil {
		return
	}
	head.View = editor.Finish(head.View.Version(), head.Header.Time)
	head.Header.Root = head.View.Root()
	head.Certificate = &pb.Certificate{Kind: head.Certificate.Kind, Header: head.Header.Bytes(), Votes: head.Certificate.Votes, Roster: head.Certificate.Roster}
	s.out.Saved = append(slices.Clip(s.out.Saved), replica.Commit{
		Head: head, Blocks: []*pb.Block{{Header: head.Certificate.Header, Entries: [][]byte{e.Raw}}}, Switches: []ident.Switch{e.Report.Switch},
	})
	a.next = s.now.Add(falseEvery)
	s.acted(workload.BadRoute, "receipt")
}
