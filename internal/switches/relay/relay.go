// Package relay lets a switch that reaches no controller talk to one over its links. It is a pure state machine.
//
// The switch signs a poll, which holds all that it has to say. Neighbours hand that on until one has a controller, and the
// answer comes back the same way. Nobody on the way keeps state for a poll, reads it or is believed: a poll is signed,
// and an answer holds only what proves itself. A liar can drop, delay, repeat and read them.
//
// # Ways
//
// A switch that is cut off asks on every link how many hops the neighbour is from a controller, other than by that link. It
// sends its own polls on each link that has a way, in turn, so a liar's claim to be near wins it nothing. It hands
// on those of others by the shortest way, and some of them by any. While nobody asks, nothing is sent. A switch that is
// served again declines a carrier's way, which ends its asking.
//
// # Bounds
//
// Each link has a rate for polls and one for answers, and the node a rate and a bound on memory for all links
// together. What does not fit is dropped, and the switch that polled tries again less and less often.
package relay

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/process/backoff"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// MaxHops is the most links that a poll crosses.
	MaxHops = receipt.MaxRelayHops
	// framing is more than a parcel adds to its content.
	framing = 6 * MaxHops
	// backlog is how much may wait on a stream for a further parcel to join it. A small one may also join the largest.
	backlog, smallParcel = 256 << 10, 4 << 10
	// Once all streams hold maxMemory, none takes on more than smallPipe.
	maxMemory, smallPipe = 16 << 20, 64 << 10

	// A link may bring linkPolls polls a second, and all links nodePolls.
	linkPolls, nodePolls = 500, 1000
	// hopReserve is the part of either allowance that each hop keeps from the polls which have come further.
	hopReserve = 2

	// A switch says its way again after sayAgain, and then at four times the interval, up to sayLimit. One that does
	// not ask stops after sayTimes. No two words on a link are closer than sayGap.
	sayAgain, sayLimit, sayGap, sayTimes = 250 * time.Millisecond, 16 * time.Second, 50 * time.Millisecond, 3
	// askLasts is how long a neighbour is told of changes after it has asked.
	askLasts = 5 * sayLimit / 2

	// A link gets no further poll for answerWithin, unless the last is answered. That doubles, up to answerLimit,
	// with each miss beyond the two that lying homes may cause.
	answerWithin, answerLimit = 300 * time.Millisecond, 8 * time.Second
	// One poll in exploreEvery may leave the shortest way.
	exploreEvery = 4
)

// Role is a switch's part in relaying.
type Role uint8

const (
	// Bystander switches neither need a way nor offer one.
	Bystander Role = iota
	// Carrier switches are served by a controller, and hand it their neighbours' polls.
	Carrier
	// CutOff switches poll, and hand on the polls of others.
	CutOff
)

// Switch is what a Node needs of the switch that it runs on.
type Switch interface {
	// Ports yields the ports that may carry parcels, and Open reports whether a port is among them.
	Ports() iter.Seq[string]
	Open(port string) bool
	// Poll returns a new encoded pb.SignedPoll, of at most receipt.MaxPoll bytes.
	Poll() []byte
	// Send puts a frame on a link, and keeps none of it.
	Send(port string, frame *pb.RelayFrame)
	// Hand gives a poll to a controller.
	Hand(*pb.RelayParcel)
	// Answered takes what claims to be the answer to one of the switch's own polls.
	Answered(content []byte)
}

// Node is one switch's part in relaying. One goroutine drives it.
type Node struct {
	sw     Switch
	random *rand.Rand
	role   Role
	// links has those on which either end has asked for a way, in the order in which they get the next polls.
	links []*link
	named map[string]*link
	// numbered counts the links that there have been.
	numbered uint32
	polls    *rate.Limiter
	// memory is what the streams held at the last Flush.
	memory   int
	polledAt time.Time
	// restUntil is set while the node has no way and no parcel. Until then only a port that has opened could give it work.
	// wake is what the last Flush before that returned.
	restUntil, wake time.Time
}

type link struct {
	port   string
	number uint32
	// hops is the neighbour's way, and askedAt when it last wanted this end's.
	hops    uint32
	askedAt time.Time
	// said is this end's way as last sent, at saidAt and for the says-th time. owed says that the neighbour waits for it.
	said   uint32
	saidAt time.Time
	says   int
	owed   bool

	polls, answers pipe
	brings         *rate.Limiter
	// These are of the switch's own polls: the next turn, the misses in a row, and when the last went and until when it is waited for.
	turn              uint32
	misses            int
	polledAt, awaited time.Time
}

// New returns a bystander.
func New(sw Switch, random *rand.Rand) *Node { return &Node{sw: sw, random: random} }

func pollLimiter(perSecond rate.Limit) *rate.Limiter {
	return rate.NewLimiter(perSecond, hopReserve*MaxHops+int(perSecond)/4)
}

func (n *Node) link(port string) *link {
	if n.named == nil { // Most switches never relay.
		n.named, n.polls = map[string]*link{}, pollLimiter(nodePolls)
	}
	l := n.named[port]
	if l == nil {
		n.numbered++
		l = &link{
			port: port, number: n.numbered, turn: n.random.Uint32() >> 16, brings: pollLimiter(linkPolls),
			polls: newPipe(receipt.MaxPoll+framing, pollRate), answers: newPipe(receipt.MaxAnswer+framing, answerRate),
		}
		n.named[port], n.links = l, append(n.links, l)
	}
	return l
}

// Asked reports whether a neighbour has lately asked for a way.
func (n *Node) Asked(now time.Time) bool {
	return slices.ContainsFunc(n.links, func(l *link) bool { return l.asks(now) })
}

func (l *link) asks(now time.Time) bool { return now.Sub(l.askedAt) < askLasts }

// Deliver takes a frame from a neighbour, and may keep it.
func (n *Node) Deliver(now time.Time, port string, f *pb.RelayFrame) {
	if !n.sw.Open(port) {
		return
	}
	l := n.link(port)
	if way := f.Way; way != nil {
		if n.role == CutOff {
			l.hops = way.Hops
		}
		if way.Asks {
			l.askedAt, l.owed = now, l.said != 0
		} else if way.Hops <= 1 { // Only a switch that is not cut off says that.
			if l.askedAt = (time.Time{}); way.Hops == 1 && n.role != CutOff {
				n.sw.Send(port, &pb.RelayFrame{Way: new(pb.RelayWay)})
			}
		}
	}
	// When all controllers are down every neighbour asks, and each word must not cost a look at every link.
	if n.role == Carrier || l.hops > 0 || f.SizeVT() > (&pb.RelayFrame{Way: f.Way}).SizeVT() {
		n.restUntil = time.Time{}
	}
	p := &l.polls
	if f.Answers {
		p = &l.answers
	}
	if p.out.acknowledged(f.TakenStream, f.Taken); n.full(p) && len(p.in.partial) > smallPipe {
		p.in.stream, p.in.partial = 0, nil
	}
	if f.Answers && len(p.in.partial) > smallParcel && !l.awaited.IsZero() && l.awaited.Sub(now) < answerWithin && now.Sub(l.polledAt) < answerLimit/2 {
		l.awaited = now.Add(answerWithin) // Another poll would bring a copy of what is arriving.
	}
	for _, parcel := range p.in.take(now, f) {
		switch {
		case !f.Answers:
			n.handOn(now, l, parcel)
		case l.hops == 0:
		case len(parcel.Path) > 0:
			n.HandBack(parcel)
		default:
			l.misses, l.awaited = 0, time.Time{}
			n.sw.Answered(parcel.Content)
		}
	}
}

func (n *Node) full(p *pipe) bool { return n.memory > maxMemory && p.size() > smallPipe }

func (n *Node) queue(p *pipe, parcel *pb.RelayParcel) {
	room := backlog
	n.restUntil = time.Time{}
	if len(parcel.Content) <= smallParcel {
		room += p.in.largest
	}
	if p.out.size() < room && (n.memory <= maxMemory || p.size()+len(parcel.Content) <= smallPipe) {
		p.out.add(parcel)
	}
}

// handOn passes a neighbour's poll towards a controller.
func (n *Node) handOn(now time.Time, from *link, p *pb.RelayParcel) {
	from.askedAt = now
	// A liar cannot make its polls seem to come from nearer than it is, so its flood leaves room for those that do.
	reserve := float64(1 + hopReserve*len(p.Path))
	if len(p.Path) == MaxHops || len(p.Content) > receipt.MaxPoll || from.brings.TokensAt(now) < reserve || n.polls.TokensAt(now) < reserve {
		return
	}
	from.brings.AllowN(now, 1)
	n.polls.AllowN(now, 1)
	// A new message leaves out whatever else the neighbour put in.
	p = &pb.RelayParcel{Path: append(p.Path, from.number), Content: p.Content, Explores: p.Explores, Turn: p.Turn}
	if n.role == Carrier {
		n.sw.Hand(p)
	} else if to := n.onward(from, p.Explores && n.random.IntN(2) == 0); to != nil {
		n.queue(&to.polls, p)
	} else {
		from.owed = true // It has missed that the way is gone.
	}
}

// onward returns the link with the shortest way, or with any, other than one.
func (n *Node) onward(not *link, anyWay bool) (best *link) {
	ways := 0
	for _, l := range n.links {
		if l == not || l.hops == 0 {
			continue
		}
		if ways++; best == nil || anyWay && n.random.IntN(ways) == 0 || !anyWay && l.hops < best.hops {
			best = l
		}
	}
	return best
}

// HandBack passes an answer towards the switch that polled.
func (n *Node) HandBack(p *pb.RelayParcel) {
	last := len(p.GetPath()) - 1
	if last < 0 || last >= MaxHops || len(p.Content) > receipt.MaxAnswer {
		return
	}
	if i := slices.IndexFunc(n.links, func(l *link) bool { return l.number == p.Path[last] }); i >= 0 {
		n.queue(&n.links[i].answers, &pb.RelayParcel{Path: p.Path[:last], Content: p.Content})
	}
}

// Hurry has the next poll go at once, as it has something new to say.
func (n *Node) Hurry() {
	n.polledAt = time.Time{}
	for _, l := range n.links {
		l.awaited = time.Time{}
	}
}

// Flush sends what is due, given the switch's role and the time that it wants between its polls. It returns when
// to call it again, or zero.
func (n *Node) Flush(now time.Time, role Role, pollEvery time.Duration) (wake time.Time) {
	soon := func(t time.Time) {
		if !t.IsZero() && (wake.IsZero() || t.Before(wake)) {
			wake = t
		}
	}
	if role == n.role && now.Before(n.restUntil) {
		if role != CutOff {
			return n.wake
		}
		return n.restUntil
	}
	n.review(now, role)
	if role == CutOff {
		soon(n.poll(now, pollEvery))
	}
	n.memory = 0
	best := n.onward(nil, false)
	for _, l := range n.links {
		via := best
		if l == best {
			via = n.onward(l, false)
		}
		soon(n.say(now, l, n.wayBy(via)))
		for _, p := range []*pipe{&l.polls, &l.answers} {
			for _, f := range p.frames(now, n.random) {
				f.Answers = p == &l.answers
				n.sw.Send(l.port, f)
			}
			soon(p.out.resendAt)
			n.memory += p.size()
		}
	}
	if n.wake, n.restUntil = wake, (time.Time{}); best == nil && n.memory == 0 && len(n.links) > 0 {
		if n.restUntil = now.Add(sayAgain); due(n.restUntil, wake) && !wake.IsZero() {
			n.restUntil = wake
		}
	}
	return wake
}

// review keeps a link for each open port of a switch that is cut off, and otherwise for those that ask.
func (n *Node) review(now time.Time, role Role) {
	if (role == CutOff) != (n.role == CutOff) {
		for _, l := range n.links {
			l.hops, l.says, l.misses, l.awaited = 0, 0, 0, time.Time{}
		}
	}
	n.role = role
	n.links = slices.DeleteFunc(n.links, func(l *link) bool {
		gone := !n.sw.Open(l.port) || role != CutOff && !l.asks(now) && l.polls.size() == 0
		if gone {
			delete(n.named, l.port)
		}
		return gone
	})
	if role == CutOff {
		for port := range n.sw.Ports() {
			n.link(port)
		}
	}
}

// wayBy returns the switch's hops from a controller, if its next link is via, which may be nil.
func (n *Node) wayBy(via *link) uint32 {
	switch {
	case n.role == Carrier:
		return 1
	case via == nil || via.hops >= MaxHops:
		return 0
	}
	return via.hops + 1
}

// say tells a neighbour of this end's way if that is due, and returns when it next is.
func (n *Node) say(now time.Time, l *link, hops uint32) time.Time {
	if hops != l.said {
		l.said, l.says = hops, 0
	}
	repeats := func() bool {
		return n.role == CutOff || l.says < sayTimes && (l.says > 0 || l.said != 0 || !l.saidAt.IsZero())
	}
	next := func() time.Time {
		switch {
		case l.owed, l.says == 0 && repeats():
			return l.saidAt.Add(sayGap)
		case repeats():
			return l.saidAt.Add(backoff.Doubling{First: sayAgain, Longest: sayLimit}.After(2 * (l.says - 1)))
		}
		return time.Time{}
	}
	if due(now, next()) {
		// A reply asks for none, or two switches that are cut off would never stop.
		reply := l.owed && hops > 0 && l.says > 0 && now.Sub(l.saidAt) < sayLimit
		n.sw.Send(l.port, &pb.RelayFrame{Way: &pb.RelayWay{Hops: hops, Asks: n.role == CutOff && !reply}})
		l.saidAt, l.says, l.owed = now, l.says+1, false
	}
	return next()
}

// poll sends the switch's own poll if one is due, and returns when the next is.
func (n *Node) poll(now time.Time, every time.Duration) (next time.Time) {
	at := func(l *link) time.Time {
		return slices.MaxFunc([]time.Time{n.polledAt.Add(every), l.awaited}, time.Time.Compare)
	}
	if i := slices.IndexFunc(n.links, func(l *link) bool { return l.hops > 0 && due(now, at(l)) }); i >= 0 {
		l := n.links[i]
		n.queue(&l.polls, &pb.RelayParcel{Content: n.sw.Poll(), Turn: l.turn, Explores: n.random.IntN(exploreEvery) == 0})
		n.polledAt, l.awaited = now, now.Add(backoff.Doubling{First: answerWithin, Longest: answerLimit}.After(l.misses-1))
		l.turn, l.misses, l.polledAt = l.turn+1, l.misses+1, now
		n.links = append(slices.Delete(n.links, i, i+1), l)
	}
	for _, l := range n.links {
		if l.hops > 0 && (next.IsZero() || at(l).Before(next)) {
			next = at(l)
		}
	}
	return next
}
