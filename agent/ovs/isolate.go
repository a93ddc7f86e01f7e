package ovs

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// No flow outranks those of in-band control, so only the ports' own setting keeps their floods off the links and the tenants.

// isolatedKey, in the bridge's external_ids, has the numbers of the ports that an agent has stopped. The flow table
// would not do, since a change of controllers can empty it.
const isolatedKey = "cairn-stopped-ports"

// isolate stops a bridge from sending on the ports that have a stamp, have had a gate or a tenant in this run, or that were stopped before.
func (d *driver) isolate(ctx context.Context, c *Config, found settings, log *slog.Logger) error {
	s, err := connect(ctx, c, false, log)
	if err != nil {
		return err
	}
	defer s.close()
	ports := slices.Compact(slices.Sorted(slices.Values(append(d.usedPorts(s), found.isolated...))))
	if len(ports) == 0 {
		return nil
	}
	if err := noteIsolated(ctx, c, ports); err != nil {
		return err
	}
	return s.setForwarding(ports, false)
}

// rejoin undoes that, whichever run did it.
func (s *session) rejoin(ctx context.Context, c *Config, found settings) error {
	if len(found.isolated) == 0 {
		return nil
	}
	if err := s.setForwarding(found.isolated, true); err != nil {
		return err
	}
	return noteIsolated(ctx, c, nil)
}

func noteIsolated(ctx context.Context, c *Config, numbers []string) error {
	mutations := [][3]any{{"external_ids", "delete", isolatedKey}}
	if len(numbers) > 0 {
		mutations = append(mutations, [3]any{"external_ids", "insert", ovsdb.Pair(isolatedKey, strings.Join(numbers, " "))})
	}
	_, err := ovsdb.Database(c.Database).Transact(ctx, mutateBridge(c.bridge(), mutations...))
	return err
}

func (d *driver) noteTenants(s *session, f *pb.Flow) {
	r, _ := rule.Parse(f)
	for _, port := range [...]string{r.From.Port, r.Exit().Port} {
		if _, present := s.ports.tenants(port); present {
			d.used.Store(port, true)
		}
	}
}

// noteTenantsOf needs the session's lock.
func (d *driver) noteTenantsOf(s *session) {
	for _, f := range s.rules {
		d.noteTenants(s, s.ports.describe(f))
	}
}

func (d *driver) usedPorts(s *session) (numbers []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d.noteTenantsOf(s)
	for n, p := range s.ports.numbered {
		_, used := d.used.Load(p.Name)
		if _, stamped := s.fences[stamp(n, noToken).Key()]; used || stamped {
			numbers = append(numbers, n.String())
		}
	}
	return numbers
}

func (s *session) setForwarding(numbers []string, forward bool) (err error) {
	s.mu.Lock()
	ports := slices.Collect(maps.Values(s.ports.all))
	s.mu.Unlock()
	for _, p := range ports {
		if slices.Contains(numbers, p.Number.String()) {
			err = errors.Join(err, s.control.SetForwarding(p, forward))
		}
	}
	return err
}

func (s *session) close() { _, _, _ = s.control.Close(), s.conn.Close(), s.monitor.Close() }
