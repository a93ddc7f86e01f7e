package agent

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"
)

// silentAfter is how long a controller may leave probes unanswered before the agent looks into it.
const silentAfter = 10 * time.Second

var (
	errDeaf   = errors.New("it gives keys over TCP, but answers no datagram; allow UDP to the same port, in packets of up to 1,500 bytes")
	errSilent = errors.New("it has stopped answering datagrams: it is down, UDP to it is barred, or the plan no longer has this switch's key")
)

// probed notes a probe by datagrams. A long silence costs no handshake, since that is what a restart looks like, unless the
// controller's name has come to mean another address.
func (u *uplink) probed(now time.Time) {
	if u.probedAt.IsZero() {
		u.probedAt = now
	}
	if now.Sub(u.probedAt) <= silentAfter {
		return
	}
	switch u.probedAt = now; {
	case u.home && u.heard:
		u.complain(now, &u.failedAt, errSilent)
	case u.home:
		u.complain(now, &u.failedAt, errDeaf)
	}
	r, to := u.runner, u.to
	if to.String() == u.member.SwitchAddress {
		return
	}
	r.aside.Go(func() {
		if all, err := resolve(r.ctx, u.member.SwitchAddress); err == nil && !slices.Contains(all, to) {
			u.Refused()
		}
	})
}

// resolve returns at least one address.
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
	return all, err
}

// answering returns the one of a name's addresses that a connection has reached, or the first if that went by a proxy.
func answering(all []netip.AddrPort, reached net.Addr) netip.AddrPort {
	return all[max(slices.IndexFunc(all, func(a netip.AddrPort) bool { return a.String() == reached.String() }), 0)]
}
