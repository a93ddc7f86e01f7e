package archive

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// reportsIn is changesIn for loose blocks, which have no index. It returns those with a report on the port, or on the one
// that the plan then wired it to.
func (s *search) reportsIn(r logReader, f frame) (reported []*pb.ArchivedLink, _ content, _ error) {
	c, err := r.content(f)
	for _, b := range c.blocks {
		link, err := s.linkAt(b.header.Version())
		if err != nil {
			return nil, c, err
		}
		if slices.ContainsFunc(b.Entries, func(raw []byte) bool {
			e, err := evidence.Parse(raw)
			return err == nil && e.Report != nil && lookup.Evidence(e, link, s.plan) != nil
		}) {
			reported = append(reported, &pb.ArchivedLink{Version: b.header.Version(), Link: link})
		}
	}
	return reported, c, err
}

// searchedInPart notes versions of which only the reports were searched. A restart or a drain may have changed the link too.
func (s *search) searchedInPart(first, last uint64) {
	if n := len(s.page.Missing) - 1; n >= 0 && s.page.Missing[n].BlocksOnly && s.page.Missing[n].First == last+1 {
		s.page.Missing[n].First = first
	} else if first <= last {
		s.page.Missing = append(s.page.Missing, &pb.VersionRange{First: first, Last: last, BlocksOnly: true})
	}
}
