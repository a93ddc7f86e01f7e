package agent

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

type problems struct {
	NopObserver
	last error
}

func (p *problems) Problem(_ Controller, err error) { p.last = err }

func TestASilentHomeIsNamedAndItsKeysAreFetchedOnlyIfItsNameHasMoved(t *testing.T) {
	for to, moved := range map[string]bool{"127.0.0.1:7401": false, "127.0.0.2:7401": true} {
		told := new(problems)
		a := &Agent{config: Config{Observer: told}}
		r := &runner{agent: a, ctx: context.Background()}
		u := &uplink{runner: r, home: true, member: &cert.Member{SwitchAddress: "localhost:7401"}}
		u.to, u.heard = netip.MustParseAddrPort(to), true
		u.link, r.uplinks = new(datagram.Link), []*uplink{u}
		now := time.Now()
		u.probed(now)
		if u.probed(now.Add(silentAfter)); told.last != nil {
			t.Errorf("a short silence brings %v", told.last)
		}
		u.probed(now.Add(silentAfter + time.Second))
		if r.aside.Wait(); !errors.Is(told.last, errSilent) || len(a.take(nil)) > 0 != moved {
			t.Errorf("with keys for %s, the observer is told %v, or new keys are wanted amiss", to, told.last)
		}
	}
}
