package reporter_test

import (
	"testing"
	"time"
)

func TestAThirdAgentOnAWireCausesNoStormAndTakesNoLink(t *testing.T) {
	w := fenced(t)
	wire, third := w.fibres[0], w.stranger()
	for end, n := range wire.ends {
		w.fibres = append(w.fibres, &fibre{ends: [2]*node{n, third}, port: [2]string{wire.port[end], "lan"}})
	}
	w.keepGates()
	wire.ends[0].frames = nil
	third.start()
	if w.run(time.Second); len(wire.ends[0].frames) > 30 || len(third.frames) > 120 || w.View().Costs().At(0) == 0 {
		t.Errorf("in a second an end sent %d frames and the third %d, and the link costs %d", len(wire.ends[0].frames), len(third.frames), w.View().Costs().At(0))
	}
}
