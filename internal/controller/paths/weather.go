package paths

import "time"

const (
	// The weather goes by the ports that have changed in this second of block time and the two before. Up to calmPorts it is calm.
	weatherSeconds, calmPorts = 3, 512
	// A network is recovering while its ports have had half a second's promised reports in so many. That outlasts most holds of unsteady links.
	recoverySeconds = 40
	// stormPace is the allowance of a tick in a storm of the order that the plan provides for.
	stormPace = 4
)

// pace is how much a round may do that nobody waits for. The weather slows that work, and stops none of it.
type pace struct {
	window
	// A normal day is neither calm nor stormy.
	calm, stormy, recovering bool
	// allowance is in switches that get backups, in services that start to move, and again in services that lose retired chains.
	allowance int
}

// pace gives each kind of such work up to half the promised rate of reports, and the less the more ports change.
func (x *index) pace(r Round) pace {
	ports := x.StatedPorts(weatherSeconds)
	_, rate := x.plan.Promise()
	p := pace{window: r.window(Rarest), calm: ports <= calmPorts, stormy: ports > max(calmPorts, rate/2), recovering: x.StatedPorts(recoverySeconds) > rate/2}
	perTick := rate / 2 / int(time.Second/Tick)
	switch {
	case p.stormy: // Repairs must not wait behind a long round.
		p.window, perTick = r.window(Rare), stormPace
	case !p.calm:
		perTick = perTick * (rate - ports) / rate
	}
	// Windows overlap, so that each tick is in two and a half of them, or in a storm in one and a half.
	if p.allowance = p.ticks() * max(stormPace, perTick) * 2 / 5; p.stormy {
		p.allowance = p.ticks() * stormPace * 2 / 3
	}
	return p
}
