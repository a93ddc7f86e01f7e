package delivery

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// What a message costs to read and answer, and what a key or a page in a record's scope adds.
const (
	messageWork evidence.Work = 40
	keyWork     evidence.Work = 8
	pageWork    evidence.Work = 1500
)

// A switch may cause switchRate of work a second, which is a tenth of a core. It may be switchBurst ahead, which
// is a table of 100,000 flows.
const switchRate, switchBurst = 100_000, 2560 * time.Millisecond

// greedyAhead is how far ahead a switch is after a few pages at once.
const greedyAhead = 50 * time.Millisecond

func (s *shard) charge(a *account, work evidence.Work) { a.work.Spend(s.now, int(work), switchRate) }

// Admit charges a switch for a message of that size, which is about to be decoded. If the switch has had more than its
// share it charges nothing, and returns how long the message must wait.
func (c *Core) Admit(now time.Time, sw ident.Switch, size int) (wait time.Duration) {
	s := c.shardOf(sw)
	defer s.enter(now, nil).leave()
	a := s.account(sw)
	if wait = a.work.Ahead(s.now) - switchBurst; wait > 0 {
		return wait
	}
	s.charge(a, messageWork+evidence.Work(size/16)) // At worst, every two bytes are a field.
	return 0
}

// workOf returns what it costs to prove some scopes.
func workOf(scopes []*pb.RecordScope) (work evidence.Work) {
	for _, scope := range scopes {
		work += messageWork + keyWork*evidence.Work(len(scope.GetEnrolments()))
		if scope.GetPorts() != nil || scope.GetFlows() != nil || scope.GetFloors() || scope.GetStandings() {
			work += pageWork
		}
	}
	return work
}
