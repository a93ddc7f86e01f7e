package reporter

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

func TestCarriersChangeSeldomInAnOutage(t *testing.T) {
	for credit, want := range map[int]int{0: 2 + 40/stayFor, receipt.RestingCredit: 39} {
		now, c, changes := time.Unix(1e9, 0), courier{random: rand.New(rand.NewPCG(1, 1))}, 0
		c.setControllers(now, []ident.Member{1, 2, 3, 4, 5, 6, 7}, 3)
		for range 40 {
			c.arm(now, true, 0, 0)
			for id := range ident.Member(3) {
				c.answered(now, id+1, 0)
			}
			c.granted(now, 2, credit, false, true, credit == 0)
			was := c.carrier()
			if now = c.retryAt; c.tick(now, true) && c.carrier() != was {
				changes++
			}
		}
		if changes != want {
			t.Errorf("with a credit of %d, 40 retries changed the carrier %d times", credit, changes)
		}
	}
}

func TestAnOutageIsWaitedOutWithACarrierThatAnswers(t *testing.T) {
	now, c := time.Unix(1e9, 0), courier{random: rand.New(rand.NewPCG(1, 1))}
	c.setControllers(now, []ident.Member{1, 2, 3, 4, 5, 6, 7}, 3)
	for try := range 20 {
		c.arm(now, true, 0, 0)
		c.answered(now, 2, 0)
		c.answered(now, 3, 0)
		if now = c.retryAt; c.tick(now, true) && try > 2 && c.carrier() == 1 {
			t.Fatalf("after %d retries the carrier is the silent one", try+1)
		}
	}
}
