package reporter

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

func TestCarriersChangeSeldomWhileNobodyHasCredit(t *testing.T) {
	for credit, want := range map[int]int{0: 3 + 40/stayFor, RestingCredit: 40} {
		now, c, changes := time.Unix(1e9, 0), courier{random: rand.New(rand.NewPCG(1, 1)), longest: retryLimit}, 0
		c.setControllers(now, []ident.Member{1, 2, 3, 4, 5, 6, 7}, 3)
		for range 40 {
			c.arm(now, true, 0, 0)
			c.granted(now, 2, credit, false, true, false)
			was := c.carrier()
			if now = c.retryAt; c.tick(now) && c.carrier() != was {
				changes++
			}
		}
		if changes != want {
			t.Errorf("with a credit of %d, 40 retries changed the carrier %d times", credit, changes)
		}
	}
}

func TestAnOutageIsWaitedOutWithACarrierThatAnswers(t *testing.T) {
	now, c := time.Unix(1e9, 0), courier{random: rand.New(rand.NewPCG(1, 1)), longest: retryLimit}
	c.setControllers(now, []ident.Member{1, 2, 3, 4, 5, 6, 7}, 3)
	for try := range 20 {
		c.arm(now, true, 0, 0)
		c.heard(now, 2)
		c.heard(now, 3)
		if now = c.retryAt; c.tick(now) && try > 2 && c.carrier() == 1 {
			t.Fatalf("after %d retries the carrier is the silent one", try+1)
		}
	}
}
