package ovs

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"
)

// recheck is the time between looks at the settings of a bridge that is in use.
const recheck = time.Second

// ErrUnfit says that the bridge is set up, or is of a release, on which the agent would give wrong results.
var ErrUnfit = errors.New("the agent cannot use this bridge")

// settings is what the database says of a bridge, and OpenFlow does not.
type settings struct {
	// secure is the fail mode in which the bridge never forwards by flows of its own making.
	secure         bool
	hasControllers bool
}

func (c *Config) bridge() string { return strings.TrimSuffix(filepath.Base(c.Socket), ".mgmt") }

// checkSettings gives ErrUnfit for a bridge that may fall back to being a learning switch. The agent does
// not change that itself: doing so can empty the flow table, and stops whatever relies on the fallback.
func (c *Config) checkSettings(ctx context.Context) error {
	s, err := readSettings(ctx, database(c.Database), c.bridge())
	var why string
	switch {
	case err != nil:
		return fmt.Errorf("reading the bridge's settings from %s: %w", c.Database, err)
	case s.secure:
		return nil
	case !c.ReportOnly:
		why = "after a restart it would flood the services' packets past their firewall"
	case s.hasControllers:
		why = "when its controllers are away it would discard the agent's link frames, and working links would be reported down"
	default:
		return nil
	}
	cure := fmt.Sprintf("run 'ovs-vsctl set-fail-mode %s secure'", c.bridge())
	if !s.hasControllers {
		cure += ", which empties its flow table, and then add your own flows again"
	}
	return fmt.Errorf("%w: its fail mode is standalone, so %s; %s", ErrUnfit, why, cure)
}

// watchSettings returns once the bridge is unfit, or with nil once ctx ends. A database that is out of
// reach changes nothing on the bridge.
func (s *session) watchSettings(ctx context.Context, c *Config) error {
	var said string
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(recheck):
		case <-s.retrusted:
		}
		if err := c.checkSettings(ctx); errors.Is(err, ErrUnfit) {
			return err
		}
		if err := s.widenLinks(ctx, database(c.Database)); err == nil {
			said = ""
		} else if err.Error() != said && ctx.Err() == nil {
			said = err.Error()
			s.log.Error("links may be too narrow for a labelled packet of 1500 bytes", "mtu", linkMTU, "error", err)
		}
	}
}

func readSettings(ctx context.Context, db database, bridge string) (settings, error) {
	named := condition{"name", "==", bridge}
	found, err := db.transact(ctx,
		selectNames("Bridge", named),
		selectNames("Bridge", named, condition{"fail_mode", "==", "secure"}),
		selectNames("Bridge", named, condition{"controller", "!=", unset}))
	if err != nil {
		return settings{}, err
	}
	if len(found[0]) == 0 {
		return settings{}, fmt.Errorf("it has no bridge %q", bridge)
	}
	return settings{secure: len(found[1]) > 0, hasControllers: len(found[2]) > 0}, nil
}
