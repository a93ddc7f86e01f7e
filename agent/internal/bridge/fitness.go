package bridge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/move"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// ErrUnfit says that the switch is set up, or is of a release, on which the agent would give wrong results.
var ErrUnfit = errors.New("the agent cannot use this switch")

func unfit(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrUnfit, fmt.Errorf(format, args...))
}

// inspect comes before anything is changed. It reports whether the agent is to use Cairn's own bridge.
func (c *Config) inspect(ctx context.Context) (own bool, _ error) {
	look := c.Switch.Layout
	if c.ReportOnly {
		look = c.Switch.Observe
	}
	found, err := look(ctx)
	if errors.Is(err, layout.ErrOperator) {
		return false, unfit("%w", err)
	} else if err != nil {
		return false, err
	}
	hasLinks := false
	for _, p := range found.Ports {
		hasLinks = hasLinks || p.Role == layout.Link
	}
	own = !c.ReportOnly || len(found.Ports) > 0
	// Cairn's bridge forwards without the operator's.
	if !hasLinks || len(found.OperatorsPorts) > 0 {
		if err := c.inspectOperator(ctx, found); err != nil {
			return false, err
		}
	}
	if !own {
		return false, checkFailMode(ctx, c.Switch)
	}
	if err := c.Switch.Daemon.Answers(ctx); err != nil {
		// A daemon that is away has no OpenFlow socket either.
		conn, away := c.Switch.Daemon.Connect(ctx, found.Operator, func(openflow.Event) {}, (*openflow.Conn).Sync)
		if away != nil {
			return false, errors.Join(err, away)
		}
		_ = conn.Close() // It says only that it was closed.
		if err := c.Switch.Daemon.Answers(ctx); err != nil {
			return false, unfit("the datapath's cache cannot be emptied: %w", err)
		}
	}
	for name, use := range c.Appliance.Uses() {
		if found.Ports[name].Role != use.Role && !c.ReportOnly {
			return false, unfit("its settings name an appliance's port, %q, which is not adopted, so packets would skip the appliance; "+
				"run 'cairn-agent port adopt %s --role %s', or delete to_appliance and from_appliance", name, name, use.Role)
		}
	}
	if !hasLinks {
		c.Log.Warn("no port is adopted as a link, so the switch has no neighbours; run 'cairn-agent port adopt PORT --role link', or 'cairn-agent move' if it carried services under an earlier release")
	}
	return true, nil
}

func (c *Config) inspectOperator(ctx context.Context, found *layout.Layout) error {
	old, err := move.Find(ctx, c.Switch, found)
	_, refused := errors.AsType[openflow.Error](err)
	switch {
	case errors.Is(err, openflow.ErrVersion):
		return unfit("%w", err)
	case refused:
		return unfit("%w; the flow monitor of OpenFlow 1.4 needs Open vSwitch 3.0 or later", err)
	case err != nil || !old.Carried():
		return err
	case c.ReportOnly:
		c.Log.Warn("this agent only reports, so it removes an earlier release's rules, which nobody could change any more", "bridge", found.Operator)
		return old.Remove(ctx, nil)
	}
	return errors.Join(unfit("the bridge %s has the rules of an earlier release; write its file with 'cairnctl upgrade switches', and run 'cairn-agent move FILE', first with --dry-run", found.Operator), old.Guard(ctx))
}

// checkFailMode gives ErrUnfit if the operator's bridge may stop heeding the trap. The agent does not change that itself: doing so can
// empty the flow table, or cut the bridge off from its controller.
func checkFailMode(ctx context.Context, sw layout.Switch) error {
	found, err := sw.Database.Transact(ctx,
		ovsdb.Select("Bridge", ovsdb.Named(sw.Operator)).With("fail_mode", "controller"), ovsdb.Select("Controller").With("_uuid", "target", "type"))
	if err != nil || len(found[0]) == 0 || found[0][0].FailMode == "secure" {
		return err
	}
	// Only primary controllers count. Open vSwitch may refuse one on a socket.
	hasControllers, risk := false, ", which empties its flow table if Open vSwitch has refused the controller's socket"
	for _, c := range found[1] {
		method, _, _ := strings.Cut(c.Target, ":")
		calls, listens := slices.Contains([]string{"tcp", "ssl", "unix"}, method), slices.Contains([]string{"ptcp", "pssl", "punix"}, method)
		if slices.Contains(found[0][0].Controller, c.UUID()) && (calls && c.Type != "service" || listens && c.Type == "primary") {
			if hasControllers = true; !strings.HasSuffix(method, "unix") {
				risk = ""
			}
		}
	}
	if !hasControllers {
		return nil
	}
	return unfit("its fail mode is standalone, so when its controllers are away it would discard the agent's link frames, and working links would be reported down; "+
		"run 'ovs-vsctl set-fail-mode %s secure'%s", sw.Operator, risk)
}
