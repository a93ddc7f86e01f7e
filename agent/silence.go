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
	errDeaf   = errors.New("it has answered no datagram; allow UDP to its port, in packets of up to 1,500 bytes")
	errSilent = errors.New("it has stopped answering datagrams: it is down, UDP to it is barred, or the plan no longer has this switch's key")
)

// probed notes a probe by datagrams. A long silence costs no handshake, since that is what a restart looks like, unless the
// controller's name has come to mean another address.
func (u *uplink) probed(now time.Time) {
	if u.probedAt.IsZero() {
		u.probedAt = now
	}
	r, to := u.runner, u.to
	if now.Sub(u.probedAt) <= silentAfter {
		return
	}
	switch u.probedAt = now; {
	case u.home && u.heard:
		u.complain(now, &u.failedAt, errSilent)
	case u.home:
		u.complain(now, new(time.Time), errDeaf) // That leaves the stream's failure its turn.
		u.askWhy(now)
	}
	if !to.IsValid() || to.String() == u.member.SwitchAddress {
		return
	}
	r.aside.Go(func() {
		if all, err := resolve(r.ctx, u.member.SwitchAddress); err == nil && !slices.Contains(all, to) {
			u.Refused()
		}
	})
}

// askWhy opens a stream, at most once a minute, for a switch that can neither get keys nor boot. Only TLS says why a switch
// is turned away, as for its key or its protocol.
func (u *uplink) askWhy(now time.Time) {
	r := u.runner
	if u.link != nil || r.agent.Status().Booted || slices.ContainsFunc(r.uplinks, func(o *uplink) bool { return now.Sub(o.dialledAt) < time.Minute }) {
		return
	}
	if u.dial(now); u.stream != nil {
		u.stream.keep(passingLinger)
	}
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
