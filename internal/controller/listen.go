package controller

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

type listeners struct {
	peers, switches, api, monitoring net.Listener
	peerAddress, switchAddress       string
}

// addresses returns where a controller listens.
func addresses(conf *config.Controller, self *cert.Member) config.Listen {
	return config.Listen{
		Peer: cmp.Or(conf.Listen.Peer, self.PeerAddress), Switch: cmp.Or(conf.Listen.Switch, self.SwitchAddress), API: cmp.Or(conf.Listen.API, self.APIAddress),
	}
}

// listenAt listens on all of the machine's addresses for a name that means a loopback address here. Debian gives a
// machine's own name one, and others know the name by another.
func listenAt(network transport.Network, address string) (net.Listener, error) {
	l, err := network.Listen(address)
	if err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(address) // Listen has parsed it.
	_, notIP := netip.ParseAddr(host)
	if at, ok := l.Addr().(*net.TCPAddr); !ok || !at.IP.IsLoopback() || notIP == nil || host == "localhost" {
		return l, nil
	}
	_ = l.Close()
	return network.Listen(":" + port)
}

// meetPeers has the mesh serve and dial a roster. It dials only once it holds the controller's address, so
// that a second process does not take the place of the first at the peers.
func (c *controller) meetPeers(network transport.Network, l *listeners, lineage *cert.Lineage, self *cert.Member) error {
	address := addresses(c.config, self).Peer
	if l.peers == nil || address != l.peerAddress {
		if l.peers != nil {
			_ = l.peers.Close()
		}
		peers, err := listenAt(network, address)
		if err != nil {
			return fmt.Errorf("cannot listen for peers: %w", err)
		}
		l.peers, l.peerAddress = peers, address
		defer c.mesh.Serve(peers)
	}
	c.setPeers(lineage)
	return nil
}

func (c *controller) setPeers(lineage *cert.Lineage) {
	c.lineage.Store(lineage)
	c.mesh.SetRoster(lineage.Roster())
}

// listenForSwitches may come before anything accepts. Their calls then wait in the kernel, and need not be repeated.
func (l *listeners) listenForSwitches(network transport.Network, conf *config.Controller, self *cert.Member) (err error) {
	address := addresses(conf, self).Switch
	if l.switches != nil {
		if address == l.switchAddress {
			return nil
		}
		_ = l.switches.Close()
	}
	if l.switches, err = listenAt(network, address); err != nil {
		return fmt.Errorf("cannot listen for switches: %w", err)
	}
	l.switchAddress = address
	return nil
}

// listen opens all but the peers' socket.
func (l *listeners) listen(network transport.Network, conf *config.Controller, self *cert.Member) (err error) {
	if err := l.listenForSwitches(network, conf, self); err != nil {
		return err
	}
	if l.api, err = listenAt(network, addresses(conf, self).API); err != nil {
		return fmt.Errorf("cannot listen for readers: %w", err)
	}
	if conf.Metrics == "" {
		return nil
	}
	if l.monitoring, err = (transport.TCP{}).Listen(conf.Metrics); err != nil {
		return fmt.Errorf("cannot serve metrics: %w", err)
	}
	return nil
}

func (l *listeners) close() {
	for _, listener := range []net.Listener{l.peers, l.switches, l.api, l.monitoring} {
		if listener != nil {
			_ = listener.Close()
		}
	}
}
