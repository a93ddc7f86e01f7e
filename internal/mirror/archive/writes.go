package archive

import (
	"iter"
	"slices"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// writesIn yields the applications' writes in some blocks.
func writesIn(blocks ...*pb.Block) iter.Seq[*evidence.Entry] {
	return func(yield func(*evidence.Entry) bool) {
		for _, b := range blocks {
			for _, raw := range b.Entries {
				if len(raw) == 0 || evidence.Kind(raw[0]) != evidence.KindWrite {
					continue
				}
				if e, err := evidence.Parse(raw); err == nil && !yield(e) {
					return
				}
			}
		}
	}
}

// serviceTag is that of an application's service, or with no name of the application.
func serviceTag(application, name string) uint32 { return portTag("/"+application, name) }

func nameIn(o *pb.Operation) string { return o.Put.GetName() + o.Remove }

// appendServiceTags adds a pair of tags to an index for each operation.
func appendServiceTags(index []byte, run *pb.CertifiedRun) []byte {
	for e := range writesIn(run.Blocks...) {
		for _, o := range e.Write.Operations {
			index = le.AppendUint32(le.AppendUint32(index, serviceTag(e.Write.Application, "")), serviceTag(e.Write.Application, nameIn(o)))
		}
	}
	return index
}

// outcomesOf returns what came of a run's writes, given the view after it, or nil.
func outcomesOf(run *pb.CertifiedRun, after *view.View) (outcomes []*pb.WriteOutcome) {
	if after == nil {
		return nil
	}
	return fact.Read(after.Tree(), func(r *fact.Reader) []*pb.WriteOutcome {
		for e := range writesIn(run.GetBlocks()...) {
			switch o, kept := r.Outcome(after.Plan().GrantNamed(e.Write.Application).ID, e.Write.Number); {
			case !kept:
			case o.Entry.IsZero(): // A reader that knows no Superseded takes an outcome with no reason for applied.
				outcomes = append(outcomes, &pb.WriteOutcome{Entry: e.ID[:], Superseded: true, Reason: "another write with this key had come between"})
			default:
				outcomes = append(outcomes, &pb.WriteOutcome{Entry: o.Entry[:], Result: o.Result, Operation: uint32(o.Operation), Reason: o.Reason})
			}
		}
		return outcomes
	})
}

// sought returns a block's writes that the search is for.
func (s *search) sought(b block, c content) (found []*pb.LinkEvidence) {
	named := func(o *pb.Operation) bool { return s.req.Service == "" || nameIn(o) == s.req.Service }
	for e := range writesIn(b.Block) {
		if w := e.Write; w.Application == s.req.Application && slices.ContainsFunc(w.Operations, named) {
			one := lookup.Evidence(e, nil, nil)
			if i := slices.IndexFunc(c.outcomes, func(o *pb.WriteOutcome) bool { return slices.Equal(o.Entry, e.ID[:]) }); i >= 0 {
				one.Outcome = c.outcomes[i]
			}
			found = append(found, one)
		}
	}
	return found
}

// writtenIn is changesIn for an application's writes.
func (s *search) writtenIn(r logReader, f frame) (changes []*pb.ArchivedLink, c content, _ error) {
	tags, err := r.index(f)
	if err != nil || !slices.Contains(tags, serviceTag(s.req.Application, s.req.Service)) {
		return nil, c, err
	}
	c, err = r.content(f)
	for _, b := range c.blocks {
		if len(s.sought(b, c)) > 0 {
			changes = append(changes, &pb.ArchivedLink{Version: b.header.Version()})
		}
	}
	return changes, c, err
}
