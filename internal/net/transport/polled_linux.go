package transport

import (
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// receivedBatches is how many one Receive reads.
const receivedBatches = 4

type polledUDP struct {
	*busyUDP
	in *batch
	// out is what one sendmmsg writes.
	out struct {
		headers [batchSize]struct {
			unix.Msghdr
			_ uint32
		}
		vectors [batchSize]unix.Iovec
		to      [batchSize]address
	}
}

// PollUDP opens a socket at addr.
func (TCP) PollUDP(addr string) (PolledUDP, error) {
	c, err := BusyUDP(addr, 1, 0)
	if err != nil {
		return nil, err
	}
	return &polledUDP{busyUDP: c.(*busyUDP), in: batches.Get().(*batch)}, nil
}

func (c *polledUDP) Descriptor() int { return c.sockets[0] }

func (c *polledUDP) Receive(now time.Time, take func([]byte, Ends)) time.Time {
	for range receivedBatches {
		full := c.fill(c.in, 0)
		if c.in.lend(take); !full {
			return time.Time{}
		}
	}
	return now
}

func (c *polledUDP) SendAll(datagrams []Datagram) {
	out := &c.out
	for some := range slices.Chunk(datagrams, batchSize) {
		for i, d := range some {
			out.to[i] = address{}
			out.to[i].set(d.To, c.ipv6)
			out.vectors[i].Base = unsafe.SliceData(d.Bytes)
			out.vectors[i].SetLen(len(d.Bytes))
			out.headers[i].Msghdr = unix.Msghdr{Name: &out.to[i][0], Namelen: uint32(len(address{})), Iov: &out.vectors[i], Iovlen: 1}
		}
		for sent := 0; sent < len(some); { // The call stops at one that fails, which is then passed over.
			sent += max(c.call(unix.SYS_SENDMMSG, c.sockets[0], unsafe.Pointer(&out.headers[sent]), uintptr(len(some)-sent), unix.MSG_DONTWAIT), 1)
		}
	}
}
