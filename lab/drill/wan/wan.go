// Package wan makes one machine's network behave like several sites: it adds the round trips
// between them, and cuts controllers off as silently as a real partition does.
//
// The side that dials delays both directions, so a listener needs no help. A cut is enforced by the
// controller that is cut off, so switches and readers need not know of it. Its kernel drops their
// packets, so their own TCP backs off and their dials hang. What the controller sends, and all that
// passes between peers by TCP, is held until TCP would have retransmitted it. Peers' datagrams are
// delayed by their receiver, and a cut loses them.
package wan

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
)

// Sites are the names of the lab's sites.
var Sites = [3]string{"dc1", "dc2", "dc3"}

// RoundTrips are those of dc1-dc2, dc1-dc3 and dc2-dc3. It is a flag value, such as "10,20,25".
type RoundTrips [3]time.Duration

// Set reads three numbers of milliseconds. Empty text means no delay.
func (r *RoundTrips) Set(text string) error {
	*r = RoundTrips{}
	if text == "" {
		return nil
	}
	parts := strings.Split(text, ",")
	if len(parts) != len(r) {
		return fmt.Errorf("%q is not three round trips in milliseconds, such as 10,20,25", text)
	}
	for i, part := range parts {
		ms, err := strconv.ParseFloat(strings.TrimSpace(part), 64)
		if inRange := ms >= 0 && ms <= 10_000; err != nil || !inRange {
			return fmt.Errorf("%q is not a round trip of 0 to 10,000 milliseconds", part)
		}
		r[i] = time.Duration(ms * float64(time.Millisecond))
	}
	return nil
}

// String returns the text that Set reads.
func (r RoundTrips) String() string {
	ms := func(i int) float64 { return float64(r[i]) / float64(time.Millisecond) }
	return fmt.Sprintf("%g,%g,%g", ms(0), ms(1), ms(2))
}

// Type names the flag's value in help text.
func (RoundTrips) Type() string { return "ms,ms,ms" }

// Between returns the round trip between two sites. It is 0 within a site, and for unknown sites.
func (r RoundTrips) Between(a, b string) time.Duration {
	switch [2]string{min(a, b), max(a, b)} {
	case [2]string{Sites[0], Sites[1]}:
		return r[0]
	case [2]string{Sites[0], Sites[2]}:
		return r[1]
	case [2]string{Sites[1], Sites[2]}:
		return r[2]
	}
	return 0
}

// Map says how far apart addresses are.
type Map struct {
	RoundTrips RoundTrips
	// SiteOf returns the site that an address is in.
	SiteOf func(addr string) string
}

// RosterSites returns a Map.SiteOf for the controllers of the roster that current returns.
func RosterSites(current func() *cert.Roster) func(addr string) string {
	return func(addr string) string {
		for _, m := range current().Members {
			if addr == m.PeerAddress || addr == m.SwitchAddress || addr == m.APIAddress {
				return m.Site
			}
		}
		return ""
	}
}

// Dialer returns the dial function of a switch or reader in a site.
func (m Map) Dialer(site string) transport.DialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		raw, delay, err := m.connect(ctx, site, addr)
		if err != nil || delay == 0 {
			return raw, err
		}
		return newConn(raw, delay, func() bool { return false }), nil
	}
}

// connect takes a round trip, as TCP's handshake does, and also returns the one-way delay.
func (m Map) connect(ctx context.Context, site, addr string) (net.Conn, time.Duration, error) {
	roundTrip := m.RoundTrips.Between(site, m.SiteOf(addr))
	if err := clock.Sleep(ctx, roundTrip); err != nil {
		return nil, 0, err
	}
	raw, err := transport.TCP{}.Dial(ctx, addr)
	if err != nil {
		return nil, 0, err
	}
	ignoreTheVanished(raw)
	return raw, roundTrip / 2, nil
}
