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
	Slow        LieKind = "slow"         // as leader, lets its cuts out only every Lie.Every
	Creep       LieKind = "creep"        // as leader, is as slow as it can be without being deposed
	Censor      LieKind = "censor"       // drops the reports of a tenth of the switches, or of one
	Equivocate  LieKind = "equivocate"   // sends different cuts and votes to different peers
	Forge       LieKind = "forge"        // passes on reports that no switch signed
	Replay      LieKind = "replay"       // passes on old true reports
	Dark        LieKind = "dark"         // as leader, hides its cuts and batches from two honest peers
	Mute        LieKind = "mute"         // stays connected, and never acks or votes
	BadSnapshot LieKind = "bad-snapshot" // overclaims its height and serves wrong pieces
	BadRoute    LieKind = "bad-route"    // signs wrong answers
	StaleRead   LieKind = "stale-read"   // serves old versions as fresh
	Flood       LieKind = "flood"        // sends costly junk
	Accuse      LieKind = "accuse"       // complains about honest leaders and submits false proofs
	Hoard       LieKind = "hoard"        // as leader, sits on batches and then names them as a burst
	Tease       LieKind = "tease"        // as leader, shows its cuts in time to only f honest peers
	Echo        LieKind = "echo"         // fills its lane with committed reports, to keep its peers behind
	Outrun      LieKind = "outrun"       // as leader, keeps f honest peers in catch-up with runs of empty cuts
	Jam         LieKind = "jam"          // uses a stolen key to have a report timed that the leader lacks
	Postdate    LieKind = "postdate"     // as leader, dates its cuts ahead, while its fellows keep the voters lagging
	Pad         LieKind = "pad"          // adds unsigned fields to its cuts and batches
	Partial     LieKind = "partial"      // sends its batches to only some
	Rival       LieKind = "rival"        // gives each peer another batch for one place
	Phantom     LieKind = "phantom"      // acks data that it never serves
	Gaps        LieKind = "gaps"         // fills its lane with batches that follow nothing
	Stuff       LieKind = "stuff"        // fills its lane with a stolen key's reports
	Behind      LieKind = "behind"       // always says that it is behind
	Rush        LieKind = "rush"         // as leader, signs cuts too fast
	Shuffle     LieKind = "shuffle"      // as leader, names a lane's batches out of order
	Freeze      LieKind = "freeze"       // as leader, holds block time still
	Swamp       LieKind = "swamp"        // fills its window with forgeries that prove nothing
	Cram        LieKind = "cram"         // as leader, fills its cuts with what its fellows give it alone

	Starve   LieKind = "starve"   // grants switches no credit
	Lavish   LieKind = "lavish"   // grants them endless credit
	Withhold LieKind = "withhold" // carries their reports, and gives no receipt or record
	Grab     LieKind = "grab"     // as a standby, takes up every report at once
	Disown   LieKind = "disown"   // soon says of every cookie that it cannot open it
)

// DeliveryLies lists the kinds of lie that are told only to switches.
var DeliveryLies = []LieKind{Starve, Lavish, Withhold, Grab, Disown}

// LieKinds lists every other kind of lie.
var LieKinds = []LieKind{
	Slow, Creep, Censor, Equivocate, Forge, Replay, Dark, Mute, BadSnapshot, BadRoute, StaleRead, Flood, Accuse, Hoard, Tease, Echo,
	Outrun, Jam, Postdate, Pad, Partial, Rival, Phantom, Gaps, Stuff, Behind, Rush, Shuffle, Freeze, Swamp, Cram,
}

// Lie is the arg of a "lie" fault.
type Lie struct {
	Kind      LieKind
	Every     time.Duration // "slow:MS": the time between proposals
	OneSwitch bool          // "censor:one" or "censor:1": a single victim
	Stolen    string        // "jam:SWITCH", "stuff:SWITCH" or "postdate:SWITCH": the switch whose key the liar has
}

// ParseLie reads the form that [Lie.String] writes.
func ParseLie(text string) (Lie, error) {
	name, detail, detailed := strings.Cut(text, ":")
	lie, detail := Lie{Kind: LieKind(strings.ToLower(strings.TrimSpace(name)))}, strings.TrimSpace(detail)
	switch {
	case !slices.Contains(LieKinds, lie.Kind) && !slices.Contains(DeliveryLies, lie.Kind):
		return Lie{}, fmt.Errorf("%.80q is not one of the lies %v", text, slices.Concat(LieKinds, DeliveryLies))
	case lie.Kind == Slow:
		ms, err := strconv.ParseFloat(detail, 64)
		if inRange := ms >= 0.001 && ms <= float64(MaxTime.Milliseconds()); err != nil || !inRange {
			return Lie{}, fmt.Errorf("%.80q needs the milliseconds between proposals, as in slow:2000", text)
		}
		lie.Every = fromMillis(ms)
	case lie.Kind == Censor && (strings.EqualFold(detail, "one") || detail == "1"):
		lie.OneSwitch = true
	case (lie.Kind == Jam || lie.Kind == Stuff || lie.Kind == Postdate) && detail != "":
		lie.Stolen = detail
	case detailed:
		return Lie{}, fmt.Errorf("%.80q: only slow:MS, censor:one, jam:SWITCH, stuff:SWITCH and postdate:SWITCH have a part after the colon", text)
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
	case l.Stolen != "":
		return string(l.Kind) + ":" + l.Stolen
	}
	return string(l.Kind)
}
