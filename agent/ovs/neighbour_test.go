package ovs

import (
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type deaf struct{ sink }

func (deaf) Deliver(string, []byte) {}

func keepAlive(nonce, heard uint64) []byte {
	return must.Get((&pb.LinkFrame{Kind: &pb.LinkFrame_KeepAlive{KeepAlive: &pb.LinkKeepAlive{Nonce: nonce, Heard: heard}}}).MarshalVT())
}

func TestOnlyTheChosenAgentsFramesBearOnALink(t *testing.T) {
	const own, far, third = 1, 2, 3
	port := openflow.Port{Number: 1, Name: "lan"}
	s := &session{sink: deaf{}, links: map[openflow.PortNumber]link{}}
	heeds := func(from byte, payload []byte) bool {
		l := s.links[port.Number]
		l.quiet = true
		s.links[port.Number] = l
		s.frameSeen(port, frame.Frame{From: [6]byte{2, from}, Payload: payload})
		return !s.links[port.Number].quiet
	}
	for _, step := range []struct {
		listensTo, chosen, other byte
	}{{far, far, third}, {0, far, third}, {third, third, far}} {
		s.send(port, keepAlive(own, uint64(step.listensTo)))
		if heeds(step.other, keepAlive(uint64(step.other), own)); !heeds(step.chosen, keepAlive(uint64(step.chosen), own)) || !heeds(step.chosen, nil) {
			t.Errorf("%+v: the neighbour is not heard", step)
		}
		if heeds(step.other, keepAlive(uint64(step.other), own)) || heeds(step.other, nil) {
			t.Errorf("%+v: the other agent is heard", step)
		}
	}
}
