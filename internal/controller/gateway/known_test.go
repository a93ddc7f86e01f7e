package gateway

import (
	"net"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// A 4-core controller in a site of two is a home of half of 120,000 switches. It has restarted, and has nothing else to do.
// A switch that it has not taken back is left with one home, or none, when the next two crash.
func TestARestartedHomeHasItsSwitchesBackBeforeTheNextCrash(t *testing.T) {
	const switches, nextCrash = 120_000, 10 * time.Second
	a := newAdmission(4, switches, switches, func(net.Conn) {})
	spare := caller{new(net.TCPConn), []byte("\x16\x03" + receipt.Spare.Protocol()), start}
	for range switches / 2 {
		a.add(spare)
	}
	in := admitFor(a, nextCrash, load{})[receipt.Spare]
	known.Bug(t, "promise-4-missed", "switches that still wait for a handshake after 10 s", switches/2-in, 48_000)
}
