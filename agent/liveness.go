package agent

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// Echoer is a [TokenFencer] that calls [Agent.Echoed] whenever it may. The links to a neighbour whose agent restarts then
// stay up only while that switch answers. With any other driver, one that fails meanwhile is found only after 10 s.
type Echoer interface {
	TokenFencer
	// AsksForEchoes is never called.
	AsksForEchoes()
}

// Echoed tells that the switch at the far end of a [Gate] has just shown, by itself, that it holds both tokens. If a
// [TokenFencer] calls it once for each keep-alive that is missed, the gate stays open while the neighbour's agent is
// dead. The link is reported down all the same, so it gets no new paths. Those that cross it go on carrying, until the controllers
// move the ones that need not pass that neighbour.
func (a *Agent) Echoed(port string) {
	if a.admit(port) {
		a.post(false, func(m *reporter.Machine, now time.Time) { m.Echoed(now, port) })
	}
}

// SetStall tells how long the switch may hold up frames while it is busy, up to 10 s. Both ends of
// its links then wait for a keep-alive at least so long. Lost light still counts at once.
func (a *Agent) SetStall(d time.Duration) {
	a.post(false, func(m *reporter.Machine, _ time.Time) { m.SetStall(d) })
}
