// Package lag tells a message that is late from one that is lost. It is pure, and counts time in heartbeats.
//
// A copy of a message that is only late lengthens the queue that made it late, so a network that was full once would
// stay full. Pings wait in the same queues. So nothing is sent again, and nothing is asked for that may be on its
// way, sooner than the peer's answers to pings allow. A peer that answers within a heartbeat is never waited for, and a
// liar that answers late puts off only what it would be sent or asked itself.
package lag

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Lag is the number of pings, of a heartbeat ago or earlier, that were sent after the newest that a peer has answered.
type Lag int

// Most bounds a lag, so that a peer whose answers are all lost is still sent things now and then.
const Most Lag = 31

// Patience returns how many heartbeats must pass before a message counts as lost. It is a power of two. With any lag it
// is at least four round trips, since a batch takes three to become final.
func (l Lag) Patience() int {
	if l == 0 {
		return 1
	}
	return 4 << bits.Len(uint(l)) //nolint:gosec // It is not negative.
}

// Lags holds the peers' lags. One that is not listed has none.
type Lags map[ident.Member]Lag

// Quorum returns the lag within which enough peers answer to make a quorum with this controller. Liars cannot lengthen it.
func (l Lags) Quorum(quorum int) Lag {
	if sorted := slices.Sorted(maps.Values(l)); len(sorted) >= quorum-1 {
		return sorted[quorum-2]
	}
	return 0
}

// Sent holds the heartbeat in which one message last went to each peer. The zero value is ready for use.
type Sent map[ident.Member]int

// Pending reports whether the message, or its answer, may still be on its way.
func (s Sent) Pending(peer ident.Member, now int, lags Lags) bool {
	at, sent := s[peer]
	return sent && now-at < lags[peer].Patience()
}

// Add notes that the message goes to a peer.
func (s *Sent) Add(peer ident.Member, now int) {
	if *s == nil {
		*s = Sent{}
	}
	(*s)[peer] = now
}

// Search says whom to ask for something that is missing.
type Search struct {
	// Began is the heartbeat in which it was first missed.
	Began int
	asked Sent
}

// Next returns up to most of the holders, to be asked now. Call it once in a heartbeat. Those that lag are asked one by
// one, a round trip apart. Even the first waits for one, as what is missing is then most likely in a queue.
// A lag of one is not waited for, since distance alone gives that.
func (s *Search) Next(now int, holders []ident.Member, most int, lags Lags) (ask []ident.Member) {
	turn := 1
	for peer := range s.asked {
		if lags[peer] > 0 && s.asked.Pending(peer, now, lags) {
			turn++
		}
	}
	for _, peer := range holders {
		if len(ask) == most || slices.Contains(ask, peer) {
			continue
		}
		if lag := int(lags[peer]); lag > 0 {
			if lag > 1 && now-s.Began < turn*(lag+1) || s.asked.Pending(peer, now, lags) {
				continue
			}
			turn++
		}
		s.asked.Add(peer, now)
		ask = append(ask, peer)
	}
	return ask
}
