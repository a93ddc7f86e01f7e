package express

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/backoff"
)

const (
	// firstPosition leaves 0 for a frame that has none.
	firstPosition = 1
	// repeated is the most bytes that a datagram says again: a vote, and the acks that go with it. That doubles
	// the votes' bandwidth, so it is done only for repeatFor after a loss.
	repeated, repeatFor = 256, time.Minute
	// lateness is how long the other end may be busy before its acknowledgement is late.
	lateness = 30 * time.Millisecond
	// mostTrip bounds the round trip that is allowed for.
	mostTrip = 300 * time.Millisecond
	// A rest is twice as long as the last, unless the datagrams have worked for provenAfter in between.
	leastRest, mostRest, provenAfter = 50 * time.Millisecond, 5 * time.Second, 200 * time.Millisecond
)

type frame struct {
	at       time.Time
	position uint64
	bytes    []byte
}

func (f frame) end() uint64 { return f.position + uint64(len(f.bytes)) }

// sender chooses each frame's way. Its durations count from the link's beginning.
type sender struct {
	carry Carrier
	// frames are those that go by datagrams, and are not acknowledged.
	frames []frame
	// The other end has taken all before taken, the connection has been given all before carried, and nothing before flushed is waiting.
	taken, carried, flushed, end uint64
	// trip is about the least round trip of late.
	trip time.Duration
	// lost is when the other end last missed some bytes.
	lost time.Time

	// A rest ends when the other end has heard a datagram from after wakes, and has taken all before owed.
	resting bool
	wakes   time.Duration
	owed    uint64
	// rested is the length of the last rest, and resumed is when it ended.
	rested  time.Duration
	resumed time.Time
}

// newSender begins with a rest, so that no datagram overtakes the frames that have no position.
func newSender(carry Carrier) sender {
	return sender{carry: carry, carried: firstPosition, flushed: firstPosition, end: firstPosition, resting: true, owed: firstPosition + 1, trip: mostTrip}
}

// send takes a frame. Sent is the time of the newest datagram, here and below.
func (s *sender) send(now time.Time, sent time.Duration, bytes []byte) {
	f := frame{now, s.end, bytes}
	if len(bytes) > MaxFrame || f.end()-s.taken > window {
		s.rest(now, sent)
	}
	if s.end = f.end(); s.resting {
		s.carry(now, f.position, bytes)
		s.carried, s.flushed = s.end, s.end
	} else {
		s.frames = append(s.frames, f)
	}
}

// rest gives the connection all that is not acknowledged.
func (s *sender) rest(now time.Time, sent time.Duration) {
	if s.resting {
		return
	}
	for _, f := range s.frames {
		s.carry(f.at, f.position, f.bytes)
	}
	if now.Sub(s.resumed) > provenAfter {
		s.rested = 0
	}
	s.rested = backoff.Doubling{First: leastRest, Longest: mostRest}.Next(s.rested)
	s.frames, s.carried, s.flushed = nil, s.end, s.end
	s.resting, s.wakes, s.owed = true, sent+s.rested, s.end
}

// deadline returns when the oldest frame's acknowledgement is late, if any is awaited.
func (s *sender) deadline() (time.Time, bool) {
	if len(s.frames) == 0 {
		return time.Time{}, false
	}
	return s.frames[0].at.Add(s.trip*3/2 + ackDelay + lateness), true
}

// hear takes the other end's newest word, which came when the link was that old.
func (s *sender) hear(now time.Time, age, sent time.Duration, w word) {
	if w.heard <= 0 || w.heard > sent || w.taken > s.flushed {
		return
	}
	const rise = 64 // A longer path is believed by degrees.
	sample := max(age-w.heard, 0)
	s.trip, s.taken = min(sample, s.trip+(sample-s.trip)/rise, mostTrip), max(s.taken, w.taken)
	n := 0
	for n < len(s.frames) && s.frames[n].end() <= s.taken {
		n++
	}
	s.frames = slices.Delete(s.frames, 0, n)
	switch {
	case w.missed > s.carried:
		s.lost = now
		s.rest(now, sent)
	case s.resting && w.heard > s.wakes && s.taken >= s.owed:
		s.resting, s.resumed = false, now
	}
}

// flush returns the position from which to send datagrams, up to the end.
func (s *sender) flush(now time.Time) uint64 {
	from := s.flushed
	for _, f := range slices.Backward(s.frames) {
		if f.position+repeated < s.flushed || now.Sub(s.lost) > repeatFor {
			break
		}
		from = min(from, f.position)
	}
	s.flushed = s.end
	return from
}

// appendPiece appends one datagram's worth of bytes from a position on.
func (s *sender) appendPiece(b []byte, from uint64) []byte {
	first := len(s.frames)
	for first > 0 && s.frames[first-1].end() > from {
		first--
	}
	for _, f := range s.frames[first:] {
		if f.position >= from+maxPiece {
			break
		}
		b = append(b, f.bytes[max(from, f.position)-f.position:min(from+maxPiece, f.end())-f.position]...)
	}
	return b
}
