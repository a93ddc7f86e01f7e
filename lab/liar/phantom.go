package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const phantomEvery = 25 * time.Millisecond

// phantom says that it holds every batch that it hears of, and serves none when asked. It also acks batches of
// its own that it sends to nobody. The aim is a cut that names data which nobody can get. And it acks a twin
// of each honest batch, so that voters would drop the true branch along with the twin's.
type phantom struct {
	heard []lanes.ID
	next  time.Time
}

func (a *phantom) hear(s *scene, e replica.Event) replica.Event {
	r, _ := e.(replica.Received)
	if s.inTerm(r.Message).GetFetch() != nil {
		s.acted(workload.Phantom, "fetch")
		return nil
	}
	for _, id := range s.acked(r.Message) {
		if id.Owner == r.From {
			// The twin does not exist. It is shorter and starts later, and so ends at the same position.
			twin := id
			twin.From.End, twin.Length = id.From.End+1, id.Length-1
			if a.heard = append(a.heard, id); twin.Length >= lanes.MinLength {
				a.heard = append(a.heard, twin)
			}
		}
	}
	return e
}

func (a *phantom) speak(s *scene) {
	if branch := s.lane.branch; s.every(phantomEvery, &a.next) && len(branch) > 0 {
		digest := ident.Sum([]byte(s.now.String()))
		a.heard = append(a.heard, lanes.ID{Owner: s.Signer.ID, From: branch[0], Length: lanes.MinLength, Digest: digest})
	}
	if len(a.heard) > 0 {
		s.ack(a.heard...)
		s.acted(workload.Phantom, "ack")
	}
	a.heard = nil
}
