package police

import (
	"testing"
	"time"
)

// wantStanding checks that a peer has a standing from now for so long, and is then heard.
func wantStanding(t *testing.T, b *Budget, want Standing, now, length time.Duration) {
	t.Helper()
	if first, last := b.Standing(now), b.Standing(now+length-time.Millisecond); first != want || last != want {
		t.Errorf("its standing is %d and then %d, not %d for %v", first, last, want, length)
	}
	if b.Standing(now+length+time.Millisecond) != Heard {
		t.Errorf("it is not heard after %v", length)
	}
}

func TestEachOffenceAddsASecondUpToALimitAndIsThenForgotten(t *testing.T) {
	b, now := NewBudget(2), time.Duration(0)
	for _, c := range []struct {
		offences int
		want     Standing
		length   time.Duration
	}{{1, Shunned, time.Second}, {3, Shunned, 3 * time.Second}, {1000, CutOff, 8 * time.Second}, {1, Shunned, time.Second}} {
		for range c.offences {
			b.Punish(now)
		}
		wantStanding(t, b, c.want, now, c.length)
		now += c.length + time.Second
	}
}

func TestAPeerEarnsATwentiethOfACoreAndSavesTwoSecondsOfIt(t *testing.T) {
	b, spent := NewBudget(2), time.Duration(0)
	for now := time.Hour; now < time.Hour+10*time.Second; now += time.Millisecond {
		for ; b.Affords(now, time.Millisecond); spent += time.Millisecond {
			b.Charge(now, time.Millisecond)
		}
		if b.Standing(now) != Heard {
			t.Fatal("what it could afford has put it in debt")
		}
	}
	if spent < 598*time.Millisecond || spent > 600*time.Millisecond {
		t.Errorf("it had %v of work in 10 s", spent)
	}
}

func TestAPeerThatFloodsWhileItIsShunnedIsCutOff(t *testing.T) {
	b := NewBudget(2)
	b.Punish(0)
	b.Charge(0, 400*time.Millisecond)
	wantStanding(t, b, CutOff, 0, MostDebt)
}

func TestALowerLimitForgivesTheRestOfADebt(t *testing.T) {
	b := NewBudget(2)
	for range 20 {
		b.Punish(0)
	}
	b.Limit(2*time.Second, Fine)
	wantStanding(t, b, CutOff, 2*time.Second, Fine)
	b.Punish(4 * time.Second)
	b.Punish(4 * time.Second)
	wantStanding(t, b, CutOff, 4*time.Second, Fine)
}
