package agent

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

func TestASwitchThatLosesAllItsHomesTriesAnotherControllerAtOnce(t *testing.T) {
	var r runner
	var waited time.Duration
	for lost := time.Unix(1e9, 0); waited < time.Minute && !r.mayStray(lost.Add(waited), Status{Switch: 100_000}); {
		waited += time.Second
	}
	known.Bug(t, "spare-keys-come-late", "its wait to fetch keys", waited, 30*time.Second)
}
