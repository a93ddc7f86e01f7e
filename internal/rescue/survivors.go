package rescue

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// count finds the survivors among the sources, once the view is known.
func (s *Salvage) count(recovery string, sources []snapshot.Snapshot, locks []lock) {
	roster, old := s.Lineage.Roster(), []string(nil)
	votes := slices.Concat(votesIn(s.Lineage, locks), witnessedIn(roster, sources))
	s.Survivors = map[ident.Member]string{}
	for _, b := range sources {
		switch m := roster.Member(b.Member); {
		case m == nil || b.Memory.GetLost() != "" || b.Seal == "" || b.Recovery != recovery:
		case s.isOldCopy(b, votes):
			old = append(old, m.Name)
		case s.Survivors[b.Member] == "":
			s.sealed = append(s.sealed, &pb.Survivor{Member: uint32(b.Member), Incarnation: b.Memory.GetIncarnation(), Counter: b.Memory.GetCounter(), Running: b.Seal == Running})
			s.Survivors[b.Member] = b.Seal
		}
	}
	outside := roster.N() - roster.Quorum() // the most that a certificate leaves out
	if s.Liars = max(0, len(s.Survivors)-outside-1); len(s.Survivors) > outside {
		return
	}
	doubt := fmt.Sprintf(
		"only %d of the controllers were sealed for this recovery, or gave their evidence, with their memory whole, and it takes %d to be sure of seeing every certified block", len(s.Survivors), outside+1)
	if len(old) > 0 {
		doubt += fmt.Sprintf(" (the other files show that an old copy of a folder was sealed for %s)", strings.Join(old, ", "))
	}
	s.Doubts = slices.Insert(s.Doubts, 0, doubt)
}

// isOldCopy makes the two checks of a disk that a starting controller makes with its peers' help: that it is of
// the incarnation which the view names, and that it knows of every vote of that incarnation which others hold.
func (s *Salvage) isOldCopy(b snapshot.Snapshot, votes []*pb.Vote) bool {
	return !durable.Holds(b.Memory, s.View.Standing(b.Member).Incarnation) || forgets(b, votes)
}

func forgets(b snapshot.Snapshot, votes []*pb.Vote) bool {
	return slices.ContainsFunc(votes, func(v *pb.Vote) bool {
		return ident.Member(v.Member) == b.Member && durable.Holds(b.Memory, v.Stamp.GetIncarnation()) && v.Stamp.GetCounter() > b.Memory.GetCounter()
	})
}

// votesIn returns the votes in the locks, and in the certificates that ended epochs. All have been verified.
func votesIn(l *cert.Lineage, locks []lock) (votes []*pb.Vote) {
	var certificates []*pb.Certificate
	for _, change := range l.Since(0) {
		certificates = append(certificates, change.GetCertificate())
	}
	for _, l := range locks {
		certificates = append(certificates, l.certificate)
	}
	for _, c := range certificates {
		if h, err := cert.ParseHeader(c.GetHeader()); err == nil {
			votes = append(votes, cert.Votes(c, &h)...)
		}
	}
	return votes
}
