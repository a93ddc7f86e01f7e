package reporter_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A proxy holds the bytes of one connection, whose controller is well. Then the switch's other two homes fail.
func TestASwitchWhoseLastConnectionIsHeldTriesAnother(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	w.lies[n.homes[0].ID] = func(*conn, *pb.HomeMessage) []*pb.HomeMessage { return nil }
	w.down[n.homes[1].ID], w.down[n.homes[2].ID] = true, true
	n.connect()
	var symptom error
	if took := w.timeTo(n.setFlow(0, "east")); took > time.Second {
		symptom = fmt.Errorf("the change waits for %v", took)
	}
	known.Bug(t, "dial-caught-by-power-cut", symptom)
}
