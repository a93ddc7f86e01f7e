package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func socketState(fd int) (s tcpState) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return s
	}
	s.hungUp = info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE
	if info.Min_rtt != ^uint32(0) {
		s.roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
	}
	// Data that could not even be sent, for want of a route or of a window, is probed for instead.
	s.unacknowledged, s.timeouts = info.Unacked > 0 || info.Notsent_bytes > 0, int(info.Retransmits)
	if info.Notsent_bytes > 0 {
		s.timeouts = max(s.timeouts, int(info.Probes)-1)
	}
	return s
}

func setUserTimeout(fd int, limit time.Duration) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds())) // It may be no TCP socket.
}

func limitSegments(fd, size int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG, size) // Every TCP socket takes it.
}
