package bgpls

import (
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAPeerThatHangsUpIsCalledEverMoreSeldom(t *testing.T) {
	simulate(t, func(t *testing.T, s *scene) {
		defer s.stop()
		call := <-s.calls
		for _, want := range []float64{2, 4, 8, 16, 32, 60, 60} {
			must.Pass(t, call.conn.Close())
			ended := time.Now()
			call = <-s.calls
			if waited := time.Since(ended).Seconds(); waited > want || waited < want*3/4 {
				t.Errorf("it called after %v s, want about %v", waited, want)
			}
		}
		must.Pass(t, call.conn.Close())
	})
}

func TestALinksNameIsASCII(t *testing.T) {
	for port, want := range map[string]string{"xe-0/0/1.100": "xe-0/0/1.100", "xn--Not A Label": "xn--Not A Label", "München.1": "xn--Mnchen-3ya.1"} {
		if got := asciiName(port); got != want {
			t.Errorf("%q is sent as %q, want %q", port, got, want)
		}
	}
	for _, port := range []string{"xn--ü", "Port Süd", "端口1", strings.Repeat("é.", 42)} {
		if got := asciiName(port); got == "" || len(got) > maxName || len(got) != utf8.RuneCountInString(got) {
			t.Errorf("%q is sent as %q", port, got)
		}
	}
}
