package layout

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// The agent may be dead, and its flows would then go on by a port's old settings, as round a new filter. So a command that changes
// those deletes the flows that admit the port's packets. An agent that lives writes them again at once.

// outdated returns the ports whose flows some adoptions outdate. A link's need not go, as its twin comes and goes by itself.
func (s *survey) outdated(uses map[string]Use) (ports []openflow.PortNumber) {
	for name, use := range uses {
		a, adopted := s.record.Ports[name]
		if use.Role == Link || adopted && a.Filtered == use.Filtered && slices.Equal(a.Shared, use.Shared) {
			continue
		}
		if adopted {
			ports = append(ports, a.Number, a.TwinNumber)
		}
		if use.Role != Tenant && !s.record.Appliance {
			ports = append(ports, WaypointNumber)
		}
	}
	return ports
}

// revoking makes a change. The flows go before it, so that it never stands without that, and again in case an agent has died meanwhile.
func (sw Switch) revoking(ctx context.Context, userspace bool, ports []openflow.PortNumber, do func(*survey, *edit) error) error {
	if err := sw.revoke(ctx, userspace, ports); err != nil {
		return err
	}
	if _, _, err := sw.change(ctx, do); err != nil {
		return err
	}
	return sw.revoke(ctx, userspace, ports)
}

func (sw Switch) revoke(ctx context.Context, userspace bool, ports []openflow.PortNumber) error {
	if len(ports) == 0 {
		return nil
	}
	return sw.deleteFlows(ctx, userspace, uint8(pipeline.Admit), func(f openflow.Flow) bool {
		n, named := f.Match.Number(openflow.InPort)
		return named && slices.Contains(ports, openflow.PortNumber(n))
	})
}

// retire deletes every flow that names a number which no port is to have again, and empties the cache. It passes over 0.
func (sw Switch) retire(ctx context.Context, userspace bool, ports []openflow.PortNumber) error {
	if len(ports) == 0 {
		return sw.Daemon.Forget(ctx, userspace)
	}
	const allTables = 0xff
	return sw.deleteFlows(ctx, userspace, allTables, func(f openflow.Flow) bool {
		return slices.ContainsFunc(ports, func(n openflow.PortNumber) bool { return n != 0 && pipeline.NamesPort(f, n) })
	})
}

// deleteFlows returns once no packet follows those that it has picked.
func (sw Switch) deleteFlows(ctx context.Context, userspace bool, table uint8, picks func(openflow.Flow) bool) error {
	conn, err := sw.Daemon.Connect(ctx, Bridge, func(openflow.Event) {}, func(c *openflow.Conn) error {
		flows, err := c.List(table, nil)
		if err != nil {
			return err
		}
		var removals []openflow.Change
		for _, f := range flows {
			if picks(f) {
				removals = append(removals, openflow.Change{Flow: f, Remove: true})
			}
		}
		return c.Apply(removals)
	})
	if err != nil {
		return fmt.Errorf("deleting the flows for the old settings: %w", err)
	}
	var prodding sync.WaitGroup
	defer prodding.Wait()
	defer conn.Close()
	// Forget waits for a pass over the cache, and an idle bridge makes one only each 500 ms. Any bundle starts one, even if it removes nothing.
	const prodEvery = 5 * time.Millisecond
	nothing := []openflow.Change{{Flow: openflow.Flow{Table: uint8(len(pipeline.Stages))}, Remove: true}}
	prodding.Go(func() {
		for open := true; open && elapsed.Pause(ctx, prodEvery); {
			open = conn.Apply(nothing) == nil
		}
	})
	return sw.Daemon.Forget(ctx, userspace)
}
