package gateway

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// turnWork is about what the gate charges for a report of a few merged changes.
const turnWork = 2 * evidence.ReportWork

// holdLine keeps an overload's queue at the switches, unsigned. A switch's reports commit in order, so one that
// waits at the gate must go in ahead of the switch's next link-down, and the link-downs then cost twice their
// number. Changes that wait unsigned ride along with the link-down, in one report.
//
// So while the gate is full each receipt tells its switch to hold all else, and puts it at the back of this line.
// Switches are called from the front as the gate has room. The gateway's lock guards it.
type holdLine struct {
	places []heldSession
}

// heldSession is a place in the line. It is void once the session has taken a later one, or has ended.
type heldSession struct {
	*session
	ticket uint32
}

func (p heldSession) void() bool { return p.ticket != p.holdTicket || p.ctx.Err() != nil }

// stands reports whether a switch that gets a receipt now has to join the line.
func (l *holdLine) stands(spare evidence.Work) bool { return spare == 0 || len(l.places) > 0 }

// join is followed by a turn of the session's writer.
func (l *holdLine) join(s *session) {
	s.holdTicket++
	s.hold.Store(true)
	if len(l.places) == cap(l.places) { // Void places leave by the front only while the gate has room.
		l.places = slices.DeleteFunc(l.places, heldSession.void)
		l.places = slices.Grow(l.places, len(l.places))
	}
	l.places = append(l.places, heldSession{s, s.holdTicket})
}

// call lets as many switches report as would fill some room.
func (l *holdLine) call(spare evidence.Work) {
	for ; len(l.places) > 0; l.places[0], l.places = (heldSession{}), l.places[1:] {
		p := l.places[0]
		if p.void() {
			continue
		}
		if spare -= turnWork; spare < 0 {
			return
		}
		p.hold.Store(false)
		p.nudge()
	}
}

func (s *session) appendHold(b []byte) []byte {
	hold := s.hold.Load()
	if hold == s.toldToHold {
		return b
	}
	s.toldToHold = hold
	return transport.AppendMessage(b, &pb.HomeMessage{Kind: &pb.HomeMessage_Hold{Hold: hold}})
}
