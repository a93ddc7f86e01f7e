package read

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestMoments(t *testing.T) {
	now := time.Date(2027, 1, 6, 0, 30, 0, 0, time.FixedZone("", 3600))
	for text, want := range map[string]string{
		"00:10":                     "2027-01-05T23:10:00Z 1m0s",
		"8:48":                      "2027-01-05T07:48:00Z 1m0s",
		"08:48:30":                  "2027-01-05T07:48:30Z 1s",
		"23:20Z":                    "2027-01-05T23:20:00Z 1m0s",
		"23:40Z":                    "2027-01-04T23:40:00Z 1m0s",
		"18:00-05:00":               "2027-01-05T23:00:00Z 1m0s",
		"2026-12-31 08:48":          "2026-12-31T07:48:00Z 1m0s",
		"2026-12-31T08:48:01.250Z":  "2026-12-31T08:48:01.25Z 1s",
		"23:20 UTC":                 "2027-01-05T23:20:00Z 1m0s",
		"2026-12-31 08:48:02 +0200": "2026-12-31T06:48:02Z 1s",
		"1h30m ago":                 "2027-01-05T22:00:00Z 1m0s",
		"-5m ago":                   "",
		"2026-02-30T08:48":          "",
		"0001-01-01T00:00Z":         "",
		"yesterday":                 "",
		"25:00":                     "",
	} {
		got := ""
		if at, precision, err := parseMoment(text, now); err == nil {
			got = at.UTC().Format(time.RFC3339Nano) + " " + precision.String()
		}
		if got != want {
			t.Errorf("%s is %q, want %q", text, got, want)
		}
	}
}

func TestATimeThatClocksShowedTwiceOrNeverNeedsAnOffset(t *testing.T) {
	now := time.Date(2026, 10, 25, 9, 0, 0, 0, must.Get(time.LoadLocation("Europe/Amsterdam")))
	for text, clear := range map[string]bool{"02:12": false, "2026-03-29T02:12": false, "02:12+02:00": true, "01:59": true, "03:00": true, "2026-03-29T03:00": true} {
		if at, _, err := parseMoment(text, now); (err == nil) != clear {
			t.Errorf("%s gives %v, %v", text, at, err)
		}
	}
}
