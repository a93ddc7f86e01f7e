package describe_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// watched is a bridge with the port host, and the facts that its watch has told of one by one.
type watched struct {
	*testbed.Bridge
	t *testing.T

	mu    sync.Mutex
	facts map[string]bool
}

func (w *watched) note(f *pb.Flow, holds bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	e, _ := segment.EntryOf(f)
	if fact, is := foreign.FactOf(e); is && fact.Trait != foreign.IsBridge {
		w.facts[strings.TrimSpace(fact.Port+" "+fact.String())] = holds
	}
	maps.DeleteFunc(w.facts, func(_ string, holds bool) bool { return !holds })
	return nil
}

func (w *watched) SetFlow(f *pb.Flow, _ agent.Tag) error    { return w.note(f, true) }
func (w *watched) DeleteFlow(f *pb.Flow, _ agent.Tag) error { return w.note(f, false) }
func (w *watched) Reconcile(agent.Tag)                      {}

func newWatched(t *testing.T) *watched {
	testbed.Require(t)
	ctx, stop := context.WithCancel(t.Context())
	w := &watched{Bridge: must.Get(testbed.NewBridge(ctx, must.Get(os.Create(filepath.Join(t.TempDir(), "log"))))), t: t, facts: map[string]bool{}}
	must.Pass(t, testbed.Wire(ctx, w.Space, "host", w.Space, "far"))
	must.Pass(t, w.Exec(ctx, "ip link set dev far up"))
	must.Pass(t, w.Plug(ctx, "host"))
	watch := &describe.Watch{Changed: func(openflow.Change) {}, Tried: func() {}}
	watch.Tell(w)
	watch.SetNames(describe.Names{1: "host"})
	var running sync.WaitGroup
	running.Go(func() {
		_ = testbed.Until(ctx, func() error {
			return watch.Run(ctx, vswitchd.Daemon(w.Folder()), ovsdb.Database(filepath.Join(w.Folder(), "db.sock")), "br0")
		})
	})
	t.Cleanup(func() {
		stop()
		running.Wait()
		must.Pass(t, w.Close())
	})
	w.await("the start")
	return w
}

// await waits until just those facts hold, in order.
func (w *watched) await(after string, want ...string) {
	w.t.Helper()
	must.Pass(w.t, testbed.Until(w.t.Context(), func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		if got := slices.Sorted(maps.Keys(w.facts)); !slices.Equal(got, want) {
			return fmt.Errorf("after %s the facts are %q, not %q", after, got, want)
		}
		return nil
	}))
}

func TestWhatNoFlowShowsIsReported(t *testing.T) {
	w := newWatched(t)
	for _, c := range []struct{ do, undo, want string }{
		{"ip link set dev far down", "ip link set dev far up", "host dark or blocked"},
		{"ovs-ofctl mod-port br0 host no-receive", "ovs-ofctl mod-port br0 host receive", "host takes nothing"},
		{"ovs-ofctl mod-port br0 host no-forward", "ovs-ofctl mod-port br0 host forward", "host sends nothing"},
		{"ovs-vsctl set Port host protected=true", "ovs-vsctl set Port host protected=false", "host protected"},
		{"ovs-vsctl set Bridge br0 stp_enable=true", "ovs-vsctl set Bridge br0 stp_enable=false", "host dark or blocked"},
		{"ovs-vsctl add-port br0 on -- set Interface on type=patch options:peer=back", "ovs-vsctl del-port on", "on leads to a switch"},
		{"ovs-vsctl -- --id=@m create Mirror name=tap select_all=true output_vlan=7 -- set Bridge br0 mirrors=@m", "ovs-vsctl clear Bridge br0 mirrors", "has a mirror"},
		{"ovs-vsctl set-controller br0 unix:absent -- set-fail-mode br0 standalone", "ovs-vsctl del-controller br0 -- set-fail-mode br0 secure", "fails open"},
		{"ovs-ofctl -O OpenFlow12 mod-table br0 3 continue", "ovs-ofctl -O OpenFlow12 mod-table br0 3 drop", "a miss continues from table 3"},
		{"ovs-vsctl set Bridge br0 protocols=OpenFlow14", "ovs-vsctl clear Bridge br0 protocols", "hides what a miss does"},
	} {
		must.Pass(t, w.Exec(t.Context(), "%s", c.do))
		w.await(c.do, c.want)
		must.Pass(t, w.Exec(t.Context(), "%s", c.undo))
		w.await(c.undo)
	}
	must.Pass(t, w.RestartDatabase())
	must.Pass(t, w.Configure(t.Context(), "--retry set Port host protected=true"))
	w.await("a restart of the database", "host protected")
	w.Crash()
	w.await("a crash", "cannot read the operator's bridge")
}

// In-band control is the default for a controller or a manager. The bridge's own account of its hidden flows says whether it has any.
func TestInBandControlIsReportedWhenItFloods(t *testing.T) {
	w, ctx := newWatched(t), t.Context()
	must.Pass(t, w.Exec(ctx, "ip address add 192.0.2.1/32 dev lo"))
	must.Pass(t, w.Configure(ctx, "add-br other -- set Bridge other datapath_type=netdev -- set-controller other tcp:192.0.2.1:6653"))
	for _, c := range []struct {
		setting string
		floods  bool
	}{
		{"set Bridge br0 other_config:disable-in-band=false", false},
		{"set-controller br0 tcp:192.0.2.1:6653", true},
		{"set Controller br0 connection_mode=out-of-band", false},
		{"set-controller br0 tcp:127.0.0.1:6653", true},
		{"set-controller br0 unix:absent ptcp:6654:127.0.0.1 tcp:[::1]:6653", false},
		{"set-controller br0 tcp:[127.0.0.2]:6653", true},
		{"set-controller br0 unix:absent ssl:192.0.2.1", true},
		{"del-controller br0 -- set-manager tcp:[127.0.0.1]:6642 tcp:127.0.0.1:6640 ptcp:6641:127.0.0.1", false},
		{"set-manager tcp:192.0.2.1:6653", true},
		{"set Manager tcp:192.0.2.1:6653 connection_mode=out-of-band", false},
		{"set-manager tcp:192.0.2.1 -- set-controller br0 tcp:192.0.2.1", true},
		{"set Bridge br0 other_config:disable-in-band=true", false},
		{"set Bridge br0 other_config:disable-in-band=yes", true},
		{"set Bridge br0 other_config:disable-in-band=True", false},
	} {
		must.Pass(t, w.Configure(ctx, "%s", c.setting))
		must.Pass(t, testbed.Until(ctx, func() error {
			all, err := w.Ask(ctx, "bridge/dump-flows br0")
			if err == nil && strings.Contains(all, "NORMAL") != c.floods {
				err = fmt.Errorf("after %q the bridge has:\n%s", c.setting, all)
			}
			return err
		}))
		if c.floods {
			w.await(c.setting, foreign.InBand.String())
		} else {
			w.await(c.setting)
		}
	}
}
