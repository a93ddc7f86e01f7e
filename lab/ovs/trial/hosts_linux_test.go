package trial

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os/exec"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// hostPorts lead to Linux hosts, which have only their addresses.
var hostPorts = map[string]string{"a.host": "1", "e.host": "2"}

func (n *network) startHost(port string) *netns.Space {
	space, err := netns.New()
	n.check(err)
	n.Cleanup(func() { _ = space.Close() })
	n.check(ip(n.outside.Space, []string{fmt.Sprintf("link set dev %s netns %s", port, space.Path())}))
	n.check(ip(space, []string{
		"link set dev " + port + " name eth0 mtu 1500 up",
		"address add 10.3.0." + hostPorts[port] + "/24 dev eth0", "address add fd03::" + hostPorts[port] + "/64 dev eth0 nodad",
	}))
	if testbed.InUserSpace() { // There a bridge does not do the work that a host leaves to its card.
		_, err := space.Run(exec.Command("ethtool", "-K", "eth0", "tx", "off"))
		n.check(err)
	}
	return space
}

// transfer sends a megabyte by TCP. The kernel's datapath gets that in packets of up to 64 kB, which it has to segment.
func (n *network) transfer(from, to *netns.Space, address string) {
	n.Helper()
	var listener net.Listener
	var sender net.Conn
	n.check(to.Do(func() (err error) {
		listener, err = net.Listen("tcp", net.JoinHostPort(address, "0"))
		return err
	}))
	defer listener.Close()
	must.Eventually(n, func() error {
		return from.Do(func() (err error) {
			sender, err = net.DialTimeout("tcp", listener.Addr().String(), 5*time.Second)
			return err
		})
	})
	data := make([]byte, 1<<20)
	_, _ = rand.Read(data) // It never fails.
	go func() {
		defer sender.Close()
		_, _ = sender.Write(data) // The receiver misses what is not written.
	}()
	receiver := must.Get(listener.Accept())
	defer receiver.Close()
	n.check(receiver.SetDeadline(time.Now().Add(time.Minute)))
	if got, err := io.ReadAll(receiver); err != nil || !bytes.Equal(got, data) {
		n.Fatalf("%s got %d of %d bytes: %v", address, len(got), len(data), cmp.Or(err, io.EOF))
	}
}

// sendInFragments sends a datagram that the kernel's ct puts together, and that has to be split again.
func (n *network) sendInFragments(from, to *netns.Space, address string) {
	n.Helper()
	var receiver net.PacketConn
	var sender net.Conn
	n.check(to.Do(func() (err error) {
		receiver, err = net.ListenPacket("udp", net.JoinHostPort(address, "0"))
		return err
	}))
	defer receiver.Close()
	n.check(from.Do(func() (err error) {
		sender, err = net.Dial("udp", receiver.LocalAddr().String())
		return err
	}))
	defer sender.Close()
	must.Eventually(n, func() error {
		datagram := make([]byte, 4000)
		_, sending := sender.Write(datagram)
		n.check(cmp.Or(sending, receiver.SetDeadline(time.Now().Add(time.Second))))
		_, _, err := receiver.ReadFrom(datagram)
		return err
	})
}

func joinsTwoHosts(n *network) {
	there := service{number: 7, from: end{"a.host", segment.WholePort}, to: end{"e.host", segment.WholePort}, way: "a x a x a x a x a b fw* d e"}
	n.add(there, there.reversed(""))
	n.protectAll()
	n.protect(segment.Unconstrained, "a x", "a b fw d e x")
	n.switches["fw"].Table.Backups = nil
	n.protect(segment.Unconstrained, "fw d e", "fw x a x a x a x e")
	n.protect(segment.Unconstrained, "fw b a", "fw x a")
	n.operate("fw", "filter", tracking...)
	n.apply()
	a, e := n.startHost("a.host"), n.startHost("e.host")
	if !testbed.InUserSpace() { // No card can segment a packet that has Cairn's headers.
		n.each(func(s *node) (err error) {
			for _, port := range s.linksTo("") {
				err = cmp.Or(err, s.Exec(n.Context(), "ethtool -K %s tx off", port))
			}
			return err
		})
	}
	converse := func() {
		for _, address := range []string{"10.3.0.2", "fd03::2"} {
			n.transfer(a, e, address)
			n.sendInFragments(a, e, address)
		}
	}
	converse()
	for _, dead := range []string{"b", "d"} {
		n.cut(dead)
		converse()
	}

	// Services for IP take the line's place. They carry no ARP.
	for _, s := range n.switches {
		s.Table.Rules = nil
	}
	there.from.vlan, there.to.vlan = segment.Untagged, segment.Untagged
	for _, prefix := range []string{"10.3.0.0/24", "fd03::/64"} {
		there.number, there.prefix = there.number+1, prefix
		n.add(there, there.reversed(prefix))
	}
	n.apply()
	for _, host := range []*netns.Space{a, e} {
		n.check(ip(host, []string{fmt.Sprintf("link set dev eth0 arp off address %s", net.HardwareAddr(receiverMAC[:]))}))
	}
	converse()
}
