package netns

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Tap calls see with the frames that arrive on any of the namespace's interfaces, and if asked with
// those that leave. The function that it returns ends that once all frames so far have been seen,
// and says how many the kernel had no room for.
func (s *Space) Tap(outgoing bool, see func(Sighting)) (stop func() (missed int, err error), err error) {
	var fd int
	everyType := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	if err := s.Do(func() (err error) {
		fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, int(everyType))
		return err
	}); err != nil {
		return nil, err
	}
	err = cmp.Or(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 32<<20),
		unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Usec: 10_000}))
	if err == nil && !outgoing {
		err = unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	var end atomic.Pointer[time.Time]
	done := make(chan error, 1)
	go func() { done <- s.listen(fd, &end, see) }()
	return func() (int, error) {
		defer unix.Close(fd)
		end.Store(new(time.Now()))
		if err := <-done; err != nil {
			return 0, err
		}
		stats, err := unix.GetsockoptTpacketStats(fd, unix.SOL_PACKET, unix.PACKET_STATISTICS)
		return int(stats.Drops), err
	}, nil
}

func (s *Space) listen(fd int, end *atomic.Pointer[time.Time], see func(Sighting)) error {
	head, control := make([]byte, 2048), make([]byte, unix.CmsgSpace(16))
	names := map[int]string{}
	for {
		ending := end.Load()
		n, _, _, from, err := unix.Recvmsg(fd, head, control, 0)
		switch {
		case errors.Is(err, unix.EAGAIN) && ending != nil:
			return nil
		case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return err
		}
		stamp := control[unix.CmsgLen(0):]
		at := time.Unix(int64(binary.NativeEndian.Uint64(stamp)), int64(binary.NativeEndian.Uint64(stamp[8:])))
		if ending != nil && at.After(*ending) {
			return nil
		}
		link := from.(*unix.SockaddrLinklayer)
		if names[link.Ifindex] == "" {
			if names[link.Ifindex], err = s.interfaceName(link.Ifindex); err != nil {
				return err
			}
		}
		see(Sighting{at, names[link.Ifindex], link.Pkttype == unix.PACKET_OUTGOING, head[:n]})
	}
}

func (s *Space) interfaceName(index int) (name string, err error) {
	err = s.Do(func() error {
		found, err := net.InterfaceByIndex(index)
		if err == nil {
			name = found.Name
		}
		return err
	})
	return name, err
}
