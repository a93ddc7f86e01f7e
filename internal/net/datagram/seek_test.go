package datagram_test

import (
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

var secondAddress, newPort = netip.MustParseAddrPort("[2001:db8::7]:7401"), netip.MustParseAddrPort("[2001:db8::1]:999")

func TestARestoredPathAnswersFromTheAddressThatIsCalledNow(t *testing.T) {
	p := newPair(t)
	p.toServer(p.sent(report), here)
	p.server, p.far.called = datagram.NewServer(p.host, p.key), secondAddress.Addr()
	must.Get(p.server.Restore(&p.far, p.path.Append(nil)))
	p.toServer(p.sent(report), here)
	if p.path.Send(report); p.far.answered != p.far.called {
		t.Errorf("it answers from %v", p.far.answered)
	}
}

type closingTray struct {
	tray
	closed bool
}

func (c *closingTray) Close() error {
	c.closed = true
	return nil
}

func TestALinkMovesToTheSocketAndAddressThatAreAnsweredWithNoHandshake(t *testing.T) {
	p, first, second := newPair(t), new(closingTray), new(closingTray)
	both, port := []netip.AddrPort{there, secondAddress}, p.socket.Port(second)
	p.link.Seek(p.socket.Port(first), both, report)
	if p.link.Seek(port, both, report); !first.closed || len(second.out) != 2 || len(p.sent([]byte("by the old way"))) != 1 {
		t.Fatal("a search keeps an earlier one's socket, misses an address, or gives up the link's own way")
	}
	second.in = []packet{{p.toServer(second.take()[1:], newPort)[0].data, secondAddress}}
	must.Pass(t, port.Run())
	if len(p.sent(report)) != 0 || len(second.out) != 2 || second.out[1].address != secondAddress {
		t.Fatal("the link has not moved")
	}
	if p.toServer(second.take(), newPort); len(p.up) != 2 {
		t.Errorf("%d messages have come, not the search's and the next", len(p.up))
	}
	if p.link.Stay(); second.closed {
		t.Error("the socket in use is closed")
	}
	if p.link.Close(); !second.closed {
		t.Error("the socket outlasts the link")
	}
}
