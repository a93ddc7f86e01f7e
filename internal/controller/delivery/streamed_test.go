package delivery_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestASwitchIsPushedToByItsStreamForAsLongAsItsDatagramsFail(t *testing.T) {
	o, stream := newOffice(t, 3), delivery.Path{Way: "stream", Stream: true}
	for version, streamed := range []bool{false, true, false} {
		decided := new(uint64(version))
		o.sendBy(0, stream, &pb.SwitchMessage{Decided: decided, Streamed: streamed})
		o.send(0, &pb.SwitchMessage{Decided: decided, Streamed: streamed})
		if o.decide(0, *decided+1); len(o.heardBy(stream)) > 0 != streamed || len(o.heard(0)) > 0 == streamed {
			t.Errorf("decision %d went the wrong way", version+1)
		}
	}
}

func TestAnEchoIsPaddedAsItsProbeUpToAFullDatagram(t *testing.T) {
	o := newOffice(t, 3)
	for sent, want := range map[int]int{0: 0, 1400: 1400, 9000: 1500} {
		if o.send(0, &pb.SwitchMessage{Probe: &pb.SwitchProbe{Sent: 1, Padding: make([]byte, sent)}}); len(o.only(0).Padding) != want {
			t.Errorf("the echo of %d bytes does not have %d", sent, want)
		}
	}
}
