package pace

import (
	"testing"
	"time"
)

func TestPeersFallTogetherOnlyInPairsAndWhileAQuorumTalks(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		quiet []time.Duration
		fell  bool
	}{
		"alone":                   {[]time.Duration{40 * ms, 0, 0, 0, 0, 0}, false},
		"with a farther one":      {[]time.Duration{40 * ms, 25 * ms, 0, 0, 0, 0}, true},
		"too lately":              {[]time.Duration{35 * ms, 35 * ms, 0, 0, 0, 0}, false},
		"beside one long dead":    {[]time.Duration{40 * ms, 900 * ms, 0, 0, 0, 0}, false},
		"with no quorum in touch": {[]time.Duration{40 * ms, 40 * ms, 40 * ms, 0, 0, 0}, false},
	} {
		h := Hearing{Now: time.Second, Quorum: 5, Patience: 75 * ms, Gap: 75 * ms, Heartbeat: 50 * ms, Owed: time.Second}
		for _, quiet := range c.quiet {
			h.Peers = append(h.Peers, &Contact{Spoke: h.Now - quiet})
		}
		if fell, silent := h.FellTogether(h.Peers[0]), h.Silent(h.Peers[0]); fell != c.fell || silent != c.fell {
			t.Errorf("%s: it fell: %t; it is silent: %t", name, fell, silent)
		}
	}
}
