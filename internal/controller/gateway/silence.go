package gateway

import (
	"context"
	"slices"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Silent says which peers the controller does not hear from. Switches that have asked it to mind one
// of them are told at once, and send it their reports. That a peer is back they hear only along with
// something else, such as the receipt of such a copy, so a peer that comes and goes costs no more
// packets than a hedge would.
func (g *Gateway) Silent(peers []ident.Member) {
	silent := make([]uint32, len(peers))
	for i, id := range peers {
		silent[i] = uint32(id)
	}
	g.silent.Store(&silent)
	select {
	case g.alarm <- struct{}{}:
	default:
	}
}

// raiseAlarms tells the switches of each new silence, and then of their stalled reports, until ctx ends.
func (g *Gateway) raiseAlarms(ctx context.Context) {
	for {
		stalled := g.stalled
		if len(g.alarm) > 0 {
			stalled = nil
		}
		select {
		case <-g.alarm:
			g.tellSilence()
		case reports := <-stalled:
			g.tellStalled(reports)
		case <-ctx.Done():
			return
		}
	}
}

func (g *Gateway) tellSilence() {
	if len(*g.silent.Load()) == 0 {
		return
	}
	for _, s := range g.all() {
		s.alarm()
	}
}

func (g *Gateway) all() []*session {
	g.mu.Lock()
	defer g.mu.Unlock()
	all := make([]*session, 0, g.sessions)
	g.each(func(s *session) { all = append(all, s) })
	return all
}

func (s *session) mind(peer uint32) {
	s.mu.Lock()
	s.minds = peer
	s.mu.Unlock()
	s.alarm()
}

// alarm wakes the writer if the switch has yet to hear of a silence that concerns it.
func (s *session) alarm() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.silence()) > 0 && !slices.Contains(s.toldSilent, s.minds) {
		s.wakeWriter()
	}
}

// silence returns the silent peers, if the one that the session minds is among them.
func (s *session) silence() []uint32 {
	if silent := *s.gateway.silent.Load(); slices.Contains(silent, s.minds) {
		return silent
	}
	return nil
}

func (s *session) appendSilence(b []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	silent := s.silence()
	if slices.Equal(silent, s.toldSilent) {
		return b
	}
	s.toldSilent = silent
	return transport.AppendMessage(b, &pb.HomeMessage{Kind: &pb.HomeMessage_Silent{Silent: &pb.SilentPeers{Members: silent}}})
}
