package operate

import (
	"net"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// FuzzParsePlace holds that a place which a plan would take reads the same when it is spelt out.
func FuzzParsePlace(f *testing.F) {
	for _, text := range []string{"dc1=10.0.0.1", "dc1=host:7500", "dc2=::1", "dc2=[::1]", "dc3=[fe80::1%eth0]:65533", "dc1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		c, err := parsePlace("c1", text)
		if err != nil || plan.CheckAddress(c.PeerAddress) != nil {
			return
		}
		if _, _, err := net.SplitHostPort(c.APIAddress); err != nil {
			t.Errorf("%q gives the address %q", text, c.APIAddress)
		}
		if back, err := parsePlace("c1", c.Site+"="+c.PeerAddress); err != nil || back != c {
			t.Errorf("%q is %+v, which reads back as %+v, %v", text, c, back, err)
		}
	})
}
