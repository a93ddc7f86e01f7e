package dispatch

import (
	"hash/maphash"
	"maps"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/backoff"
	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A switch has resendAfter and resendTrips round trips to report a change, before it is sent the same again.
	resendAfter, resendTrips = 100 * time.Millisecond, 4
	// Each repeat doubles the pause, since it is mostly the report that is late. The longest is less than a decision waits for a switch to ask.
	longestPause = 1600 * time.Millisecond
)

// sent is what each switch was lately sent. Every round repeats a change until the view shows it made.
type sent map[ident.Switch]sending

type sending struct {
	digest uint64
	at     time.Time
	pause  time.Duration
}

var digestSeed = maphash.MakeSeed()

// digestsOf takes changes that have no salt yet.
func digestsOf(changes map[ident.Switch]*pb.RuleChange) map[ident.Switch]uint64 {
	digests := make(map[ident.Switch]uint64, len(changes))
	for sw, change := range changes {
		raw, _ := change.MarshalVT() // It never fails.
		digests[sw] = maphash.Bytes(digestSeed, raw)
	}
	return digests
}

func (d *Dispatcher) send(now time.Time, r *round, certificate *pb.DecisionSeal, recent sent) {
	maps.DeleteFunc(recent, func(_ ident.Switch, s sending) bool { return now.Sub(s.at) > 2*s.pause })
	var due []ident.Switch
	for sw, digest := range r.digests {
		pause := resendAfter + resendTrips*r.trip
		if last, has := recent[sw]; has && last.digest == digest {
			if now.Sub(last.at) <= last.pause {
				continue
			}
			pause = max(pause, backoff.Doubling{Longest: longestPause}.Next(last.pause))
		}
		recent[sw], due = sending{digest, now, pause}, append(due, sw)
	}
	cores.Spread(len(due), func(i int) {
		d.config.Decide(due[i], certificate.Version, func() *pb.Decision { return r.set.Prove(due[i], certificate) })
	})
}
