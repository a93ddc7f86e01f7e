package read

import (
	"fmt"
	"strings"
	"time"
)

const atFlag = "at"

const momentHelp = `TIME is 08:48 or 08:48:30, for the last such time, or has a date first, as in 2027-01-06T08:48. It is
in this machine's time zone, unless it ends in Z, UTC or an offset such as +01:00. It may also be '90m ago'.`

// moment is a time that a person has typed, as a flag's value. It is zero until it is set.
type moment struct {
	time.Time
	// precision says whether it names a minute or a second.
	precision time.Duration
}

// Set implements pflag.Value.
func (m *moment) Set(text string) (err error) {
	m.Time, m.precision, err = parseMoment(text, time.Now())
	return err
}

// Type implements pflag.Value.
func (*moment) Type() string { return "time" }

// String implements pflag.Value. No moment has a default to show.
func (*moment) String() string { return "" }

// resolve sets a version to that of a moment, if that is set.
func (c call) resolve(at moment, version *uint64) (err error) {
	if !at.IsZero() {
		*version, err = c.VersionAt(c.ctx, at.Time)
	}
	return err
}

func parseMoment(text string, now time.Time) (_ time.Time, precision time.Duration, _ error) {
	if length, relative := strings.CutSuffix(text, " ago"); relative {
		if d, err := time.ParseDuration(length); err == nil && d >= 0 {
			return now.Add(-d), time.Minute, nil
		}
	}
	plain := strings.NewReplacer(" UTC", "Z", "UTC", "Z", " +", "+", " -", "-").Replace(text)
	for _, date := range []string{"", time.DateOnly + "T", time.DateOnly + " "} {
		for clock, precision := range map[string]time.Duration{"15:04": time.Minute, time.TimeOnly: time.Second} {
			for _, zone := range []string{"", "Z07:00", "-0700"} {
				typed, err := time.Parse(date+clock+zone, plain)
				if err != nil || typed.IsZero() {
					continue
				}
				if _, offset := typed.Zone(); zone != "" {
					now = now.In(time.FixedZone("", offset))
				}
				t, err := onClocks(typed, date != "", now)
				return t, precision, err
			}
		}
	}
	return time.Time{}, 0, fmt.Errorf("%q is not a time such as 08:48, 08:48:30, 2027-01-06T08:48Z or '90m ago'", text)
}

// onClocks returns when clocks in now's zone showed what was typed. With no date, that is the last such time.
func onClocks(typed time.Time, dated bool, now time.Time) (time.Time, error) {
	on := func(day time.Time) time.Time {
		return time.Date(day.Year(), day.Month(), day.Day(), typed.Hour(), typed.Minute(), typed.Second(), typed.Nanosecond(), now.Location())
	}
	t, clock := on(now), typed.Format(time.TimeOnly)
	if dated {
		t = on(typed)
	} else if t.After(now) {
		t = on(now.AddDate(0, 0, -1))
	}
	for hours := range 3 {
		if shown := t.Add(time.Duration(hours-1) * time.Hour).Format(time.TimeOnly); (shown == clock) != (hours == 1) {
			return time.Time{}, fmt.Errorf("the clocks were changed on %s, and showed %s twice or never: add an offset, as in %s", t.Format(time.DateOnly), clock, clock+t.Format("-07:00"))
		}
	}
	return t, nil
}
