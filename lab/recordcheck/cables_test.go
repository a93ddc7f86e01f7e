package main

import "testing"

func TestOnlyItsFarEndsRevocationExcusesADownLink(t *testing.T) {
	v := &verdict{Record: &Record{Changes: []Change{{Span: Span{10, 20}, Edits: "--revoke s1"}}}}
	for name, c := range map[string]struct {
		stillUp     string
		step, until moment
		want        bool
	}{
		"revoked since the saved step": {"s1", 5, 25, true},
		"another switch is revoked":    {"s10", 5, 25, false},
		"both ends say down":           {"", 5, 25, false},
		"down before the revocation":   {"s1", 5, 8, false},
		"saved after the revocation":   {"s1", 22, 25, false},
	} {
		if got := v.mayBeShunned(LinkV{StillUp: c.stillUp}, c.step, c.until); got != c.want {
			t.Errorf("%s: excused is %v", name, got)
		}
	}
}
