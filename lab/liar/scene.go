package liar

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// scene is what all of a liar's actors know.
type scene struct {
	Config
	rand    *rand.Rand
	fellows []ident.Member
	acts    map[string]uint64

	now time.Time
	// out is the effects of the latest Flush.
	out    replica.Effects
	roster *cert.Roster
	// view is the newest final one, and certified the newest with a certificate of its own, if any.
	view      *view.View
	certified durable.Head
	// keepsake is the newest final block that holds anything, or nil.
	keepsake *pb.Block
	// complaints counts those that have been heard about liars.
	complaints uint64
	// belated holds events that were kept from the replica, and that it gets before its next Flush.
	belated []replica.Event
	lane    ownLane
	loot    *Loot
}

func (s *scene) observe(now time.Time, e replica.Effects) {
	s.now, s.out, s.roster = now, e, e.Status.Lineage.Roster()
	for _, c := range e.Commits {
		s.view = c.Head.View
		if c.Head.Certificate != nil {
			s.certified = c.Head
		}
		for _, b := range c.Blocks {
			if len(b.Entries) > 0 {
				s.keepsake = b
			}
		}
	}
}

func (s *scene) acted(kind workload.LieKind, how string) {
	s.acts[string(kind)]++
	s.acts[string(kind)+"/"+how]++
}

func (s *scene) lies(m ident.Member) bool { return m == s.Signer.ID || slices.Contains(s.fellows, m) }

func (s *scene) leading() bool { return s.out.Status.Leader == s.Signer.ID }

func (s *scene) term() uint64 { return s.out.Status.Term }

func (s *scene) others() []ident.Member {
	var list []ident.Member
	for _, m := range s.roster.Members {
		if m.ID != s.Signer.ID {
			list = append(list, m.ID)
		}
	}
	return list
}

// honest lists the members who do not lie. Fellows work out the same list.
func (s *scene) honest() []ident.Member {
	var list []ident.Member
	for _, m := range s.roster.Members {
		if !s.lies(m.ID) {
			list = append(list, m.ID)
		}
	}
	return list
}

// stamp returns what makes a message count as the liar's own, in a view.
func (s *scene) stamp(v *view.View) *pb.Stamp {
	standing := v.Standing(s.Signer.ID)
	return &pb.Stamp{Incarnation: standing.Incarnation}
}

// send sends a message to every honest member.
func (s *scene) send(m *pb.PeerMessage) { s.sendTo(s.honest(), m) }

func (s *scene) sendTo(to []ident.Member, m *pb.PeerMessage) {
	s.out.Send = append(s.out.Send, replica.Envelope{To: to, Message: m})
}

// rewrite replaces each outgoing envelope with those that change returns.
func (s *scene) rewrite(change func(replica.Envelope) []replica.Envelope) {
	var next []replica.Envelope
	for _, e := range s.out.Send {
		next = append(next, change(e)...)
	}
	s.out.Send = next
}

// withhold takes out the outgoing envelopes that match, and returns them.
func (s *scene) withhold(match func(*pb.PeerMessage) bool) (taken []replica.Envelope) {
	s.out.Send = slices.DeleteFunc(s.out.Send, func(e replica.Envelope) bool {
		if !match(e.Message) {
			return false
		}
		taken = append(taken, e)
		return true
	})
	return taken
}

func (s *scene) wakeBy(t time.Time) {
	if s.out.Wake.IsZero() || t.Before(s.out.Wake) {
		s.out.Wake = t
	}
}

// every reports whether *next has come, and if so moves it on by an interval.
func (s *scene) every(interval time.Duration, next *time.Time) bool {
	due := !s.now.Before(*next)
	if due {
		*next = s.now.Add(interval)
	}
	s.wakeBy(*next)
	return due
}

func voteMessage(v *pb.Vote) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Vote{Vote: v}}
}

func certificateMessage(c *pb.Certificate) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Certificate{Certificate: c}}
}

// messageOf returns the message in an event, or nil.
func messageOf(e replica.Event) *pb.PeerMessage {
	received, _ := e.(replica.Received)
	return received.Message
}

// bringsAcks reports whether an event is what tells a leader that batches are due.
func bringsAcks(e replica.Event) bool { return messageOf(e).GetLane().GetAcks() != nil }

// delayLine holds envelopes, in order, each until its time.
type delayLine []delayed

type delayed struct {
	replica.Envelope
	due time.Time
}

func (d *delayLine) hold(due time.Time, envelopes ...replica.Envelope) {
	for _, e := range envelopes {
		*d = append(*d, delayed{e, due})
	}
}

// release sends what is due.
func (d *delayLine) release(s *scene) {
	for ; len(*d) > 0; *d = (*d)[1:] {
		if first := (*d)[0]; first.due.After(s.now) {
			s.wakeBy(first.due)
			return
		}
		s.out.Send = append(s.out.Send, (*d)[0].Envelope)
	}
}
