package reporter_test

import (
	"testing"
	"time"
)

func TestASwitchThatNoHomeWouldHearIsLate(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	for _, home := range n.homes {
		w.down[home.ID] = true
	}
	if n.connect(); n.machine.Status().Late {
		t.Error("it is late with nothing to report")
	}
	tag := n.setFlow(1, "east")
	w.run(promise / 2)
	if s := n.machine.Status(); !s.Late {
		t.Errorf("with a change that nobody takes: %+v", s)
	}
	clear(w.down)
	n.connect()
	w.timeTo(tag)
	if w.run(time.Second); n.machine.Status().Late {
		t.Error("it is still late")
	}
}
