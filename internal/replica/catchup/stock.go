package catchup

import (
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Stock fetches runs for a controller that has no view yet to replay them on, up to as many as a Server holds. For one whose
// disk has no view, it fetches the pieces of one. A liar is passed over, but not reported, since the log has yet to be checked.
type Stock struct {
	follower *Follower
	roster   *cert.Roster
	// have is the end of the runs, without its view.
	have        durable.Head
	begun, bare bool
	runs        []*pb.CertifiedRun
	// size is that of all the runs, and lastSize that of the last.
	size, lastSize int
}

// NewStock returns an empty Stock. See NewFollower.
func NewStock(self ident.Member, roster *cert.Roster, random uint64) *Stock {
	return &Stock{follower: NewFollower(self, random), roster: roster}
}

// Begin says which final block the runs are to follow. The zero header says that the disk has no view, which is the last word.
func (s *Stock) Begin(after cert.Header) {
	if !s.bare {
		bare := after == cert.Header{}
		s.follower.restart(time.Time{})
		s.follower.reached = nil
		*s = Stock{follower: s.follower, roster: s.roster, have: durable.Head{Header: after}, begun: bare || after.Epoch == s.roster.Epoch, bare: bare}
	}
}

// Want raises the target to a commit certificate, if that is valid.
func (s *Stock) Want(now time.Time, c *pb.Certificate) {
	if h, err := cert.ParseHeader(c.GetHeader()); err != nil || h.Height <= s.follower.target.Header.Height {
		return
	}
	if h, err := s.roster.VerifyCommit(c); err == nil {
		s.follower.Want(now, s.roster, h, c)
	}
}

// Receive takes a peer's reply.
func (s *Stock) Receive(now time.Time, from ident.Member, reply *pb.CatchupReply) {
	s.follower.Receive(now, from, reply)
}

// Poll checks the runs that have come, and returns what to ask for.
func (s *Stock) Poll(now time.Time) (requests []Request) {
	for busy := s.begun; busy && s.size < keptBytes; {
		out := s.follower.Poll(now, s.have)
		if a := out.Advance; a != nil {
			s.have = a.Head
			s.add(&pb.CertifiedRun{Blocks: a.Blocks, Certificate: a.Head.Certificate})
		}
		results := make([]Result, len(out.Jobs))
		var working sync.WaitGroup
		for i, job := range out.Jobs {
			working.Go(func() { results[i] = job() })
		}
		working.Wait()
		for _, r := range results {
			s.follower.Done(now, r)
		}
		requests, busy = append(requests, out.Requests...), len(out.Jobs) > 0
	}
	return requests
}

// add joins short runs, since a replay hashes once.
func (s *Stock) add(run *pb.CertifiedRun) {
	size := run.SizeVT()
	s.size += size
	if n := len(s.runs) - 1; n >= 0 && s.lastSize+size <= maxRun && len(s.runs[n].Blocks)+len(run.Blocks) <= MaxRunBlocks {
		run.Blocks, size, s.runs = slices.Concat(s.runs[n].Blocks, run.Blocks), s.lastSize+size, s.runs[:n]
	}
	s.runs, s.lastSize = append(s.runs, run), size
}

// Take has an idle follower go on from a Stock. It checks the runs again, as if a peer had just sent them.
func (f *Follower) Take(now time.Time, s *Stock) {
	if s.bare {
		*f = *s.follower
		f.gained = now
	}
	if len(s.runs) == 0 {
		return
	}
	f.Want(now, s.roster, s.have.Header, s.have.Certificate)
	for _, run := range s.runs {
		end, _ := cert.ParseHeader(run.Certificate.Header) // It has been verified.
		f.runs.offers = append(f.runs.offers, &offer{from: newPeer(f.self, "", false), request: new(request), run: run, end: end})
	}
}
