package bgpls

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// prepare has a socket send with the highest TTL, which a peer may demand (RFC 5082), and sign with a password if there is one.
func prepare(fd uintptr, peer netip.Addr, password string) error {
	level, option := unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS
	if peer.Unmap().Is4() {
		level, option = unix.IPPROTO_IP, unix.IP_TTL
	}
	if err := unix.SetsockoptInt(int(fd), level, option, 255); err != nil || password == "" {
		return err
	}
	return sign(fd, peer, password)
}

// sign has a socket sign its segments to a peer, and take only signed ones, by RFC 2385.
func sign(fd uintptr, peer netip.Addr, password string) error {
	var option unix.TCPMD5Sig
	option.Keylen = uint16(copy(option.Key[:], password))
	if peer = peer.Unmap(); peer.Is4() {
		option.Addr.Family = unix.AF_INET
		copy(option.Addr.Data[2:], peer.AsSlice()) // after the port
	} else {
		option.Addr.Family = unix.AF_INET6
		copy(option.Addr.Data[6:], peer.AsSlice()) // after the port and the flow label
	}
	return unix.SetsockoptTCPMD5Sig(int(fd), unix.IPPROTO_TCP, unix.TCP_MD5SIG, &option)
}
