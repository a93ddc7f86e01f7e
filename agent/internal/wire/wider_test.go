package wire

import (
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/frame"
)

func TestAWiderMTUNeedsANewProof(t *testing.T) {
	w := Width{Own: 9000}
	if w.Receive(frame.Frame{MTU: 1508, Flags: frame.IsProbe, PadTo: 1508}); !w.Passes(false) {
		t.Fatal("a probe proves nothing")
	}
	w.Receive(frame.Frame{MTU: 9000})
	if w.Passes(false) {
		t.Error("a narrow probe proves a wider MTU")
	}
}
