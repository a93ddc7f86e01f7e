package layout

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// shutKey, among an interface's external_ids, says that an adoption has shut it, and not the operator. So one that was killed can be made again.
const shutKey = "cairn-shut"

// shutToMove shuts ports of the operator's bridge, or opens them again.
func (sw Switch) shutToMove(ctx context.Context, shut bool, interfaces []attached) error {
	if len(interfaces) == 0 {
		return nil
	}
	mark := func(how string) error {
		var e edit
		for _, i := range interfaces {
			e.do(ovsdb.Mutate("Interface", "external_ids", how, ovsdb.Pair(shutKey, "true"), ovsdb.Named(i.Name)))
		}
		_, err := sw.Database.Transact(ctx, e...)
		return err
	}
	if shut {
		if err := mark("insert"); err != nil {
			return err
		}
	}
	if err := sw.setShut(ctx, shut, interfaces...); err != nil || shut {
		return err
	}
	return mark("delete")
}

// setShut takes interfaces of one bridge, and does nothing to one that has no device.
func (sw Switch) setShut(ctx context.Context, shut bool, interfaces ...attached) error {
	err := sw.withPorts(ctx, interfaces[0].bridge, func(c *openflow.Conn, shown map[openflow.PortNumber]openflow.Port) (err error) {
		for _, i := range interfaces {
			if p, present := shown[openflow.PortNumber(max(i.Ofport, 0))]; present && err == nil {
				err = c.SetShut(p, shut)
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("shutting or opening ports of %s: %w", interfaces[0].bridge, err)
	}
	return nil
}

// withPorts calls a function with a connection to a bridge, and the ports that it shows.
func (sw Switch) withPorts(ctx context.Context, bridge string, do func(*openflow.Conn, map[openflow.PortNumber]openflow.Port) error) error {
	var mu sync.Mutex
	ports := map[openflow.PortNumber]openflow.Port{}
	conn, err := sw.Daemon.Connect(ctx, bridge, func(e openflow.Event) {
		if change, ok := e.(openflow.PortChange); ok {
			mu.Lock()
			defer mu.Unlock()
			ports[change.Number] = change.Port
		}
	}, func(c *openflow.Conn) error {
		const noFrames = 0xffff // No flow names this listener.
		if err := c.Watch(noFrames); err != nil {
			return err
		}
		mu.Lock()
		shown := maps.Clone(ports)
		mu.Unlock()
		return do(c, shown)
	})
	if err == nil {
		_ = conn.Close() // It says only that it was closed.
	}
	return err
}
