package operate

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAShortPromiseIsRefusedUntilCommitsHaveBeenTimed(t *testing.T) {
	s := founded(t)
	untimed := farApart{&s.cluster, time.Millisecond, 0}
	file := s.signed("--latency 50ms")
	s.holds("untimed", fmt.Sprint(untimed.apply(t, file)), []string{"have timed the commits", "--force"})
	must.Pass(t, farApart{&s.cluster, time.Millisecond, time.Millisecond}.apply(t, file))
}
