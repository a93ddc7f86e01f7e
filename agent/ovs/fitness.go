package ovs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
)

const (
	// recheck is the time between looks at the settings of a bridge that is in use.
	recheck = time.Second
	// settleTime is how long a bridge may take to act on a setting.
	settleTime = 3 * time.Second
)

// ErrUnfit says that the bridge is set up, or is of a release, on which the agent would give wrong results.
var ErrUnfit = errors.New("the agent cannot use this bridge")

func (c *Config) bridge() string { return strings.TrimSuffix(filepath.Base(c.Socket), ".mgmt") }

// checkSettings reports what the bridge hides from OpenFlow, and gives ErrUnfit for one that may act as a learning switch. The
// agent does not change that itself: doing so can empty the flow table, or cut the bridge off from its controller.
func (d *driver) checkSettings(ctx context.Context, c *Config) (settings, error) {
	s, err := readSettings(ctx, ovsdb.Database(c.Database), c.bridge())
	if err != nil {
		return s, fmt.Errorf("reading the bridge's settings from %s: %w", c.Database, err)
	}
	asking, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	if last := cmp.Or(d.hidden.Load(), &hidden{missesHidden: true}); s.readMisses(asking, c.Socket) != nil {
		s.continuing, s.missesHidden = last.continuing, last.missesHidden // The bridge is away, or slow.
	}
	d.setHidden(s.hidden)
	return s, cmp.Or(c.checkFailMode(s), c.checkInBand(s))
}

func (c *Config) checkFailMode(s settings) error {
	var why string
	switch {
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
	switch {
	case !s.hasControllers:
		cure += ", which empties its flow table, and then add your own flows again"
	case !s.keepsFlows:
		cure += ", which empties its flow table if Open vSwitch has refused the controller's socket"
	}
	return fmt.Errorf("%w: its fail mode is standalone, so %s; %s", ErrUnfit, why, cure)
}

func (c *Config) checkInBand(s settings) error {
	if !s.inBand || c.ReportOnly {
		return nil
	}
	return fmt.Errorf("%w: it has an in-band controller or manager, so hidden flows flood the packets to and from that address past their firewall; "+
		"run 'ovs-vsctl set Bridge %s other_config:disable-in-band=true', but if that address is reached through this bridge, first add your own flows for it",
		ErrUnfit, c.bridge())
}

// watchSettings returns once the bridge is unfit, or with nil once ctx ends. A database that is out of
// reach changes nothing on the bridge.
func (s *session) watchSettings(ctx context.Context, d *driver, c *Config) error {
	var narrow, unbarred, unnamed, unrecorded, unscreened, unwatched complaint
	for db := ovsdb.Database(c.Database); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(recheck):
		case <-s.retrusted:
		}
		found, err := d.checkSettings(ctx, c)
		if errors.Is(err, ErrUnfit) {
			return err
		}
		if err == nil && !found.inBandDisabled && !c.ReportOnly {
			if err := disableInBand(ctx, db, c.bridge()); unbarred.due(err) && ctx.Err() == nil {
				s.log.Error("a controller or manager that is set later could flood packets past their firewall", "error", err)
			}
		}
		if err == nil && !c.ReportOnly {
			if err := s.keepIngress(ctx, db, found); unscreened.due(err) && ctx.Err() == nil {
				s.log.Error("the ingress filter is not in order", "error", err)
			}
		}
		if err := s.namePorts(ctx, c); unnamed.due(err) && ctx.Err() == nil {
			s.log.Error("new ports with long names are left out", "error", err)
		}
		s.sink.SetStall(s.stall())
		interfaces, err := s.readInterfaces(ctx, db)
		if err := s.runBFD(ctx, db, interfaces); unwatched.due(err) && ctx.Err() == nil {
			s.log.Error("BFD cannot be set, so a silent cut may lose traffic until the keep-alives show it", "error", err)
		}
		if err := cmp.Or(err, s.widenLinks(ctx, db, interfaces)); narrow.due(err) && ctx.Err() == nil {
			s.log.Error("links may be too narrow for a labelled packet of 1500 bytes", "mtu", linkMTU, "error", err)
		}
		if found.bridge.Name == "" {
			continue
		}
		if err := s.keepRecord(ctx, db, found); unrecorded.due(err) && ctx.Err() == nil {
			s.log.Error("the services' prefixes cannot be recorded, so after a reboot your flows could take their packets", "error", err)
		}
	}
}

// complaint follows the results of work that is repeated.
type complaint struct {
	text  string
	since time.Time
	made  bool
}

// due reports an error once, when it has lasted for settleTime.
func (c *complaint) due(err error) bool {
	switch {
	case err == nil:
		*c = complaint{}
	case err.Error() != c.text:
		*c = complaint{text: err.Error(), since: time.Now()}
	case !c.made && time.Since(c.since) >= settleTime:
		c.made = true
		return true
	}
	return false
}
