package ovs_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// cached returns what the datapath holds for IPv4 packets, once it has been held against the flow table.
func (b *bridge) cached(t *testing.T) string {
	for range 2 { // The first pass may have begun before the last change.
		_, err := b.Ask(t.Context(), "revalidator/wait")
		must.Pass(t, err)
	}
	listing, err := b.Ask(t.Context(), "dpctl/dump-flows filter=ip")
	must.Pass(t, err)
	return listing
}

// warm sends packets to an address from the bridge's own port, until the datapath has made an entry for them.
func (b *bridge) warm(t *testing.T, address string) {
	must.Pass(t, testbed.Until(t.Context(), func() error {
		err := b.Do(func() error {
			conn, err := net.Dial("udp", address+":9")
			if err != nil {
				return err
			}
			_, err = conn.Write([]byte{0})
			return errors.Join(err, conn.Close())
		})
		if listing := b.cached(t); err == nil && !strings.Contains(listing, "dst="+address+"/") {
			err = fmt.Errorf("nothing is cached for %s:\n%s", address, listing)
		}
		return err
	}))
}

// overlapping returns a bridge whose cache has a narrow entry inside a wide one, both of what forward adds for 10.2.0.0/16 and
// 10.3.0.0/16. The narrow one is left by a flow of the operator's. Another of its flows matches the whole of both marks.
func overlapping(t *testing.T, forward func(*bridge, *attached)) (*bridge, *attached) {
	b, ctx := newBridge(t), t.Context()
	// Entries stay as they would under steady traffic, however slow the machine is.
	must.Pass(t, b.Configure(ctx, "set Open_vSwitch . other_config:max-idle=600000"))
	must.Pass(t, b.Configure(ctx, "add-port br0 east -- set Interface east type=internal"))
	must.Pass(t, errors.Join(b.Exec(ctx, "ip link set dev br0 arp off up"), b.Exec(ctx, "ip address add 10.0.0.1/8 dev br0")))
	// It shares its mask with a flow that outranks the services', so their look-ups pass it.
	const inner = "priority=5,ip,nw_dst=10.2.1.0/24"
	must.Pass(t, errors.Join(b.AddFlow(ctx, inner+",actions=drop"), b.AddFlow(ctx, "priority=60100,ip,nw_dst=192.0.2.0/24,actions=drop")))
	must.Pass(t, b.AddFlow(ctx, "priority=60101,pkt_mark=7,ct_mark=7,actions=drop"))

	// Until the overlap stands, the agent's sweeps reach nothing.
	c := ovs.Config{Socket: filepath.Join(t.TempDir(), "br0.mgmt"), Database: filepath.Join(filepath.Dir(b.Socket()), "db.sock")}
	must.Pass(t, os.Symlink(b.Socket(), c.Socket))
	l := must.Get(net.Listen("unix", controlBeside(c)))
	t.Cleanup(func() { _ = l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			_, _ = conn.Write([]byte("{}{}{}"))
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	a := attach(t, c)
	forward(b, a)
	b.warm(t, "10.3.0.1") // The datapath searches the oldest mask first, which is to be the wide one.
	b.warm(t, "10.2.1.1")
	must.Pass(t, b.Exec(ctx, "ovs-ofctl --strict del-flows br0 "+inner))
	b.cached(t)
	b.warm(t, "10.2.9.1")
	time.Sleep(3 * ovs.SweepAgain) // A sweep that came later would spoil the overlap, but fail no test.
	// This name comes first.
	must.Pass(t, os.Symlink(b.controlSocket(), filepath.Join(filepath.Dir(c.Socket), "ovs-vswitchd.0.ctl")))
	return b, a
}

func overlappingRules(t *testing.T) (*bridge, *attached) {
	return overlapping(t, func(_ *bridge, a *attached) {
		a.Install([]*pb.Flow{entrance(2, "east"), entrance(3, "east")}, nil)
		a.await(t, rule.Cookie|2, ":2")
	})
}

func (b *bridge) controlSocket() string {
	return must.Get(filepath.Glob(filepath.Join(filepath.Dir(b.Socket()), "ovs-vswitchd.*.ctl")))[0]
}

func TestAnOperatorsFlowThatDropsLeavesNoWayInTheCache(t *testing.T) {
	b, _ := overlapping(t, func(b *bridge, _ *attached) {
		for _, net := range []string{"10.2.0.0/16", "10.3.0.0/16"} {
			must.Pass(t, b.AddFlow(t.Context(), "cookie=9,priority=100,ip,nw_dst=%s,actions=push_mpls:0x8847,output:east", net))
		}
	})
	must.Pass(t, b.Exec(t.Context(), "ovs-ofctl mod-flows br0 cookie=9/-1,actions=drop"))
	b.stopsForwarding(t)
}

func (b *bridge) stopsForwarding(t *testing.T) {
	must.Pass(t, testbed.Until(t.Context(), func() error {
		if listing := b.cached(t); strings.Contains(listing, "push_mpls") {
			return fmt.Errorf("no rule forwards, and the datapath still does:\n%s", listing)
		}
		return nil
	}))
}

func TestAFirstRuleThatDropsLeavesNoWayInTheCache(t *testing.T) {
	b, a := overlappingRules(t)
	a.Install([]*pb.Flow{entrance(2, ""), entrance(3, "")}, nil)
	b.stopsForwarding(t)
}

func TestAnAgentThatOnlyReportsLeavesNoRuleInTheCache(t *testing.T) {
	b, a := overlappingRules(t)
	a.stop()
	attach(t, ovs.Config{Socket: b.Socket(), ReportOnly: true})
	b.stopsForwarding(t)
}
func TestATableThatIsOverItsLimitLeavesNoWayInTheCache(t *testing.T) {
	b, a := overlappingRules(t)
	b.fill(t)
	a.Install([]*pb.Flow{entrance(2, ""), entrance(3, "")}, nil)
	b.stopsForwarding(t)
}

func TestOnlyTheReleasesWithTheDefectAreSwept(t *testing.T) {
	for release, want := range map[string]bool{
		"3.0.0": true, "3.0.4": true, "3.0.90": true, "3.1.0": true, "3.1.2-8.el9": true, "3.1.90": true, "": true, "a vendor's": true,
		"3.0.5": false, "3.1.3": false, "3.1.10": false, "3.2.0": false, "3.10.1": false, "4.0.0": false,
	} {
		if ovs.MissesEntries(release) != want {
			t.Errorf("%q is to be swept: %v", release, want)
		}
	}
}

// apart returns a socket of the bridge in a folder that has no control socket but a dead one, and the path of the real one.
func (b *bridge) apart(t *testing.T) (c ovs.Config, control string) {
	if release := must.Get(b.control.Software()); !ovs.MissesEntries(release) {
		t.Skipf("Open vSwitch %s needs no sweeps", release)
	}
	dir, home := t.TempDir(), filepath.Dir(b.Socket())
	c = ovs.Config{Socket: filepath.Join(dir, "br0.mgmt"), Database: filepath.Join(home, "db.sock")}
	must.Pass(t, errors.Join(os.Symlink(b.Socket(), c.Socket), os.WriteFile(filepath.Join(dir, "ovs-vswitchd.1.ctl"), nil, 0o600)))
	return c, b.controlSocket()
}

func controlBeside(c ovs.Config) string {
	return filepath.Join(filepath.Dir(c.Socket), "ovs-vswitchd.ctl")
}

func TestNoServiceIsCarriedWithoutTheControlSocket(t *testing.T) {
	c, control := newBridge(t).apart(t)
	if err := refusal(t, c); !errors.Is(err, ovs.ErrUnfit) || !strings.Contains(err.Error(), "control socket of ovs-vswitchd") {
		t.Errorf("got %v", err)
	}
	must.Pass(t, refusal(t, ovs.Config{Socket: c.Socket, Database: c.Database, ReportOnly: true}))
	must.Pass(t, os.Symlink(control, controlBeside(c)))
	must.Pass(t, refusal(t, c))
}

func TestAFailedSweepGivesTheBridgeUp(t *testing.T) {
	c, control := newBridge(t).apart(t)
	must.Pass(t, os.Symlink(control, controlBeside(c)))
	log := must.Get(os.Create(filepath.Join(t.TempDir(), "log")))
	defer log.Close()
	c.Log = slog.New(slog.NewTextHandler(log, nil))
	a := attach(t, c)
	must.Pass(t, os.Remove(controlBeside(c)))
	a.Install([]*pb.Flow{entrance(1, "")}, nil)
	must.Pass(t, testbed.Until(t.Context(), func() error {
		if text := string(must.Get(os.ReadFile(log.Name()))); !strings.Contains(text, `ended error="emptying the bridge's cache`) {
			return fmt.Errorf("the log is %q", text)
		}
		return nil
	}))
}

// An agent that only reports has one change to sweep after: the removal of the rules.
func TestTheLastChangeIsSweptTwice(t *testing.T) {
	b, a := carrying(t)
	a.stop()
	c, _ := b.apart(t)
	l := must.Get(net.Listen("unix", controlBeside(c)))
	defer l.Close()
	var sweeps atomic.Int32
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			sweeps.Add(1)
			_ = conn.Close()
		}
	}()
	c.ReportOnly = true
	attach(t, c)
	must.Pass(t, testbed.Until(t.Context(), func() error {
		if n := sweeps.Load(); n < 2 {
			return fmt.Errorf("there were %d sweeps", n)
		}
		return nil
	}))
}
