package operate

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

func TestAShortPromiseIsRefusedUntilCommitsHaveBeenTimed(t *testing.T) {
	s := founded(t)
	untimed := farApart{&s.cluster, time.Millisecond, 0}
	applied := untimed.apply(t, s.signed("--latency 50ms")) == nil
	known.Wrong(t, "short-promise-stops-writes", applied, false, true)
}
