package testbed

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/cairn-sdn/cairn/lab/ovs/netns"
)

const (
	// HostPort is the port of a bridge that its host is on.
	HostPort = "host"

	// HostMAC is every host's address.
	HostMAC = "06:00:00:00:00:02"

	gatewayMAC = "06:00:00:00:00:01"
)

// Host is a namespace with one address, behind the last switch of a service.
type Host struct {
	*netns.Space
	Address netip.Addr
	prefix  netip.Prefix
}

func (h *Host) attach(ctx context.Context, b *Bridge) error {
	if err := Wire(ctx, h.Space, "eth0", b.Space, HostPort); err != nil {
		return err
	}
	gateway := h.prefix.Addr().Next()
	for _, line := range []string{
		"ip link set dev eth0 addrgenmode none address " + HostMAC,
		fmt.Sprintf("ip address add %s/%d dev eth0", h.Address, h.prefix.Bits()),
		"ip link set dev eth0 up",
		fmt.Sprintf("ip neighbour add %s lladdr %s dev eth0", gateway, gatewayMAC),
		fmt.Sprintf("ip route add default via %s", gateway),
		// A bridge in user space does not fill in the checksums that a host leaves to its card.
		"ethtool -K eth0 tx off",
	} {
		if _, err := h.Run(command(ctx, line)); err != nil {
			return err
		}
	}
	return nil
}
