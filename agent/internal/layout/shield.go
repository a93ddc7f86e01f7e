package layout

import (
	"context"
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/shield"
)

// Host returns the network namespace of ovs-vswitchd. The caller closes it.
func (sw Switch) Host(ctx context.Context) (shield.Host, error) {
	conn, err := sw.Daemon.Dial(ctx)
	if err != nil {
		return shield.Host{}, err
	}
	defer conn.Close()
	return shield.Of(conn)
}

// Shield keeps the switch's own Linux off the adopted ports, and lets it have those that were released.
func (sw Switch) Shield(ctx context.Context) error {
	host, err := sw.Host(ctx)
	if err != nil {
		return err
	}
	defer host.Close()
	return sw.ShieldAt(ctx, host)
}

// Devices returns those of the namespace of ovs-vswitchd.
func (sw Switch) Devices(ctx context.Context) (shield.Devices, error) {
	host, err := sw.Host(ctx)
	if err != nil {
		return nil, err
	}
	defer host.Close()
	return host.Inspect()
}

// ShieldAt is Shield for a namespace that is at hand.
func (sw Switch) ShieldAt(ctx context.Context, host shield.Host) error {
	// Open vSwitch makes a device for each bridge. In another namespace the names of the ports may be those of other devices.
	if devices, err := host.Devices(); err != nil {
		return err
	} else if _, there := devices.Named(Bridge); !there {
		return errors.New("the switch's own Linux cannot be kept off the adopted ports: run this program in the network namespace of ovs-vswitchd")
	}
	return sw.raise(ctx, host)
}

// ShieldAtBoot is Shield for this program's namespace. It needs only the database, so it can come before any device is up.
func (sw Switch) ShieldAtBoot(ctx context.Context) error {
	return sw.raise(ctx, shield.Host{})
}

func (sw Switch) raise(ctx context.Context, host shield.Host) error {
	return host.Raise(func() (shield.Ports, error) {
		s, err := read(ctx, sw.Database)
		if err != nil {
			return shield.Ports{}, err
		}
		return s.shielded(), nil
	})
}

// shielded returns the devices by which tenants' frames may come.
func (s *survey) shielded() shield.Ports {
	p := shield.Ports{Closed: map[string]bool{}, Marked: map[string]bool{}, Guarded: map[string]bool{}, Switched: map[string]bool{}}
	for _, name := range slices.Concat([]string{Bridge, IngressBridge, WaypointBridge}, FilterCables[0][:], FilterCables[1][:]) {
		p.Closed[name] = false
	}
	for _, cable := range FilterCables {
		p.Guarded[cable[1]] = !s.userspace()
	}
	for name := range s.interfaces {
		p.Switched[name] = true
	}
	for name, a := range s.record.Ports {
		switch i, exists := s.interfaces[name]; {
		case !exists:
			p.Closed[name] = s.userspace()
		case i.Type == "" || i.Type == "system":
			p.Closed[name] = s.bridges[i.bridge].DatapathType == userspaceType
			p.Marked[name] = a.Role == Tenant && !p.Closed[name]
		case i.ownsDevice() || i.Type == "afxdp" || i.Type == "afxdp-nonpmd":
			p.Closed[name] = false
		}
	}
	return p
}

// ownsDevice reports whether Open vSwitch makes the interface's device. Linux takes what the bridge sends there.
func (i attached) ownsDevice() bool { return i.Type == "internal" || i.Type == "tap" }
