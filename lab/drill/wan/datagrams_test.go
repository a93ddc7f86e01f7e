package wan

import (
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// echoing returns a host in dc2 that has echo answer each datagram, and a way to send it one from dc1 and to read the next answer.
func echoing(t *testing.T, a *Access, echo func(h *Host, said byte, answer func(byte))) (send func(byte), read func() byte) {
	a.Site, a.Map.SiteOf = Sites[0], func(string) string { return Sites[1] }
	host, port, err := FreePorts(1)
	must.Pass(t, err)
	h, addr := a.Map.Host("", ""), net.JoinHostPort(host, strconv.Itoa(port))
	l := must.Get(h.Listen(addr))
	t.Cleanup(func() { _ = l.Close() })
	for _, c := range must.Get(h.ListenUDP(addr)) {
		t.Cleanup(func() { _ = c.Close() })
		go func() {
			for b := make([]byte, 1); ; {
				_, from, err := c.Receive(b)
				if err != nil {
					return
				}
				echo(h, b[0], func(b byte) { c.Send([]byte{b}, from) })
			}
		}()
	}
	c, s := must.Get(a.Dial(t.Context(), addr)), must.Get(a.Open(t.Context()))
	defer c.Close()
	to := unmapped(c.RemoteAddr().(*net.TCPAddr).AddrPort())
	return func(b byte) { _, _ = s.WriteToUDPAddrPort([]byte{b}, to) }, func() byte {
		b := make([]byte, 1)
		_, _, _ = s.ReadFromUDPAddrPort(b)
		return b[0]
	}
}

func TestADatagramTakesTheRoundTripAndNoneLeavesACut(t *testing.T) {
	const trip = 40 * time.Millisecond
	send, read := echoing(t, &Access{Map: Map{RoundTrips: RoundTrips{trip}}}, func(h *Host, said byte, answer func(byte)) {
		h.Isolate(nil)
		answer(0)
		h.Heal()
		answer(said)
	})
	began := time.Now()
	send(7)
	if got, took := read(), time.Since(began); got != 7 || took < trip {
		t.Errorf("%d came back after %v", got, took)
	}
}

// With a third lost, a third overtaken and a third repeated, it goes on until it has seen each.
func TestALossyAccessLosesRepeatsAndReorders(t *testing.T) {
	s := &Socket{access: &Access{Loss: 1.0 / 3}, arrived: make(chan datagram, 2), lines: map[time.Duration]chan datagram{overtakenBy: make(chan datagram, 2)}}
	for seen := map[[2]int]bool{}; !seen[[2]int{0, 0}] || !seen[[2]int{0, 1}] || !seen[[2]int{2, 0}]; {
		s.launch(datagram{})
		fate := [2]int{len(s.arrived), len(s.lines[overtakenBy])}
		if seen[fate] = true; len(seen) > 3 || fate[0] == 1 {
			t.Fatalf("%v came at once and late", fate)
		}
		s.arrived, s.lines[overtakenBy] = make(chan datagram, 2), make(chan datagram, 2)
	}
}
