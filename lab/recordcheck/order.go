package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/client"
)

// Amnesia is when a stopped controller's folder was emptied, damaged or put back.
type Amnesia struct {
	At  moment
	Who string
}

func (s *seat) noteAmnesia() { add(&rec.Amnesias, Amnesia{now(), s.name}) }

// Drain is one run of drain, or with no Reason of undrain. Version is 0 unless it was called certified.
type Drain struct {
	Span
	Switch, Port, Reason string
	Until                time.Time
	Version              uint64
}

func (d Drain) covers(at, port string) bool { return port == d.Port && (port != "" || at == d.Switch) }

var (
	certifiedAt = regexp.MustCompile(`is certified, as of version (\d+)`)
	drainedTo   = regexp.MustCompile(`(?m)^[+~] drain .* until ([-0-9T:]+Z)`)
)

// drain drains a link or a switch, or for 0 seconds undrains it.
func drain(at int, port string, seconds int) {
	d, verb := Drain{Span: Span{Began: now()}, Switch: sw(at), Port: port}, "undrain"
	if seconds > 0 {
		d.Reason = fmt.Sprint("work", serial.Add(1))
		verb = fmt.Sprintf("drain --for %ds --force --reason %s", seconds, d.Reason)
	}
	text, _ := ctl("%s %s %s --timeout 5s --key t/operators/oncall.key", verb, d.Switch, port)
	if m := certifiedAt.FindStringSubmatch(text); m != nil {
		d.Version = get(strconv.ParseUint(m[1], 10, 64))
	}
	if m := drainedTo.FindStringSubmatch(text); m != nil {
		d.Until = get(time.Parse(time.RFC3339, m[1]))
	}
	d.Ended = now()
	add(&rec.Drains, d)
}

func (v *verdict) drains() {
	for i, d := range v.Drains {
		if d.Reason == "" || d.Version == 0 {
			continue
		}
		for _, a := range v.answers {
			if !a.HasPlan || a.Version < d.Version || !a.Time.Before(d.Until) || !v.binds(d.Version, v.era(a.Version)) {
				continue
			}
			ended := slices.ContainsFunc(v.Drains[i+1:], func(e Drain) bool { return e.Began < a.Ended && d.covers(e.Switch, e.Port) }) ||
				slices.ContainsFunc(v.Changes, func(c Change) bool {
					return c.Ended > d.Began && c.Began < a.Ended && strings.HasPrefix(c.Edits, "--unwire") && strings.HasSuffix(c.Edits, ","+d.Port)
				})
			listed := slices.ContainsFunc(a.Drains, func(x client.Drain) bool { return x.Reason == d.Reason })
			v.expect("P165 P172 a certified drain holds until it ends", listed || ended, "%v lacks %+v, and has %v", a, d, a.Drains)
		}
	}
}

// shown holds each controller's own answers against its earlier ones.
func (v *verdict) shown() {
	earlier := map[string][]*Read{}
	for _, a := range slices.Backward(v.answers) {
		if a.From == "" || slices.Contains(v.Liars, a.From) {
			continue
		}
		i := slices.IndexFunc(earlier[a.From], func(b *Read) bool {
			return b.Version > a.Version && b.Ended < a.Began && !v.givenUp(b.Version) &&
				!slices.ContainsFunc(v.Amnesias, func(x Amnesia) bool { return x.Who == a.From && x.At > b.Began && x.At < a.Ended })
		})
		v.expect("P34 a controller never goes back behind what it has shown", i < 0, "%v follows %v", a, earlier[a.From][max(i, 0):i+1])
		earlier[a.From] = append(earlier[a.From], a)
	}
}

func (v *verdict) times() {
	for i := 1; i < len(v.answers); i++ {
		a, b := v.answers[i-1], v.answers[i]
		v.expect("P23 P49 a version has one time", a.Version != b.Version || a.Time.Equal(b.Time), "%v is of %v, and %v of %v", a, a.Time, b, b.Time)
	}
}
