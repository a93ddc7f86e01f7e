package agent

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
)

// What a controller sends to a socket takes the room of all else that comes to it.
func TestNoTwoControllersAnswerToOneSocket(t *testing.T) {
	network := &netfile.Network{Switches: []netfile.Switch{{Name: "s", Region: "r", Role: netfile.Core}}}
	cluster, conn := notary.New(must.Get(bootstrap.New(network, bootstrap.Options{N: 7, Seed: 1})), time.Now()), must.Get(openSocket())
	defer conn.Close()
	r := &runner{agent: &Agent{config: Config{Key: cluster.Switches[0], Trust: cluster.Lineage(), Datagrams: &Datagrams{datagram.NewSocket(conn), openSocket}}}}
	members, callers := cluster.Lineage().Roster().Members, map[netip.AddrPort]bool{}
	for _, member := range members {
		controller := must.Get(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		member.SwitchAddress = controller.LocalAddr().String()
		u := &uplink{runner: r, member: &member}
		u.greet(time.Now())
		t.Cleanup(u.close)
		_, from, err := controller.ReadFromUDPAddrPort(make([]byte, 1500))
		must.Pass(t, err)
		must.Pass(t, controller.Close())
		callers[from] = true
	}
	if len(callers) != len(members) {
		t.Errorf("%d controllers answer to %d sockets", len(members), len(callers))
	}
}

func TestARemovedControllersRefusalOpensNoSocket(t *testing.T) {
	network := &netfile.Network{Switches: []netfile.Switch{{Name: "s", Region: "r", Role: netfile.Core}}}
	cluster, conn := notary.New(must.Get(bootstrap.New(network, bootstrap.Options{N: 7, Seed: 1})), time.Now()), must.Get(openSocket())
	defer conn.Close()
	open := func() (DatagramConn, error) {
		t.Error("it opens a socket that nobody will close")
		return conn, nil
	}
	a, member := &Agent{config: Config{Key: cluster.Switches[0], Trust: cluster.Lineage(), Datagrams: &Datagrams{datagram.NewSocket(conn), open}}}, cluster.Lineage().Roster().Members[0]
	controller := must.Get(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer controller.Close()
	member.SwitchAddress = controller.LocalAddr().String()
	u := &uplink{runner: &runner{agent: a}, member: &member}
	u.Refused()
	u.close()
	a.take(nil)[0](nil, time.Now())
}
