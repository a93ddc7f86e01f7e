package bgpls

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"golang.org/x/net/ipv4"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func TestAnOpenMayHaveLongParametersAndStrangeCapabilities(t *testing.T) {
	offered := []byte{1, 4, 0x40, 0x04, 0, 71, 65, 4, 0, 0, 0xfd, 0xe8, 75, 3, 'F', 'R', 'R'}
	for _, lengths := range [][]byte{{19, 2, 17}, {255, 255, 0, 20, 2, 0, 17}} {
		body := slices.Concat([]byte{4, 0xfd, 0xe8, 0, 30, 192, 0, 2, 2}, lengths, offered)
		m, err := readMessage(bytes.NewReader(slices.Concat(bytes.Repeat([]byte{0xff}, 16), []byte{0, byte(19 + len(body)), bgp.BGP_MSG_OPEN}, body)))
		must.Pass(t, err)
		if linkState, longAS := capabilities(m.Body.(*bgp.BGPOpen)); !linkState || !longAS {
			t.Errorf("%x gives %+v", body, m.Body)
		}
	}
}

func TestASessionIsDialledWithTheHighestTTL(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	s := Speaker{peer: settings}
	s.peer.Address = netip.MustParseAddrPort(listener.Addr().String())
	conn, _, err := s.dialTCP(t.Context())
	must.Pass(t, err)
	defer conn.Close()
	if ttl := must.Get(ipv4.NewConn(conn).TTL()); ttl != 255 {
		t.Errorf("the TTL is %d", ttl)
	}
}

func TestTheFirstTopologyEndsThoughAStormDoesNot(t *testing.T) {
	const links = 20
	n, peer := viewtest.New(t, viewtest.Ring(links, 1)).Boot().Connect(), newLearned()
	var r rib
	for turn := uint32(0); turn == 0 || !r.whole(); turn++ {
		if turn > 2*links {
			t.Fatal("the first topology has no end")
		}
		for id := range uint32(links) {
			setLink(n, id, 100+turn)
		}
		r.aim(n.View.Plan(), n.View.Costs())
		peer.hear(t, &r, 3)
	}
	if len(peer.metrics) != 2*links || r.backlog() == 0 {
		t.Errorf("the peer has %d ways, and %d changes wait", len(peer.metrics), r.backlog())
	}
}
