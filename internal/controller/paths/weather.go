package paths

import "time"

const (
	// The weather goes by the ports that have changed in this second of block time and the two before. Over stormPorts it is not calm.
	weatherSeconds, stormPorts = 3, 512
	// A network is recovering while its ports have had half a second's promised reports in so many. That outlasts most holds of unsteady links.
	recoverySeconds = 40
	// stormPace is the allowance of a tick in a storm of the order that the plan provides for.
	stormPace = 4
)

// pace is how much a round may do that nobody waits for.
type pace struct {
	calm, recovering bool
	// allowance is in switches that get backups, in services that start to move, and again in services that lose retired chains.
	allowance int
}

// pace gives each kind of such work up to half the promised rate of reports, in a calm.
func (x *index) pace(ticks int) pace {
	ports := x.StatedPorts(weatherSeconds)
	_, rate := x.plan.Promise()
	full := max(stormPace, rate/2/int(time.Second/Tick))
	recovering := x.StatedPorts(recoverySeconds) > rate/2
	switch {
	case ports <= stormPorts:
		return pace{true, recovering, ticks * full}
	case ports <= rate/2:
		return pace{false, recovering, ticks * max(stormPace, full/8)}
	}
	return pace{false, recovering, ticks * stormPace}
}
