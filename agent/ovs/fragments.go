package ovs

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// stopHoldingFragments turns off the userspace datapath's reassembly, and gives ErrUnfit if the bridge would carry services with it.
func (s *session) stopHoldingFragments(ctx context.Context, c *Config) error {
	if c.ReportOnly {
		return nil
	}
	return s.unfit(ctx, c, c.daemon().StopReassembly(ctx),
		"the userspace datapath can hand one tenant's fragments to another, and its reassembly cannot be turned off")
}

// unfit makes ErrUnfit of a failure at the daemon's control socket, unless the agent is stopping or the bridge has gone.
func (s *session) unfit(ctx context.Context, c *Config, failure error, danger string) error {
	if failure == nil || ctx.Err() != nil {
		return failure
	}
	if gone := s.control.Sync(); gone != nil {
		return gone
	}
	return fmt.Errorf("%w: %s: %w; let the agent open the control socket of ovs-vswitchd, or a link to it, as %s", ErrUnfit, danger, failure, c.daemon().Pattern())
}

// noteTranslation takes in a change of a flow that may be a part of a filter.
func (s *session) noteTranslation(key string, e openflow.Change) {
	all := s.waypoint.translating
	had := len(all)
	if delete(all, key); !e.Remove && slices.ContainsFunc(e.Actions, openflow.Action.Translates) {
		all[key] = e.Table
	}
	if len(all) != had {
		s.owe(filterChore)
	}
}

// stopFragments returns the flows that keep them from each filter that translates addresses. With no reassembly they would pass it unchanged.
func (w *waypoint) stopFragments() (parts []filterPart) {
	tables := slices.Collect(maps.Values(w.translating))
	for st := range stages {
		if w.userspace && slices.ContainsFunc(tables, func(table uint8) bool { return w.filtersBy(st, table) }) {
			parts = append(parts, st.stop(isIP(false), openflow.IsFragment()), st.stop(isIP(true), openflow.IsFragment()))
		}
	}
	return parts
}
