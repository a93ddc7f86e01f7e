package express

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

const oneWay, voteSize = 10 * time.Millisecond, 130

type packet struct {
	due      time.Time
	position uint64
	bytes    []byte
}

// end is a link, and what is on its way to the other one.
type end struct {
	*Link
	datagrams, stream []packet
	// fate gives the delays of a datagram's copies. While stalled is set the connection brings nothing.
	fate    func(datagram []byte) []time.Duration
	stalled bool

	sentAt []time.Time
	// carried counts the frames that the connection was given, and waits has how long each frame took.
	carried int
	waits   []time.Duration
}

type pair struct {
	testing.TB
	now  time.Time
	ends [2]*end
}

func sound([]byte) []time.Duration { return []time.Duration{oneWay} }
func lost([]byte) []time.Duration  { return nil }

func exporter(seed byte) Exporter {
	return func(_ string, _ []byte, length int) ([]byte, error) {
		secret := make([]byte, length)
		_, err := rand.NewChaCha8([32]byte{seed}).Read(secret)
		return secret, err
	}
}

func newPair(t testing.TB) *pair {
	p := &pair{TB: t, now: time.Unix(1e9, 0)}
	for i := range p.ends {
		e := &end{fate: sound}
		e.Link = must.Get(New(p.now, exporter(1), i == 0, func(_ time.Time, position uint64, frame []byte) {
			e.stream = append(e.stream, packet{p.now.Add(oneWay), position, frame})
			e.carried++
		}))
		p.ends[i] = e
	}
	return p
}

// opened returns a pair whose first end sends by datagrams.
func opened(t testing.TB) (*pair, *end) {
	p := newPair(t)
	e := p.ends[0]
	if p.vote(time.Second); e.Resting() {
		t.Fatal("the datagrams are not used")
	}
	p.pass(time.Second)
	e.carried = 0
	return p, e
}

func payloadOf(number, size int) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(number)), bytes.Repeat([]byte{byte(number)}, size)...)
}

func (p *pair) send(e *end, size int) {
	e.Send(p.now, transport.AppendFrame(nil, payloadOf(len(e.sentAt), size)))
	e.sentAt = append(e.sentAt, p.now)
}

// vote has the first end send a small frame every other millisecond.
func (p *pair) vote(span time.Duration) {
	for range span / (2 * time.Millisecond) {
		p.send(p.ends[0], voteSize)
		p.pass(2 * time.Millisecond)
	}
}

func (p *pair) pass(span time.Duration) {
	for range span / time.Millisecond {
		for i, e := range p.ends {
			e.Flush(p.now, nil, func(datagram []byte) {
				if len(datagram) > MaxDatagram {
					p.Fatalf("a datagram has %d bytes", len(datagram))
				}
				for _, delay := range e.fate(datagram) {
					e.datagrams = append(e.datagrams, packet{due: p.now.Add(delay), bytes: bytes.Clone(datagram)})
				}
			})
			p.deliver(e, p.ends[1-i].Link)
		}
		p.now = p.now.Add(time.Millisecond)
	}
}

// deliver fails unless each frame comes whole, once and in order.
func (p *pair) deliver(e *end, to *Link) {
	take := func(payload []byte) {
		if next := len(e.waits); !bytes.Equal(payload, payloadOf(next, len(payload)-8)) {
			p.Fatalf("frame %d was awaited, and %x came", next, payload[:8])
		}
		e.waits = append(e.waits, p.now.Sub(e.sentAt[len(e.waits)]))
	}
	for ; !e.stalled && len(e.stream) > 0 && !e.stream[0].due.After(p.now); e.stream = e.stream[1:] {
		if f := e.stream[0]; f.position == 0 || to.Carried(p.now, f.position, len(f.bytes)) {
			take(f.bytes[transport.FrameHeaderSize:])
		}
	}
	e.datagrams = slices.DeleteFunc(e.datagrams, func(d packet) bool {
		due := !d.due.After(p.now)
		if due && (!to.Names(d.bytes) || !to.Receive(p.now, d.bytes)) {
			p.Fatal("a true datagram was refused")
		}
		return due
	})
	for {
		payload, ok, err := to.Next(p.now)
		if must.Pass(p, err); !ok {
			return
		}
		take(payload)
	}
}

// longest lets all arrive, and returns the longest wait.
func (p *pair) longest(e *end) time.Duration {
	if p.pass(time.Second); len(e.waits) != len(e.sentAt) {
		p.Fatalf("%d of %d frames came", len(e.waits), len(e.sentAt))
	}
	return slices.Max(e.waits)
}

func TestFramesComeOnceAndInOrderWhateverBecomesOfDatagrams(t *testing.T) {
	resumed := 0
	for seed := range uint64(100) {
		random, p := rand.New(rand.NewPCG(seed, 0)), newPair(t)
		for range 12 {
			for _, e := range p.ends {
				loss, disorder := []float64{0, 0, 0.01, 0.2, 1}[random.IntN(5)], []int{1, 1, 30}[random.IntN(3)]
				e.stalled = random.IntN(5) == 0
				e.fate = func([]byte) (delays []time.Duration) {
					for copies := 1 + random.IntN(20)/19; copies > 0 && random.Float64() >= loss; copies-- {
						delays = append(delays, oneWay+time.Duration(random.IntN(disorder))*time.Millisecond)
					}
					return delays
				}
			}
			for range 200 {
				p.send(p.ends[random.IntN(2)], []int{0, voteSize, 5000, MaxFrame}[min(random.IntN(4), random.IntN(4), random.IntN(40)/12)])
				p.pass(time.Duration(random.IntN(3)) * time.Millisecond)
			}
			if !p.ends[0].Resting() {
				resumed++
			}
		}
		for _, e := range p.ends {
			e.stalled = false
		}
		p.longest(p.ends[0])
		p.longest(p.ends[1])
	}
	if resumed < 20 {
		t.Errorf("datagrams were in use only %d times", resumed)
	}
}

func TestAStalledConnectionHoldsNothingUp(t *testing.T) {
	p, e := opened(t)
	e.stalled, p.ends[1].stalled = true, true
	p.send(e, MaxFrame/2)
	p.vote(time.Second)
	if longest := p.longest(e); longest > oneWay || e.carried > 0 {
		t.Errorf("a frame took %v, and the connection was given %d", longest, e.carried)
	}
}

func TestOnALossyPathALostVoteComesWithTheNext(t *testing.T) {
	p, e := opened(t)
	e.fate = func([]byte) []time.Duration { e.fate = sound; return nil }
	p.vote(time.Second)
	p.longest(e)
	clear(e.waits)
	n := 0
	e.carried = 0
	e.fate = func(d []byte) []time.Duration { n++; return sound(d)[:n%2] }
	p.vote(time.Second + 2*time.Millisecond)
	if longest := p.longest(e); longest > oneWay+2*time.Millisecond || e.carried > 0 {
		t.Errorf("a frame took %v, and the connection was given %d", longest, e.carried)
	}
}

func TestASoundPathGetsEachByteOnce(t *testing.T) {
	p, e := opened(t)
	longest := 0
	e.fate = func(d []byte) []time.Duration { longest = max(longest, len(d)); return sound(d) }
	if p.vote(time.Second); longest >= MaxDatagram-maxPiece+2*voteSize {
		t.Errorf("a datagram for one vote had %d bytes", longest)
	}
}

func TestALostPieceCostsOneRoundTrip(t *testing.T) {
	p, e := opened(t)
	e.fate = func([]byte) []time.Duration { e.fate = sound; return nil }
	p.send(e, 3*maxPiece)
	p.vote(time.Second)
	if longest := p.longest(e); longest > 3*oneWay+2*time.Millisecond || e.Resting() {
		t.Errorf("a frame took %v, and the link rests: %v", longest, e.Resting())
	}
}

// The connection has been idle, and may need some round trips to carry so much.
func TestAFalseAlarmDoesNotWaitForTheConnection(t *testing.T) {
	p, e := opened(t)
	e.stalled, p.ends[1].fate = true, lost
	p.vote(4*oneWay + 2*ackDelay + lateness)
	if p.ends[1].fate = sound; !e.Resting() {
		t.Fatal("it has not missed its acknowledgements")
	}
	p.vote(time.Second)
	if longest := p.longest(e); longest > oneWay {
		t.Errorf("a frame took %v", longest)
	}
}

func TestAFirewallCostsOneDelayInEitherDirection(t *testing.T) {
	for barred := range 2 {
		p, e := opened(t)
		p.ends[barred].fate = lost
		p.vote(10 * time.Second)
		if longest := p.longest(e); longest > 4*oneWay+2*ackDelay+lateness || slices.Max(e.waits[700:]) > oneWay {
			t.Errorf("a frame took %v, and a later one %v", longest, slices.Max(e.waits[700:]))
		}
		p.ends[barred].fate = sound
		if p.vote(time.Second); e.Resting() {
			t.Error("the datagrams are not taken up again")
		}
	}
}

func TestAPathThatLosesLargeDatagramsIsSeldomTried(t *testing.T) {
	p, e := opened(t)
	tries := 0
	e.fate = func(d []byte) []time.Duration {
		if len(d) < MaxDatagram {
			return sound(d)
		}
		tries++
		return nil
	}
	for range 3000 {
		p.send(e, maxPiece)
		p.pass(20 * time.Millisecond)
	}
	if p.longest(e); tries > 60 {
		t.Errorf("%d were lost in a minute", tries)
	}
}

func TestAnEndThatSendsNoDatagramsGetsNoPositions(t *testing.T) {
	p := newPair(t)
	e := p.ends[0]
	e.stalled, p.ends[1].fate = true, lost
	if p.vote(time.Second); len(e.stream) != len(e.sentAt) || slices.ContainsFunc(e.stream, func(f packet) bool { return f.position != 0 }) {
		t.Error("a frame was withheld, or has a position")
	}
}

func TestADeafEndIsSentNoMoreAfterOneWay(t *testing.T) {
	p, e := opened(t)
	e.fate = lost
	p.ends[1].Deafen(p.now)
	p.vote(time.Second)
	if longest := p.longest(e); longest > 2*oneWay+time.Millisecond {
		t.Errorf("a frame took %v", longest)
	}
}

func TestOnlyTheOtherEndsDatagramsOpenAndAReplayDoesNothing(t *testing.T) {
	p, e := opened(t)
	var seen [][]byte
	e.fate = func(d []byte) []time.Duration { seen = append(seen, bytes.Clone(d)); return sound(d) }
	p.vote(100 * time.Millisecond)
	e.fate = sound
	p.longest(e)
	to, stranger := p.ends[1], must.Get(New(p.now, exporter(2), false, nil))
	for i := range seen[0] {
		changed := bytes.Clone(seen[0])
		if changed[i] ^= 1; to.Receive(p.now, changed) || to.Receive(p.now, bytes.Clone(seen[0][:i])) {
			t.Fatalf("it opened when changed or cut at byte %d", i)
		}
	}
	if e.Receive(p.now, bytes.Clone(seen[0])) || stranger.Receive(p.now, bytes.Clone(seen[0])) || bytes.Contains(seen[1], payloadOf(len(e.sentAt)-49, voteSize)) {
		t.Error("it opened for its sender or another connection, or is not sealed")
	}
	heard, nonces := to.heard, map[string]bool{}
	for _, d := range seen {
		nonces[string(d[:clearSize])] = true
		to.Receive(p.now, d)
	}
	if _, ok, _ := to.Next(p.now); ok || to.heard != heard || len(nonces) != len(seen) {
		t.Error("a replay was taken for news, or a nonce was used twice")
	}
}

// A liar holds the keys, and may say anything by either way.
func FuzzALiarCostsBoundedMemory(f *testing.F) {
	f.Add(uint64(3), uint64(1), uint64(0), uint64(2), uint64(1), []byte{0, 0, 0, 1, 7})
	f.Add(uint64(1<<63), uint64(1<<62), ^uint64(0), ^uint64(0)-3, ^uint64(0), []byte{255, 255, 255, 255})
	f.Add(uint64(1), uint64(5), uint64(9), uint64(900), uint64(1<<63-1), make([]byte, maxPiece))
	f.Fuzz(func(t *testing.T, heard, taken, missed, position, carried uint64, data []byte) {
		p := newPair(t)
		liar, to := p.ends[0], p.ends[1]
		for i := range uint64(2 * maxHeld) {
			d := binary.BigEndian.AppendUint64(bytes.Clone(liar.own.name), i+1)
			var plain []byte
			for _, n := range []uint64{heard, taken + i, missed, position + i*uint64(len(data))} {
				plain = binary.BigEndian.AppendUint64(plain, n)
			}
			to.Receive(p.now, liar.own.aead.Seal(d, liar.nonceOf(d), append(plain, data...), liar.own.name))
			p.send(to, 2000)
			to.Flush(p.now, nil, func([]byte) {})
			if i%50 == 49 {
				to.Carried(p.now, carried+i, len(data))
				_, _, _ = to.Next(p.now)
			}
			if to.in.ready.Len() > window || len(to.in.held) > maxHeld || len(to.out.frames) > window/2000 {
				t.Fatalf("it holds %d bytes, %d pieces and %d frames", to.in.ready.Len(), len(to.in.held), len(to.out.frames))
			}
		}
	})
}
