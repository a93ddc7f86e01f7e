package wan

import (
	"net"
	"net/netip"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// echoing returns a host in dc2 that has echo answer each datagram, and a way to send it one from dc1 and to read the next answer.
func echoing(t *testing.T, a *Access, echo func(h *Host, said byte, answer func(byte))) (send func(byte), read func() byte) {
	host, port, err := FreePorts(1)
	must.Pass(t, err)
	h, addr := Map{}.Host("", ""), net.JoinHostPort(host, strconv.Itoa(port))
	a.Site, a.Controllers = Sites[0], func() []cert.Member { return []cert.Member{{SwitchAddress: addr, Site: Sites[1]}} }
	c, s, answers := must.Get(h.ListenUDP(addr)), must.Get(a.Open(t.Context(), 1)), make(chan byte, 2)
	t.Cleanup(func() { _ = c.Close() })
	go func() {
		_ = c.Serve(func(b []byte, from transport.Ends) { echo(h, b[0], func(b byte) { c.Send([]byte{b}, from) }) })
	}()
	go func() { _ = s.Serve(func(b []byte, _ transport.Ends) { answers <- b[0] }) }()
	return func(b byte) { s.Send([]byte{b}, transport.Ends{Remote: netip.MustParseAddrPort(addr)}) }, func() byte { return <-answers }
}

func noControllers() []cert.Member { return nil }

func TestADatagramTakesTheRoundTripAndNoneLeavesACut(t *testing.T) {
	const trip = 40 * time.Millisecond
	send, read := echoing(t, &Access{RoundTrips: RoundTrips{trip}}, func(h *Host, said byte, answer func(byte)) {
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
	for seen := map[[2]int]bool{}; !seen[[2]int{0, 0}] || !seen[[2]int{0, 1}] || !seen[[2]int{2, 0}]; {
		var fate [2]int
		synctest.Test(t, func(t *testing.T) {
			l := (&Access{Loss: 1.0 / 3, Controllers: noControllers}).over(t.Context(), nil, 1).Lines[0]
			began := time.Now()
			l.take.Store(new(func([]byte, transport.Ends) { fate[time.Since(began)/overtakenBy]++ }))
			l.launch(nil, transport.Ends{Arrived: began.UnixNano()}, false)
			time.Sleep(time.Second)
			synctest.Wait()
		})
		if seen[fate] = true; len(seen) > 3 || fate[0] == 1 {
			t.Fatalf("%v came at once and late", fate)
		}
	}
}
