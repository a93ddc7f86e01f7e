package datagram_test

import (
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
)

// A gateway pushes by the path of the last message.
func TestAWithheldDatagramCannotBringBackAPathThatTheClientHasLeft(t *testing.T) {
	for name, move := range map[string]func(*pair){
		"new keys":     func(p *pair) { p.fetchKeys(t, elsewhere) },
		"a new cookie": func(p *pair) { p.toClient(p.toServer(p.sent(report), elsewhere)) },
	} {
		p := newPair(t)
		p.toServer(p.sent(report), here)
		withheld := p.sent(report)
		move(p)
		p.toServer(p.sent(report), elsewhere)
		p.toServer(withheld, here)
		if p.path.Send(report); p.far.take()[0].address != elsewhere {
			t.Errorf("after a move with %s, a push goes to the old address", name)
		}
	}
}

func TestTwoHoldersOfAKeyAreEachHeardWithinARoundTrip(t *testing.T) {
	p := newPair(t)
	first := p.link
	p.fetchKeys(t, elsewhere)
	links, addresses := []*datagram.Link{first, p.link}, []netip.AddrPort{here, elsewhere}
	for i := range 10 {
		from := addresses[i%2]
		p.link = links[i%2]
		p.toServer(p.toClient(p.toServer(p.sent(report), from)), from)
		if p.path.Send(report); len(p.up) != i+1 || p.far.take()[0].address != from {
			t.Fatalf("message %d is lost, or the other holder is answered", i)
		}
	}
}
