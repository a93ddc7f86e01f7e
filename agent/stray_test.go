package agent

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

func TestAnOutageSendsFewSwitchesAtOnceForOtherKeysAndEachInTheEnd(t *testing.T) {
	const switches, retry, outage = 12_000, 700 * time.Millisecond, 10 * time.Second
	start, early := time.Now(), 0
	for sw := range ident.Switch(switches) {
		r, waited := new(runner), time.Duration(0)
		for !r.mayStray(start.Add(waited), Status{Switch: sw}) {
			if waited += retry; sw < 20 || waited > strayLimit+retry {
				t.Fatalf("switch %d waits for %v", sw, waited)
			}
		}
		if waited < outage {
			early++
		}
	}
	if early > switches/6 {
		t.Errorf("%d switches fetch keys in the outage", early)
	}
}

func TestASwitchThatLosesAllItsHomesTriesAnotherControllerAtOnce(t *testing.T) {
	if !new(runner).mayStray(time.Now(), Status{Switch: 100_000, Booted: true, Starved: true}) {
		t.Error("it waits to fetch keys")
	}
}
