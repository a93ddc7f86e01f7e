package ovs

import (
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/frame"
)

func TestAWiderMTUNeedsANewProof(t *testing.T) {
	w := width{own: 9000}
	if w.receive(frame.Frame{MTU: 1508, Flags: frame.IsProbe, PadTo: 1508}); !w.passes(false) {
		t.Fatal("a probe proves nothing")
	}
	w.receive(frame.Frame{MTU: 9000})
	if w.passes(false) {
		t.Error("a narrow probe proves a wider MTU")
	}
}
