//go:build !linux

package transport

import "net"

// BusyUDP opens one plain socket here.
func BusyUDP(addr string, _, _ int) (UDPConn, error) {
	conn, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	return PlainUDP(conn.(*net.UDPConn)), nil
}

func allowFragments(int) {}
