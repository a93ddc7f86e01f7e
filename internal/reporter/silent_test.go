package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestALinkIsSoonCertifiedAtItsOtherEndThroughAnyOneHome(t *testing.T) {
	for live := range 3 {
		w := started(t, 2, 1)
		f := w.fibres[0]
		f.setCut(true)
		w.settle()
		// The higher switch countersigns, and has to ask whether the link was saved.
		for i, home := range w.nodes[1].homes {
			if i != live {
				w.lies[home.ID] = func(c *conn, honest *pb.HomeMessage) []*pb.HomeMessage {
					if c.node.id == 1 {
						return nil
					}
					return []*pb.HomeMessage{honest}
				}
			}
		}
		low, high := f.setCut(false)
		w.timeTo(low)
		if took := w.timeTo(high); took > 800*time.Millisecond {
			t.Errorf("through home %d, the other end heard %v later", live, took)
		}
	}
}
