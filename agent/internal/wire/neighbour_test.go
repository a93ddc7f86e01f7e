package wire

import (
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func keepAlive(nonce, heard uint64) []byte {
	return must.Get((&pb.LinkFrame{Kind: &pb.LinkFrame_KeepAlive{KeepAlive: &pb.LinkKeepAlive{Nonce: nonce, Heard: heard}}}).MarshalVT())
}

func TestOnlyTheChosenAgentsFramesBearOnALink(t *testing.T) {
	const own, far, third = 1, 2, 3
	l := NewLink(true)
	heeds := func(from byte, payload []byte) bool {
		l.quiet = true
		l.Receive(frame.Frame{From: [6]byte{2, from}, Payload: payload})
		return !l.quiet
	}
	for _, step := range []struct{ listensTo, chosen, other byte }{{far, far, third}, {0, far, third}, {third, third, far}} {
		l.Send(keepAlive(own, uint64(step.listensTo)), [6]byte{})
		if heeds(step.other, keepAlive(uint64(step.other), own)); !heeds(step.chosen, keepAlive(uint64(step.chosen), own)) || !heeds(step.chosen, nil) {
			t.Errorf("%+v: the neighbour is not heard", step)
		}
		if heeds(step.other, keepAlive(uint64(step.other), own)) || heeds(step.other, nil) {
			t.Errorf("%+v: the other agent is heard", step)
		}
	}
}

// A stranger on the cable has heard the request, and so knows the token that was sent.
func TestAnEchoWithoutTheGatesTokenCountsForNothing(t *testing.T) {
	l, in, out := NewLink(true), [6]byte{6, 1}, [6]byte{6, 2}
	l.SetGate(reporter.Gate{In: in, Out: out})
	for from, want := range map[[6]byte]News{in: Echoed, out: Nothing, {}: Nothing} {
		if got := l.Receive(frame.Frame{From: from, Flags: frame.IsEcho}); got != want {
			t.Errorf("an echo from %x is the news %d", from, got)
		}
	}
}

func TestBFDRunsWhileTheGateIsOpenAndBothEndsWantIt(t *testing.T) {
	for _, c := range []struct {
		own, gated bool
		far        frame.Flags
		want       bool
	}{{true, true, 0, true}, {true, false, 0, false}, {false, true, 0, false}, {true, true, frame.RefusesBFD, false}} {
		l := NewLink(c.own)
		if l.Receive(frame.Frame{Flags: c.far}); c.gated {
			l.SetGate(reporter.Gate{In: [6]byte{6, 1}, Out: [6]byte{6, 2}})
		}
		sent, _ := frame.Unwrap(l.Send(nil, [6]byte{})[0])
		if l.Stance().BFD != c.want || (sent.Flags&frame.RefusesBFD == 0) != c.own {
			t.Errorf("%+v gives %+v, and sends the flags %#x", c, l.Stance(), sent.Flags)
		}
	}
}
