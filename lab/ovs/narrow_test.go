package ovs

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// The narrowing lets keep-alives by, and leaves both ports' MTU as it is.
func TestTrafficLeavesACircuitThatIsTooNarrow(t *testing.T) {
	o := small(t)
	o.KeepAlive = 500 * time.Millisecond // A verdict takes 30 of them.
	s, ctx := busyWith(t, o), t.Context()
	a := s.Bridges["a"]
	must.Pass(t, a.Exec(ctx, "tc qdisc add dev fw root tbf rate 1gbit burst 1m limit 1m peakrate 2gbit mtu 1514"))
	must.Pass(t, s.taking(ctx, "b", detour))
	must.Pass(t, s.talking(ctx))
	must.Pass(t, a.Exec(ctx, "tc qdisc del dev fw root"))
	must.Pass(t, s.taking(ctx, "b", direct))
}
