package agent

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

type problems struct {
	NopObserver
	last error
}

func (p *problems) Problem(_ Controller, err error) { p.last = err }

// deadSocket is never answered.
type deadSocket struct{ called []netip.AddrPort }

func (*deadSocket) Serve(func([]byte, transport.Ends)) error { return nil }

func (s *deadSocket) Send(_ []byte, to transport.Ends) { s.called = append(s.called, to.Remote) }

func (*deadSocket) Close() error { return nil }

func TestASilentHomeIsNamedAndSoughtFromNewSocketsWhereItsNameLeadsWithNoNewKeys(t *testing.T) {
	for _, was := range []string{"127.0.0.1:7401", "127.0.0.2:7401"} {
		var opened []*deadSocket
		told, d := new(problems), NewDatagrams(new(deadSocket))
		d.open = func() (DatagramConn, error) {
			opened = append(opened, new(deadSocket))
			return opened[len(opened)-1], nil
		}
		a := &Agent{config: Config{Observer: told, Datagrams: d}}
		r := &runner{agent: a, ctx: t.Context()}
		u := &uplink{runner: r, home: true, member: &cert.Member{SwitchAddress: "localhost:7401"}}
		u.link = d.socket.Link(ident.Cluster{}, keys.Generate[keys.Switch](), keys.NewVerifier(keys.Generate[keys.Controller]().Public()), u)
		u.link.Greet(netip.MustParseAddrPort(was))
		u.echoed, r.uplinks = true, []*uplink{u}
		start := time.Now()
		probe := func(after time.Duration) {
			u.probed(start.Add(after), nil)
			r.aside.Wait()
			for _, e := range a.take(nil) {
				e(nil, start.Add(after))
			}
		}
		probe(0)
		if probe(seekAfter / 2); len(opened) > 0 {
			t.Error("one lost probe costs a socket")
		}
		if probe(silentAfter); told.last != nil {
			t.Errorf("a short silence brings %v", told.last)
		}
		if probe(silentAfter + seekLimit); !errors.Is(told.last, errSilent) || u.next != nil || len(opened) != 2 {
			t.Fatalf("the observer is told %v, %d sockets were opened, or new keys are wanted", told.last, len(opened))
		}
		for _, s := range opened {
			if !slices.Contains(s.called, netip.MustParseAddrPort("127.0.0.1:7401")) {
				t.Errorf("with keys for %s, a new socket calls %v", was, s.called)
			}
		}
	}
}
