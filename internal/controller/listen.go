package controller

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"strings"

	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

type listeners struct {
	peers, api, monitoring     net.Listener
	switches                   gateway.Sockets
	peerAddress, switchAddress string
}

// addresses returns where a controller listens.
func addresses(conf *config.Controller, self *cert.Member) config.Listen {
	return config.Listen{
		Peer: cmp.Or(conf.Listen.Peer, self.PeerAddress), Switch: cmp.Or(conf.Listen.Switch, self.SwitchAddress), API: cmp.Or(conf.Listen.API, self.APIAddress),
	}
}

func listenAt(network transport.Network, address string) (net.Listener, error) {
	machine, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	return listenOn(machine, network, address)
}

// listenOn listens on all of a machine's addresses if its own name means a loopback address here, as it does on Debian.
// Others know that name by another address.
func listenOn(machine string, network transport.Network, address string) (net.Listener, error) {
	l, err := network.Listen(address)
	if err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(address) // Listen has parsed it.
	if at, ok := l.Addr().(*net.TCPAddr); !ok || !at.IP.IsLoopback() || !names(host, machine) {
		return l, nil
	}
	_ = l.Close()
	return network.Listen(":" + port)
}

// names reports whether host is a machine's name, with any domain or none.
func names(host, machine string) bool {
	host, _, _ = strings.Cut(host, ".")
	machine, _, _ = strings.Cut(machine, ".")
	return machine != "localhost" && strings.EqualFold(host, machine)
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
	if l.switches.Streams != nil {
		if address == l.switchAddress {
			return nil
		}
		l.switches.Close()
	}
	if l.switches.Streams, err = listenAt(network, address); err != nil {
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
	if err := l.switches.ListenForDatagrams(network); err != nil {
		return fmt.Errorf("cannot listen for switches: %w", err)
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
	l.switches.Close()
	for _, listener := range []net.Listener{l.peers, l.api, l.monitoring} {
		if listener != nil {
			_ = listener.Close()
		}
	}
}
