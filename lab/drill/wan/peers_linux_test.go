package wan

import (
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestPeersDatagramsAreDelayedAndCut(t *testing.T) {
	for _, oneWay := range []time.Duration{0, farDelay / 2, 30 * time.Millisecond} {
		host, port, err := FreePorts(2)
		must.Pass(t, err)
		a, b := net.JoinHostPort(host, strconv.Itoa(port)), net.JoinHostPort(host, strconv.Itoa(port+1))
		sites := Map{RoundTrips{2 * oneWay}, func(addr string) string { return map[string]string{a: Sites[0], b: Sites[1]}[addr] }}
		from, to := sites.Host(a, a), sites.Host(b, b)
		listener, out, in := must.Get(to.Listen(b)), must.Get(from.PollUDP(a)), must.Get(to.PollUDP(b))
		conn := must.Get(from.Dial(t.Context(), b))
		send := func(text string) {
			out.SendAll([]transport.Datagram{{To: conn.RemoteAddr().(*net.TCPAddr).AddrPort(), Bytes: []byte(text)}})
		}
		hear := func(want string) {
			began := time.Now()
			send(want)
			for got := ""; got != want; time.Sleep(100 * time.Microsecond) {
				in.Receive(time.Now(), func(b []byte, _ transport.Ends) {
					if got = string(b); got != want || time.Since(began) < oneWay {
						t.Fatalf("%q came after %v; want %q after %v", got, time.Since(began), want, oneWay)
					}
				})
			}
		}
		hear("first")
		from.Isolate(nil)
		send("from a host that is cut off")
		from.Isolate([]string{b})
		hear("within the group")
		from.Heal()
		to.Isolate(nil)
		send("to a host that is cut off")
		time.Sleep(2 * (oneWay + farDelay))
		in.Receive(time.Now(), func(b []byte, _ transport.Ends) { t.Errorf("%q came", b) })
		to.Heal()
		hear("last")
		for _, c := range []interface{ Close() error }{conn, listener, out, in} {
			must.Pass(t, c.Close())
		}
	}
}
