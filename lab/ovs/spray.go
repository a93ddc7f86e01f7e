package ovs

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// lateAfter is the delay at which a packet of a spray counts as lost.
const lateAfter = 300 * time.Millisecond

// spray is a steady stream of numbered packets, to many addresses in turn.
type spray struct {
	// round is the time in which each address gets one.
	round   time.Duration
	mu      sync.Mutex
	packets []sprayed
}

// sprayed has times in nanoseconds since 1970.
type sprayed struct{ sent, arrived int64 }

func (t *traffic) spray(from, to *testbed.Host, addresses []netip.Addr, rate int) (*spray, error) {
	const discard, payloadAt = 9, 14 + 20 + 8
	gap := time.Second / time.Duration(rate)
	s := &spray{round: gap * time.Duration(len(addresses))}
	stop, err := to.Tap(false, func(frame netns.Sighting) {
		if len(frame.Head) == payloadAt+8 {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.packets[binary.BigEndian.Uint64(frame.Head[payloadAt:])].arrived = frame.At.UnixNano()
		}
	})
	if err != nil {
		return nil, err
	}
	t.group.Go(func() error {
		<-t.ctx.Done()
		_, err := stop() // What the tap has missed counts as lost.
		return err
	})
	var sender *net.UDPConn
	if err := listenUDP(from, &sender); err != nil {
		return nil, err
	}
	t.use(sender, func() error {
		for n, began := 0, time.Now(); ; n++ {
			time.Sleep(time.Until(began.Add(gap * time.Duration(n))))
			s.mu.Lock()
			s.packets = append(s.packets, sprayed{})
			s.packets[n].sent = time.Now().UnixNano()
			s.mu.Unlock()
			if _, err := sender.WriteToUDPAddrPort(binary.BigEndian.AppendUint64(nil, uint64(n)), netip.AddrPortFrom(addresses[n%len(addresses)], discard)); err != nil {
				return err
			}
		}
	})
	return s, nil
}

func (s *spray) sent() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.packets)
}

// damage is what became of some packets. The outage runs from the sending of the first that was lost to that of the last.
type damage struct {
	// late counts those of the lost packets that did arrive.
	packets, late   int
	outage, slowest time.Duration
}

func (d damage) String() string {
	return fmt.Sprintf("%4d lost in %5.1f ms (%d late), slowest %5.1f ms", d.packets, d.outage.Seconds()*1000, d.late, d.slowest.Seconds()*1000)
}

// since judges the packets from a number on that have been sent, once they have had time to arrive.
func (s *spray) since(from int) (d damage) {
	to := s.sent()
	time.Sleep(lateAfter)
	s.mu.Lock()
	defer s.mu.Unlock()
	var first int64
	for _, p := range s.packets[from:to] {
		if took := time.Duration(p.arrived - p.sent); p.arrived != 0 && took < lateAfter {
			d.slowest = max(d.slowest, took)
			continue
		}
		if p.arrived != 0 {
			d.late++
		}
		if d.packets++; first == 0 {
			first = p.sent
		}
		d.outage = time.Duration(p.sent - first)
	}
	return d
}
