// Package durable defines what a controller must remember across a restart, and
// how the records of its log fold into that. It touches no disk.
package durable

import (
	"cmp"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Head is a final version, held whole.
type Head struct {
	View   *view.View
	Header cert.Header
	// Certificate is nil for an anchor.
	Certificate *pb.Certificate
}

// Founding returns the head and the lineage that a cluster starts from.
func Founding(p *plan.Plan) (Head, *cert.Lineage) {
	v := view.Genesis(p)
	return Head{View: v, Header: cert.Anchor(p.Roster().Epoch, v.Version(), v.Time(), v.Root())}, cert.NewLineage(p.Roster())
}

// Compare orders the headers of final blocks and anchors, by epoch and then height.
func Compare(a, b *cert.Header) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Height, b.Height))
}

// Enter returns the anchor of the lineage's newest epoch if h is the version
// that it starts from, or that its recovery was made from. Otherwise it returns h.
func (h Head) Enter(l *cert.Lineage) Head {
	anchor, known := l.Anchor()
	if !known || h.Header.Epoch >= anchor.Epoch {
		return h
	}
	v := h.View
	if recoveredFrom(l, &h.Header) {
		if recovered, err := v.Recover(l.Roster().Raw); err == nil {
			v = recovered.At(anchor.Height, anchor.Time)
		}
	}
	if v.Version() != anchor.Height || v.Root() != anchor.Root {
		return h
	}
	return Head{View: v.At(anchor.Height, anchor.Time), Header: anchor}
}

// recoveredFrom reports whether the newest epoch's order may have been made from a block's view.
func recoveredFrom(l *cert.Lineage, h *cert.Header) bool {
	anchor, _ := l.Anchor()
	last, _ := l.RecoveredFrom(h.Epoch)
	return l.IsOrdered(anchor) && (*h == last || h.Version() == l.LastKept(anchor.Epoch-1))
}

// Certified returns the head in a form that has a certificate, if there is one. The anchor that follows a
// change of members is the version that ended the epoch before, and the lineage holds the proof of that.
func (h Head) Certified(l *cert.Lineage) Head {
	if l.IsAnchor(h.Header) {
		c := l.Since(h.Header.Epoch - 1)[0].GetCertificate()
		if last, err := cert.ParseHeader(c.GetHeader()); err == nil {
			return Head{View: h.View, Header: last, Certificate: c}
		}
	}
	return h
}

// State is all that a controller keeps. Nothing that it points to may be changed.
type State struct {
	// Head may be of an older epoch than Lineage's newest.
	Head    Head
	Lineage *cert.Lineage
	Memory  *pb.Memory
	// TermEnd is the highest of the newest epoch, or nil.
	TermEnd *pb.TermEnd
	// Lock is the highest lock or commit certificate of the newest epoch, or nil.
	Lock *pb.Certificate
	// Prepared is the controller's own newest prepare vote of the newest epoch and its present incarnation, or nil.
	Prepared *pb.Vote
	// Blocks are those stored above Head, forks and unattached ones included, by height.
	Blocks []*pb.Block
	// Awaited marks a checkpoint that the controller cannot vote without. It is not stored.
	Awaited bool
}

// Records restates everything but Head and Lineage.
func (s *State) Records() []*pb.Record {
	var records []*pb.Record
	if s.Memory != nil {
		records = append(records, &pb.Record{Kind: &pb.Record_Memory{Memory: s.Memory}})
	}
	if s.TermEnd != nil {
		records = append(records, &pb.Record{Kind: &pb.Record_TermEnd{TermEnd: s.TermEnd}})
	}
	for _, b := range s.Blocks {
		records = append(records, &pb.Record{Kind: &pb.Record_Block{Block: b}})
	}
	if s.Lock != nil {
		records = append(records, &pb.Record{Kind: &pb.Record_Lock{Lock: s.Lock}})
	}
	if s.Prepared != nil {
		records = append(records, &pb.Record{Kind: &pb.Record_Vote{Vote: s.Prepared}})
	}
	return records
}

// Holds reports whether a disk's memory is that of an incarnation, under either of its names.
func Holds(m *pb.Memory, incarnation uint64) bool {
	return incarnation == m.GetIncarnation() || incarnation != 0 && incarnation == m.GetAlias()
}

// Forget marks the state's promises as not to be relied on, for the reason given.
func (s *State) Forget(why string) {
	s.Memory = &pb.Memory{Incarnation: s.Memory.GetIncarnation(), Counter: s.Memory.GetCounter(), Lost: why, Fork: s.Memory.GetFork(), Beginning: s.Memory.GetBeginning()}
}
