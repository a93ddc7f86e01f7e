package bgpls

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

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
