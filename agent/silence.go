package agent

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

const (
	// Once probes have had no echo for seekAfter, another way is sought. That doubles, up to seekLimit.
	seekAfter, seekLimit = time.Second, 4 * time.Second
	// silentAfter is when the observer is told.
	silentAfter = 10 * time.Second
	// A controller's name is looked up at most every lookUpEvery.
	lookUpEvery = 4 * time.Second
)

var (
	errDeaf   = errors.New("it has answered no datagram; allow UDP to its port, in packets of up to 1,500 bytes")
	errSilent = errors.New("it has stopped answering datagrams: it is down, UDP to it is barred, or the plan no longer has this switch's key")
)

// silence is how long a controller has left the probes that went by datagrams unanswered. What it sends unasked does not end that.
type silence struct {
	// since is zero if there is none. seekAt is when another way is next sought.
	since, seekAt time.Time
	// echoed says that some probe under these keys has been answered.
	echoed bool
}

// probed notes a message with a probe that has gone by datagrams. In a silence it also goes from a new socket, to each of the
// controller's addresses. That costs no handshake, since a restart looks the same.
func (u *uplink) probed(now time.Time, message []byte) {
	if u.since.IsZero() {
		u.since, u.seekAt = now, now.Add(seekAfter)
	}
	lasted := now.Sub(u.since)
	switch {
	case !u.home || lasted <= silentAfter:
	case u.echoed:
		u.complain(now, &u.silentAt, errSilent)
	default:
		u.complain(now, &u.silentAt, errDeaf)
	}
	if now.Before(u.seekAt) {
		return
	}
	u.seekAt = now.Add(min(lasted, seekLimit))
	u.locate(now, func(all []netip.AddrPort) {
		for _, link := range []*datagram.Link{u.link, u.next} {
			if link != nil && !u.since.IsZero() {
				link.Seek(u.newPort(now), all, message)
			}
		}
	})
}

// newPort returns nil if the agent has only the program's socket.
func (u *uplink) newPort(now time.Time) *datagram.Port {
	d := u.runner.agent.config.Datagrams
	if d.open == nil {
		return nil
	}
	conn, err := d.open()
	if err != nil {
		u.complain(now, &u.failedAt, err)
		return nil
	}
	port := d.socket.Port(conn)
	u.runner.aside.Go(func() { _ = port.Run() }) // One that fails is silent, and so is replaced.
	return port
}

// locate calls use with the controller's addresses as they were last known, since the name servers may be out of reach too. It calls
// it again, in a later turn, if the name has come to mean others.
func (u *uplink) locate(now time.Time, use func([]netip.AddrPort)) {
	if to, err := netip.ParseAddrPort(u.member.SwitchAddress); err == nil {
		use([]netip.AddrPort{to})
		return
	}
	if u.addresses != nil {
		if use(u.addresses); now.Sub(u.lookedUpAt) < lookUpEvery {
			return
		}
	}
	r := u.runner
	u.lookedUpAt = now
	r.aside.Go(func() {
		all, err := resolve(r.ctx, u.member.SwitchAddress)
		r.agent.post(false, func(_ *reporter.Machine, now time.Time) {
			if err != nil {
				u.complain(now, &u.failedAt, err)
			} else if !slices.Equal(all, u.addresses) && !u.closed {
				u.addresses = all
				use(all)
			}
		})
	})
}

// resolve returns at least one address, in order.
func resolve(ctx context.Context, address string) (all []netip.AddrPort, err error) {
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "udp", service)
	if err != nil {
		return nil, err
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, ip := range ips {
		all = append(all, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	slices.SortFunc(all, netip.AddrPort.Compare)
	return all, err
}
