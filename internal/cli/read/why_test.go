package read

import (
	"testing"
	"time"
)

func TestMoments(t *testing.T) {
	now := time.Date(2027, 1, 6, 0, 30, 0, 0, time.FixedZone("", 3600))
	for text, want := range map[string]string{
		"00:10":                    "2027-01-05T23:10:00Z 1m0s",
		"8:48":                     "2027-01-05T07:48:00Z 1m0s",
		"08:48:30":                 "2027-01-05T07:48:30Z 1s",
		"23:20Z":                   "2027-01-05T23:20:00Z 1m0s",
		"23:40Z":                   "2027-01-04T23:40:00Z 1m0s",
		"18:00-05:00":              "2027-01-05T23:00:00Z 1m0s",
		"2026-12-31 08:48":         "2026-12-31T07:48:00Z 1m0s",
		"2026-12-31T08:48:01.250Z": "2026-12-31T08:48:01.25Z 1s",
		"yesterday":                "",
		"25:00":                    "",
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
