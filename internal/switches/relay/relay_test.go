package relay

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// mesh runs nodes in steps of a millisecond, which is what a link takes. A port is named after the far node.
type mesh struct {
	now    time.Time
	random *rand.Rand
	boxes  []*box
	loss   float64
	flying []func()
}

type box struct {
	*mesh
	id     int
	node   *Node
	role   Role
	cables map[string]*box
	// answerSize is that of the answers to its polls, each of which repeats the poll.
	answerSize int
	// drops makes it a carrier that hands nothing on.
	drops           bool
	handed, answers int
	// looks counts the calls of Open.
	looks int
}

func newMesh(size int, cables ...[2]int) *mesh {
	m := &mesh{now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 1))}
	for id := range size {
		b := &box{mesh: m, id: id, role: CutOff, answerSize: 1, cables: map[string]*box{}}
		b.node, m.boxes = New(b, m.random), append(m.boxes, b)
	}
	for _, c := range cables {
		m.boxes[c[0]].cables[fmt.Sprint(c[1])], m.boxes[c[1]].cables[fmt.Sprint(c[0])] = m.boxes[c[1]], m.boxes[c[0]]
	}
	m.boxes[0].role = Carrier
	return m
}

func row(size int) *mesh {
	var cables [][2]int
	for i := 1; i < size; i++ {
		cables = append(cables, [2]int{i - 1, i})
	}
	return newMesh(size, cables...)
}

func (m *mesh) run(d time.Duration, eachStep ...func()) {
	for range d.Milliseconds() {
		flying := m.flying
		m.now, m.flying = m.now.Add(time.Millisecond), nil
		for _, do := range slices.Concat(flying, eachStep) {
			do()
		}
		for _, b := range m.boxes {
			b.node.Flush(m.now, b.role, 500*time.Millisecond)
		}
	}
}

func (b *box) Ports() iter.Seq[string] { return slices.Values(slices.Sorted(maps.Keys(b.cables))) }

func (b *box) Open(port string) bool {
	b.looks++
	return b.cables[port] != nil
}

func (b *box) Poll() []byte { return []byte{byte(b.id)} }

func (b *box) Send(port string, f *pb.RelayFrame) {
	raw, far := must.Get((&pb.LinkFrame{Kind: &pb.LinkFrame_Relay{Relay: f}}).MarshalVT()), b.cables[port]
	if len(raw) > 512 {
		panic("a frame is too long")
	}
	if b.random.Float64() >= b.loss {
		b.flying = append(b.flying, func() {
			var frame pb.LinkFrame
			_ = frame.UnmarshalVT(raw)
			far.node.Deliver(b.now, fmt.Sprint(b.id), frame.GetRelay())
		})
	}
}

func (b *box) Hand(p *pb.RelayParcel) {
	if b.handed++; !b.drops && len(p.Content) == 1 && int(p.Content[0]) < len(b.boxes) {
		b.node.HandBack(&pb.RelayParcel{Path: p.Path, Content: bytes.Repeat(p.Content, b.boxes[p.Content[0]].answerSize)})
	}
}

func (b *box) Answered(content []byte) {
	if bytes.Equal(content, bytes.Repeat(b.Poll(), b.answerSize)) {
		b.answers++
	}
}

func TestPollsCrossAsManyLinksAsTheLimitAllows(t *testing.T) {
	m := row(MaxHops + 2)
	m.run(3 * time.Second)
	if last, beyond := m.boxes[MaxHops].answers, m.boxes[MaxHops+1].answers; last == 0 || beyond > 0 {
		t.Fatalf("the last switch has %d answers, and the one beyond it %d", last, beyond)
	}
}

func TestLargestAnswerCrossesLossyLinksWhole(t *testing.T) {
	m := row(3)
	m.loss, m.boxes[2].answerSize = 0.01, receipt.MaxAnswer
	if m.run(time.Minute); m.boxes[2].answers == 0 {
		t.Fatal("no answer came")
	}
}

// All ways from 3 and 4 lead through 2, whose nearest carrier drops everything.
func TestPollsFindTheWayPastANearerLiar(t *testing.T) {
	m := newMesh(7, [2]int{0, 1}, [2]int{1, 5}, [2]int{5, 2}, [2]int{2, 3}, [2]int{3, 4}, [2]int{2, 6})
	m.boxes[6].role, m.boxes[6].drops = Carrier, true
	m.run(3 * time.Minute)
	for _, b := range m.boxes[1:6] {
		if b.answers == 0 {
			t.Errorf("switch %d has no answer", b.id)
		}
	}
}

func TestLoopThatLosesItsWayKnowsIt(t *testing.T) {
	m := newMesh(4, [2]int{0, 1}, [2]int{1, 2}, [2]int{2, 3}, [2]int{3, 1})
	m.run(time.Second)
	m.boxes[0].role = Bystander
	m.run(30 * time.Second)
	for _, b := range m.boxes {
		if b.node.onward(nil, false) != nil {
			t.Errorf("switch %d still has a way", b.id)
		}
	}
}

func star(neighbours int) *mesh {
	var cables [][2]int
	for i := range neighbours {
		cables = append(cables, [2]int{0, i + 1})
	}
	return newMesh(neighbours+1, cables...)
}

func TestWithNoWayAWordCostsNoLookAtEveryLinkAndANewPortStillAsks(t *testing.T) {
	const neighbours = 30
	m := star(neighbours)
	hub, late := m.boxes[0], m.boxes[1]
	hub.role, late.role = CutOff, Carrier
	delete(hub.cables, "1")
	m.run(time.Second, func() { m.boxes[2].Send("0", &pb.RelayFrame{Way: &pb.RelayWay{Asks: true}}) })
	if hub.looks > 1000+10*neighbours {
		t.Errorf("1000 words cost %d looks", hub.looks)
	}
	hub.cables["1"] = late
	if m.run(2 * sayAgain); hub.answers == 0 {
		t.Error("the new port's way is not used")
	}
}

func TestNeighboursThatAreServedAgainAreToldOfNoMoreWays(t *testing.T) {
	m := row(2)
	m.boxes[0].role = CutOff
	m.run(time.Second)
	m.boxes[0].role, m.boxes[1].role = Carrier, Bystander
	if m.run(time.Second); m.boxes[0].node.Asked(m.now) || m.boxes[1].node.Asked(m.now) {
		t.Error("one of them still counts as asking")
	}
}

func TestFloodIsBoundedAndStarvesNoSwitchOnItsWay(t *testing.T) {
	m := row(4)
	m.run(time.Second)
	liar, carrier := m.boxes[3], m.boxes[0]
	m.boxes[1].answers, m.boxes[2].answers = 0, 0
	m.run(10*time.Second, func() {
		liar.Send("2", &pb.RelayFrame{Way: &pb.RelayWay{Hops: 1}})
		l := liar.node.link("2")
		for range 10 {
			l.polls.out.add(&pb.RelayParcel{Content: []byte("junk")})
		}
		for number := uint32(0); number < 3 && len(l.answers.out.waiting) < backlog; number++ {
			l.answers.out.add(&pb.RelayParcel{Path: []uint32{number}, Content: make([]byte, 64<<10)})
		}
	})
	if near, far := m.boxes[1].answers, m.boxes[2].answers; carrier.handed > 12*linkPolls || near < 9 || far < 9 {
		t.Fatalf("%d polls were handed on, and the honest switches have %d and %d answers", carrier.handed, near, far)
	}
}

func TestNeighboursThatTakeNothingFillBoundedMemory(t *testing.T) {
	const neighbours = 64
	m := star(neighbours)
	m.run(100 * time.Millisecond)
	m.loss = 1
	carrier, content := m.boxes[0].node, make([]byte, receipt.MaxAnswer)
	for _, l := range carrier.links {
		m.run(time.Millisecond, func() { carrier.HandBack(&pb.RelayParcel{Path: []uint32{l.number}, Content: content}) })
	}
	if carrier.memory < maxMemory/2 || carrier.memory > maxMemory+2*receipt.MaxAnswer {
		t.Fatalf("it holds %d bytes", carrier.memory)
	}
	if m.run(5 * time.Second); carrier.memory > 0 {
		t.Fatalf("it still holds %d bytes", carrier.memory)
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(must.Get((&pb.RelayFrame{Stream: 1, Data: []byte{0, 0, 0, 3, 0x12, 1, 9}}).MarshalVT()), must.Get((&pb.RelayFrame{Way: &pb.RelayWay{Hops: 1 << 31, Asks: true}}).MarshalVT()))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		m := row(3)
		m.run(10 * time.Millisecond)
		for _, raw := range [][]byte{first, second} {
			if frame := new(pb.RelayFrame); frame.UnmarshalVT(raw) == nil {
				m.boxes[1].node.Deliver(m.now, "2", frame)
			}
			m.run(2 * time.Millisecond)
		}
		m.boxes[1].answers = 0
		if m.run(1200 * time.Millisecond); m.boxes[1].answers == 0 {
			t.Fatal("one neighbour's frames cut the switch off from the other")
		}
	})
}
