package workload

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// LieKind is a way in which a controller misbehaves.
type LieKind string

// The kinds of lie.
const (
	Slow        LieKind = "slow"         // as leader, proposes only every Lie.Every
	Creep       LieKind = "creep"        // as leader, is as slow as it can be without being deposed
	Censor      LieKind = "censor"       // drops the reports of a tenth of the switches, or of one
	Equivocate  LieKind = "equivocate"   // sends different blocks and votes to different peers
	Forge       LieKind = "forge"        // passes on reports that no switch signed
	Replay      LieKind = "replay"       // passes on old true reports
	Dark        LieKind = "dark"         // as leader, hides its blocks from two honest peers
	Mute        LieKind = "mute"         // stays connected and never votes
	BadSnapshot LieKind = "bad-snapshot" // overclaims its height and serves wrong pieces
	BadRoute    LieKind = "bad-route"    // signs wrong answers
	StaleRead   LieKind = "stale-read"   // serves old versions as fresh
	Flood       LieKind = "flood"        // sends costly junk
	Accuse      LieKind = "accuse"       // complains about honest leaders and submits false proofs
	Hoard       LieKind = "hoard"        // as leader, sits on reports and then proposes them as a burst
	Tease       LieKind = "tease"        // as leader, shows its blocks in time to only f honest peers
	Echo        LieKind = "echo"         // forwards committed reports over and over, to keep its peers behind
)

// LieKinds lists every kind of lie.
var LieKinds = []LieKind{Slow, Creep, Censor, Equivocate, Forge, Replay, Dark, Mute, BadSnapshot, BadRoute, StaleRead, Flood, Accuse, Hoard, Tease, Echo}

// Lie is the arg of a "lie" fault.
type Lie struct {
	Kind      LieKind
	Every     time.Duration // "slow:MS": the time between proposals
	OneSwitch bool          // "censor:one" or "censor:1": a single victim
}

// ParseLie reads the form that [Lie.String] writes.
func ParseLie(text string) (Lie, error) {
	name, detail, detailed := strings.Cut(strings.ToLower(text), ":")
	lie, detail := Lie{Kind: LieKind(strings.TrimSpace(name))}, strings.TrimSpace(detail)
	switch {
	case !slices.Contains(LieKinds, lie.Kind):
		return Lie{}, fmt.Errorf("%.80q is not one of the lies %v", text, LieKinds)
	case lie.Kind == Slow:
		ms, err := strconv.ParseFloat(detail, 64)
		if inRange := ms >= 0.001 && ms <= float64(MaxTime.Milliseconds()); err != nil || !inRange {
			return Lie{}, fmt.Errorf("%.80q needs the milliseconds between proposals, as in slow:2000", text)
		}
		lie.Every = fromMillis(ms)
	case lie.Kind == Censor && (detail == "one" || detail == "1"):
		lie.OneSwitch = true
	case detailed:
		return Lie{}, fmt.Errorf("%.80q: only slow:MS and censor:one have a part after the colon", text)
	}
	return lie, nil
}

// String returns the lie as faults.csv spells it.
func (l Lie) String() string {
	switch {
	case l.Kind == Slow:
		return "slow:" + formatMillis(l.Every)
	case l.OneSwitch:
		return "censor:one"
	}
	return string(l.Kind)
}
