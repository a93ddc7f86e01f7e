package wire

import (
	"encoding/binary"

	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// A former token goes once an echo has borne the new one, and renewalFrames since have said that the neighbour's cache has
// followed. The first may have been on their way before.
const renewalFrames = 4

// After loneEchoes with no frame of the far agent between them, that counts as gone. It is fewer than take the link down.
const loneEchoes = 2

// Link is this end of a link of Cairn's own bridge.
type Link struct {
	runsBFD bool
	stance  Stance
	// gated says that the agent wants the link to carry services.
	gated bool
	// laid is the stance by which the bridge is known to forward.
	laid    Stance
	renewal renewal

	width     Width
	neighbour Neighbour
	// far has the flags of the far end's last frame, and quiet says that none has come since this end's.
	far   frame.Flags
	quiet bool
	// heard says that one has come since the port had a carrier, so that the far end's MTU is known.
	heard bool
	// echoes counts those since the far agent's last frame.
	echoes int
	alarm  alarm
}

// Stance is all that a link asks of the bridge, and says of itself. Work is due whenever it changes.
type Stance struct {
	// Former is admitted beside In while that is new.
	In, Former, Out reporter.Token
	// Neighbour and Resets are kept for the agent's next run.
	Neighbour string
	Resets    uint32

	Open, NoRoom, BFD bool
	// Resting says that the agent has stopped in order.
	Resting bool
	Health  pipeline.Health
	// FarMTU is that of the far port, if it is the lesser.
	FarMTU uint16
}

// renewal is how far the neighbour has followed a new token.
type renewal struct {
	echoed bool
	frames int
}

// alarm stands in for a BFD session that is down. One takes a second or two to come up, even after the briefest stall. Meanwhile it
// would keep traffic on a backup, and could tell of no real cut. So echoes are asked for at BFD's pace, and while they come the link is live.
type alarm struct {
	raised, answered bool
	unanswered       int
}

// News is what a frame tells the agent, beside its payload.
type News uint8

// The news.
const (
	Nothing News = iota
	// Echoed says that the far bridge holds both tokens, and Rests also that its agent stopped in order.
	Echoed
	Rests
)

// NewLink returns one that carries nothing.
func NewLink(runsBFD bool) *Link { return &Link{runsBFD: runsBFD} }

// Stance returns the link's.
func (l *Link) Stance() Stance {
	s := l.stance
	s.BFD = s.Open && l.runsBFD && l.far&frame.RefusesBFD == 0
	if l.width.far < l.width.Own {
		s.FarMTU = l.width.far
	}
	switch {
	case s.Resting: // Nobody would take back what the agent says now.
	case l.far&frame.AdmitsNone != 0:
		s.Health = pipeline.Down
	case l.alarm.answered:
		s.Health = pipeline.Up
	}
	return s
}

// review opens the link only once it has proved its room. One that is open stays so until it has proved too narrow.
func (l *Link) review() {
	short := func(mtu uint16) bool { return mtu != 0 && mtu < pipeline.LinkMTU }
	s := &l.stance
	s.NoRoom = short(l.width.Own) || short(l.width.far) || !l.width.Passes(true)
	s.Open = l.gated && !s.NoRoom && (s.Open || l.heard) && l.width.Passes(s.Open)
}

// SetPort takes what the database says of the port: its MTU, and how often its carrier has changed.
func (l *Link) SetPort(mtu uint16, resets int) {
	l.width.Own, l.stance.Resets = mtu, uint32(resets)
	l.review()
}

// SetGate takes the agent's word. A gate with no tokens is shut.
func (l *Link) SetGate(g reporter.Gate) {
	s := &l.stance
	if g.In != s.In {
		s.Former = reporter.Token{}
	}
	s.In, s.Out, s.Neighbour, l.gated = g.In, g.Out, g.Neighbour, g.In != reporter.Token{}
	l.review()
}

// Darken shuts the gate at once. The agent will say so too, but by then a host may be on the cable.
func (l *Link) Darken() {
	l.width, l.far, l.heard, l.echoes, l.alarm = Width{Own: l.width.Own}, 0, false, 0, alarm{}
	l.SetGate(reporter.Gate{Neighbour: l.stance.Neighbour})
}

// Rest has the bridge tell the neighbour, whenever it asks, that this agent stopped in order.
func (l *Link) Rest() { l.stance.Resting = true }

// Laid takes the stance by which the bridge now forwards, and reports whether that is news for the far end.
func (l *Link) Laid(s Stance) (news bool) {
	was := l.flags()
	l.laid = s
	return l.flags() != was
}

// Carries reports whether the bridge is known to admit and stamp by the gate that is wanted.
func (l *Link) Carries() bool { return l.stance.Open && l.laid.Open && l.laid.In == l.stance.In }

// Unattended reports whether the link carries, and only the far bridge answers.
func (l *Link) Unattended() bool { return l.Carries() && l.echoes >= loneEchoes }

func (l *Link) flags() (flags frame.Flags) {
	if !l.runsBFD {
		flags |= frame.RefusesBFD
	}
	if !l.laid.Open {
		flags |= frame.AdmitsNone
	} else if l.laid.Out != l.stance.Out {
		flags |= frame.StampLags
	}
	return flags
}

// restingToken is admitted beside a token only while the agent rests. So an echo that bears it says as much by coming back.
func restingToken(t reporter.Token) reporter.Token {
	t[len(t)-1] ^= 1
	return t
}

// note is the start of what a bridge keeps of a link. The neighbour follows.
type note struct {
	In, Former, Out reporter.Token
	Resets          uint32
}

// Pipeline returns the link for the compiler, less its ports' numbers.
func (s Stance) Pipeline() pipeline.Link {
	l, kept := pipeline.Link{Health: s.Health}, note{}
	if s.Open {
		l.Stamp, kept = pipeline.Token(s.Out), note{s.In, s.Former, s.Out, s.Resets}
	}
	for _, t := range []reporter.Token{kept.In, kept.Former} {
		if t == (reporter.Token{}) {
			continue
		}
		if l.Admit = append(l.Admit, pipeline.Token(t)); s.Resting {
			l.Admit = append(l.Admit, pipeline.Token(restingToken(t)))
		}
	}
	l.Note, _ = binary.Append(nil, binary.BigEndian, kept) // Its size is fixed.
	l.Note = append(l.Note, s.Neighbour...)
	return l
}

// Restore takes up the note that an earlier run left, after SetPort. If the carrier has changed since, a host may have been on the
// cable and heard a token, so only the neighbour is kept. Even if not, a circuit may have been switched to a listener and back.
// So the token is replaced by a fresh one, unless the last renewal is unfinished.
func (l *Link) Restore(text []byte, fresh reporter.Token) {
	var kept note
	size, err := binary.Decode(text, binary.BigEndian, &kept)
	if err != nil {
		return
	}
	s := &l.stance
	if s.Neighbour = string(text[size:]); kept.In == (reporter.Token{}) || kept.Resets != s.Resets {
		return
	}
	if kept.Former == (reporter.Token{}) {
		kept.In, kept.Former = fresh, kept.In
	}
	s.In, s.Former, s.Out, s.Open, l.gated = kept.In, kept.Former, kept.Out, true, true
	l.review()
}

func request(flags frame.Flags, t reporter.Token) []byte {
	return frame.Frame{Flags: frame.IsEcho | flags}.Wrap(pipeline.EchoAddress, t)
}

// Send returns the frames that carry the agent's payload, if any, from a port's address. They ask for echoes if the far agent is quiet.
func (l *Link) Send(payload []byte, from [6]byte) (frames [][]byte) {
	if l.gated && (l.quiet || l.stance.Former != reporter.Token{}) {
		frames = append(frames, request(0, l.stance.Out))
	}
	if l.gated && l.quiet {
		frames = append(frames, request(frame.AsksIfResting, restingToken(l.stance.Out)))
	}
	l.quiet = true
	l.neighbour.Sending(payload)
	for _, f := range l.width.Send(payload) {
		f.Flags |= l.flags()
		frames = append(frames, f.Wrap(pipeline.LinkFrameAddress, from))
	}
	return frames
}

// Receive takes a frame that has come by the link.
func (l *Link) Receive(f frame.Frame) News {
	if f.Flags&frame.IsEcho != 0 {
		return l.receiveEcho(f)
	}
	if l.neighbour.Sent(f) {
		l.far, l.quiet, l.heard, l.echoes = f.Flags, false, true, 0
		l.width.Receive(f)
		l.review()
		if r := &l.renewal; r.echoed && f.Flags&frame.StampLags == 0 {
			if r.frames++; r.frames >= renewalFrames {
				l.stance.Former = reporter.Token{}
			}
		}
	}
	return Nothing
}

func (l *Link) receiveEcho(f frame.Frame) News {
	s := &l.stance
	switch {
	case !l.gated || f.From == [6]byte{} || f.From != s.In && f.From != s.Former:
		return Nothing
	case f.Flags&frame.IsProbe != 0:
		l.alarm.answered, l.alarm.unanswered = l.alarm.raised, 0
		return Nothing
	case f.Flags&frame.AsksIfResting != 0:
		return Rests
	}
	l.renewal.echoed = l.renewal.echoed || f.From == s.In
	l.far &^= frame.AdmitsNone
	l.echoes = min(l.echoes+1, loneEchoes)
	return Echoed
}

// SetChosen says whether the bridge takes the port for live, which with a carrier is BFD's verdict.
func (l *Link) SetChosen(chosen bool) {
	if l.alarm.raised == chosen {
		l.alarm = alarm{raised: !chosen}
	}
}

// Alarmed reports whether Probe is to be called at BFD's pace.
func (l *Link) Alarmed() bool { return l.alarm.raised && l.Stance().BFD }

// Probe returns the next request that stands in for BFD.
func (l *Link) Probe() []byte {
	l.alarm.answered = l.alarm.answered && l.alarm.unanswered < MissedBFD
	l.alarm.unanswered++
	return request(frame.IsProbe, l.stance.Out)
}
