package paths

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

const (
	// The weather goes by the ports that have changed in this second of block time and the two before. Over stormPorts it is not calm.
	weatherSeconds, stormPorts = 3, 512
	// stormPace is the allowance of a tick in a storm of the order that the plan provides for.
	stormPace = 4
)

// weather counts the ports by the second of their newest statement.
type weather map[int64]int

func second(at int64) int64 { return at / time.Second.Microseconds() }

func (w weather) count(second int64, delta int) {
	if w[second] += delta; w[second] == 0 {
		delete(w, second)
	}
}

func (w weather) note(change merkle.Change) {
	for i, record := range [...][]byte{change.Old, change.New} {
		if record != nil {
			p, _ := fact.DecodePortOf(0, "", record) // The view wrote it.
			w.count(second(p.Time), 2*i-1)
		}
	}
}

// pace is how much a round may do that nobody waits for.
type pace struct {
	calm bool
	// allowance is in switches that get backups, in services that start to move, and again in services that lose retired chains.
	allowance int
}

// pace gives each kind of such work up to half the promised rate of reports, in a calm.
func (w weather) pace(v *view.View, ticks int) pace {
	ports := 0
	for ago := range int64(weatherSeconds) {
		ports += w[second(v.Time())-ago]
	}
	_, rate := v.Plan().Promise()
	full := max(stormPace, rate/2/int(time.Second/Tick))
	switch {
	case ports <= stormPorts:
		return pace{true, ticks * full}
	case ports <= rate/2:
		return pace{false, ticks * max(stormPace, full/8)}
	}
	return pace{false, ticks * stormPace}
}
