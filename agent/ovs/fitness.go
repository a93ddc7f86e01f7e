package ovs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"time"
)

const (
	// recheck is the time between looks at the settings of a bridge that is in use.
	recheck = time.Second
	// databasePatience is how long the database may take to answer.
	databasePatience = 5 * time.Second
)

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
	s, err := readSettings(ctx, c.Database, c.bridge())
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
func (c *Config) watchSettings(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(recheck):
		}
		if err := c.checkSettings(ctx); errors.Is(err, ErrUnfit) {
			return err
		}
	}
}

// readSettings makes one query of OVSDB, as RFC 7047 has it.
func readSettings(ctx context.Context, database, bridge string) (settings, error) {
	ctx, cancel := context.WithTimeout(ctx, databasePatience)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "unix", database)
	if err != nil {
		return settings{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	type object = map[string]any
	selection := func(condition ...any) object {
		where := [][]any{{"name", "==", bridge}, condition}
		return object{"op": "select", "table": "Bridge", "where": where, "columns": []string{"name"}}
	}
	query := []any{
		"Open_vSwitch",
		selection("name", "==", bridge), selection("fail_mode", "==", "secure"), selection("controller", "!=", []any{"set", []any{}}),
	}
	if err := json.NewEncoder(conn).Encode(object{"id": 1, "method": "transact", "params": query}); err != nil {
		return settings{}, err
	}
	var answer struct {
		Result []struct{ Rows []any }
		Error  any
	}
	if err := json.NewDecoder(conn).Decode(&answer); err != nil {
		return settings{}, err
	}
	switch r := answer.Result; {
	case len(r) != len(query)-1:
		return settings{}, fmt.Errorf("the database refused the query: %v", answer.Error)
	case len(r[0].Rows) == 0:
		return settings{}, fmt.Errorf("it has no bridge %q", bridge)
	default:
		return settings{secure: len(r[1].Rows) > 0, hasControllers: len(r[2].Rows) > 0}, nil
	}
}
