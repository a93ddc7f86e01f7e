package ovs

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

const (
	probeEvery = 2 * time.Millisecond
	// A chunk fills a whole packet and part of another.
	chunkEvery, chunkSize = 10 * time.Millisecond, 2000
)

// traffic is what hosts send each other. TCP shows that the network is of use, but waits 200 ms to
// send again what was lost, so outages are timed with a steady stream of UDP probes.
type traffic struct {
	ctx    context.Context
	cancel context.CancelFunc
	group  errgroup.Group
	// echoed counts the bytes that have come back over TCP, unchanged.
	echoed atomic.Int64
}

func newTraffic(ctx context.Context) *traffic {
	t := new(traffic)
	t.ctx, t.cancel = context.WithCancel(ctx)
	return t
}

func (t *traffic) stop() error {
	t.cancel()
	return t.group.Wait()
}

// use runs work, and ends it by closing its socket when the traffic stops.
func (t *traffic) use(socket io.Closer, work func() error) {
	t.group.Go(func() error {
		defer socket.Close()
		defer context.AfterFunc(t.ctx, func() { _ = socket.Close() })()
		if err := work(); t.ctx.Err() == nil {
			return err
		}
		return nil
	})
}

func listenUDP(h *testbed.Host, socket **net.UDPConn) error {
	return h.Do(func() (err error) {
		*socket, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(h.Address, 0)))
		return err
	})
}

// probe sends numbered UDP packets from one host to another.
func (t *traffic) probe(from, to *testbed.Host) error {
	var sender, receiver *net.UDPConn
	if err := listenUDP(to, &receiver); err != nil {
		return err
	}
	t.use(receiver, func() error {
		_, err := io.Copy(io.Discard, receiver)
		return err
	})
	if err := listenUDP(from, &sender); err != nil {
		return err
	}
	t.use(sender, func() error {
		for n, beat := uint64(0), time.Tick(probeEvery); ; n++ {
			if _, err := sender.WriteTo(binary.BigEndian.AppendUint64(nil, n), receiver.LocalAddr()); err != nil {
				return err
			}
			<-beat
		}
	})
	return nil
}

// stream keeps one TCP connection busy, and has the far host send everything back.
func (t *traffic) stream(from, to *testbed.Host) error {
	var listener net.Listener
	if err := to.Do(func() (err error) {
		listener, err = net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(netip.AddrPortFrom(to.Address, 0)))
		return err
	}); err != nil {
		return err
	}
	t.use(listener, func() error {
		conn, err := listener.Accept()
		if err == nil {
			t.use(conn, func() error {
				_, err := io.Copy(conn, struct{ io.Reader }{conn}) // The wrapper keeps the socket from being spliced to itself.
				return err
			})
		}
		return err
	})
	var conn net.Conn
	if err := from.Do(func() (err error) {
		conn, err = new(net.Dialer).DialContext(t.ctx, "tcp4", listener.Addr().String())
		return err
	}); err != nil {
		return err
	}
	t.use(conn, func() error { return t.converse(conn) })
	return nil
}

func (t *traffic) converse(conn net.Conn) error {
	random, sent, echo := rand.NewChaCha8([32]byte{}), make([]byte, chunkSize), make([]byte, chunkSize)
	for beat := time.Tick(chunkEvery); ; <-beat {
		_, _ = random.Read(sent) // It never fails.
		if _, err := conn.Write(sent); err != nil {
			return err
		}
		if _, err := io.ReadFull(conn, echo); err != nil {
			return err
		}
		if !bytes.Equal(sent, echo) {
			return errors.New("TCP brought back other bytes than were sent")
		}
		t.echoed.Add(chunkSize)
	}
}
