package gateway

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/view/viewtest"
)

func TestOnlyFirstHomesAreHurriedAndOnlyWhileHandshakesKeepUp(t *testing.T) {
	p := viewtest.New(t, viewtest.Ring(28, 1)).Plan
	share := p.NumSwitches() / p.Roster().N()
	usual := acceptRate(p, 2*share, 0)
	if first, lagging := acceptRate(p, share, 1), acceptRate(p, share, usual); first != firstSpeed*usual || lagging != usual {
		t.Errorf("%d a second as a rule, %d for first homes, and %d when a second's handshakes are under way", usual, first, lagging)
	}
}
