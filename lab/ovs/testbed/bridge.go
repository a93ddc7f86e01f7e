package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/lab/ovs/netns"
)

// Available returns nil if this process can build a testbed, and otherwise what it lacks.
func Available() error {
	if os.Geteuid() != 0 {
		return errors.New("real bridges need root")
	}
	for _, program := range []string{"ovs-vswitchd", "ovsdb-server", "ovsdb-tool", "ovs-vsctl", "ovs-ofctl", "ovs-appctl", "ip", "tc", "ethtool"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("real bridges need %s, from Debian's openvswitch-switch, iproute2 or ethtool", program)
		}
	}
	if _, err := os.Stat("/dev/net/tun"); err != nil {
		return fmt.Errorf("real bridges need the tun device: %w", err)
	}
	space, err := netns.New()
	if err != nil {
		return fmt.Errorf("real bridges need network namespaces: %w", err)
	}
	return space.Close()
}

// Require skips a test, and says why, unless a testbed is available.
func Require(t testing.TB) {
	t.Helper()
	if err := Available(); err != nil {
		t.Skip("skipped:", err)
	}
}

const userspace = "netdev"

// Datapath returns the type of the bridges' datapath. It is the one in user space, unless CAIRN_DATAPATH=system asks for the kernel's.
func Datapath() string { return cmp.Or(os.Getenv("CAIRN_DATAPATH"), userspace) }

// InUserSpace reports whether the daemon forwards the packets itself.
func InUserSpace() bool { return Datapath() == userspace }

// portQueue is the room for the frames that wait at a port. A bridge in user space forwards nothing while it waits for
// a core, the disk or a lock in the kernel. The default of 208 KiB holds half a second of the lab's traffic, and this over ten.
const portQueue = 16 << 20

// Bridge is a switch of its own: a namespace with a whole Open vSwitch in it, whose first bridge is br0.
type Bridge struct {
	*netns.Space
	dir                 string
	log                 *os.File
	database, forwarder *exec.Cmd
}

// NewBridge starts a bridge that has no ports and no flows. Its programs append to log.
func NewBridge(ctx context.Context, log *os.File) (*Bridge, error) {
	space, err := netns.New()
	if err != nil {
		return nil, err
	}
	b := &Bridge{Space: space, log: log}
	if err := b.found(ctx); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

func (b *Bridge) found(ctx context.Context) (err error) {
	// The folder holds sockets, whose paths must be short.
	if b.dir, err = os.MkdirTemp("", "cairn-ovs-"); err != nil {
		return err
	}
	if err := b.Exec(ctx, "ovsdb-tool create"); err != nil {
		return err
	}
	if b.database, err = b.daemon("ovsdb-server --remote=punix:db.sock"); err != nil {
		return err
	}
	return cmp.Or(b.Configure(ctx, `--no-wait init -- set Open_vSwitch . other_config:n-handler-threads=1 other_config:n-revalidator-threads=1
		-- add-br br0 -- set Bridge br0 datapath_type=%s fail_mode=secure`, Datapath()), b.Boot(ctx))
}

func (b *Bridge) command(ctx context.Context, line string) *exec.Cmd {
	cmd := command(ctx, line)
	cmd.Env = append(os.Environ(), "OVS_RUNDIR="+b.dir, "OVS_DBDIR="+b.dir, "OVS_LOGDIR="+b.dir, "OVS_SYSCONFDIR="+b.dir)
	return cmd
}

// command splits a line at its spaces. No shell sees it.
func command(ctx context.Context, line string) *exec.Cmd {
	words := strings.Fields(line)
	return exec.CommandContext(ctx, words[0], words[1:]...)
}

func (b *Bridge) daemon(line string) (*exec.Cmd, error) {
	cmd := b.command(context.Background(), line)
	cmd.Stderr = b.log
	if err := b.Start(cmd); err != nil {
		return nil, err
	}
	return cmd, nil
}

// Output runs a program beside the bridge, and returns what it printed. The line is split at spaces.
func (b *Bridge) Output(ctx context.Context, format string, args ...any) (string, error) {
	return b.Run(b.command(ctx, fmt.Sprintf(format, args...)))
}

// Exec is Output for a program whose output does not matter.
func (b *Bridge) Exec(ctx context.Context, format string, args ...any) error {
	_, err := b.Output(ctx, format, args...)
	return err
}

// Configure runs ovs-vsctl, which waits until the change has taken effect.
func (b *Bridge) Configure(ctx context.Context, format string, args ...any) error {
	return b.Exec(ctx, "ovs-vsctl --retry --timeout=60 "+format, args...)
}

// AddFlow adds a flow as an operator would.
func (b *Bridge) AddFlow(ctx context.Context, format string, args ...any) error {
	return b.Exec(ctx, "ovs-ofctl -O OpenFlow14 add-flow br0 "+format, args...)
}

// Flows runs ovs-ofctl. The line starts with its command and a bridge.
func (b *Bridge) Flows(ctx context.Context, format string, args ...any) (string, error) {
	return b.Output(ctx, "ovs-ofctl -O OpenFlow14 "+format, args...)
}

// Reload replaces the flows of one of the switch's bridges. It does so in no bundle, as an operator's script might.
func (b *Bridge) Reload(ctx context.Context, bridge string, flows ...string) error {
	cmd := b.command(ctx, "ovs-ofctl -O OpenFlow14 replace-flows "+bridge+" -")
	cmd.Stdin = strings.NewReader(strings.Join(flows, "\n"))
	_, err := b.Run(cmd)
	return err
}

// Ask returns the answer of ovs-vswitchd to a command of ovs-appctl.
func (b *Bridge) Ask(ctx context.Context, command string) (string, error) {
	return b.Output(ctx, "ovs-appctl --target %s/ovs-vswitchd.%d.ctl %s", b.dir, b.forwarder.Process.Pid, command)
}

// Socket returns the path of the bridge's OpenFlow socket.
func (b *Bridge) Socket() string { return filepath.Join(b.dir, "br0.mgmt") }

// Boot starts the forwarding daemon, with the configured ports and no flows, and waits for it.
func (b *Bridge) Boot(ctx context.Context) (err error) {
	line := "ovs-vswitchd"
	if InUserSpace() {
		line += " --disable-system"
	}
	if b.forwarder, err = b.daemon(line); err != nil {
		return err
	}
	return b.Change(ctx, fmt.Sprintf("set Bridge br0 external_ids:process=%d", b.forwarder.Process.Pid))
}

// Change waits for a change after which the bridge may have new ports, and gives them their queues.
func (b *Bridge) Change(ctx context.Context, change string) error {
	if err := b.Configure(ctx, "%s", change); err != nil {
		return err
	}
	return b.DeepenQueues()
}

// DeepenQueues gives their queues to the ports that another program has added.
func (b *Bridge) DeepenQueues() error { return netns.DeepenQueues(b.forwarder.Process, portQueue) }

// Pause stops the forwarding daemon, as a busy machine might, and returns the function that lets it go on.
func (b *Bridge) Pause() (resume func() error, err error) {
	return func() error { return b.forwarder.Process.Signal(syscall.SIGCONT) }, b.forwarder.Process.Signal(syscall.SIGSTOP)
}

// Crash kills the forwarding daemon.
func (b *Bridge) Crash() {
	kill(b.forwarder)
	b.forwarder = nil
}

func kill(cmd *exec.Cmd) {
	if cmd != nil {
		_ = cmd.Process.Kill() // It may have died already.
		_ = cmd.Wait()
	}
}

// Close ends the bridge's programs, and removes its files.
func (b *Bridge) Close() error {
	b.Crash()
	kill(b.database)
	return errors.Join(os.RemoveAll(b.dir), b.Space.Close())
}

// Wire joins two namespaces with a cable whose ends have those names. Neither end is up yet.
func Wire(ctx context.Context, a *netns.Space, aName string, b *netns.Space, bName string) error {
	_, err := a.Run(command(ctx, fmt.Sprintf("ip link add name %s type veth peer name %s netns %s", aName, bName, b.Path())))
	return err
}

// Plug brings up the ends of cables, and makes them ports of the bridge.
func (b *Bridge) Plug(ctx context.Context, names ...string) error {
	var add string
	for _, name := range names {
		// With no address the namespace's own stack stays silent.
		if err := cmp.Or(b.Exec(ctx, "ip link set dev %s addrgenmode none", name), b.Exec(ctx, "ip link set dev %s up", name)); err != nil {
			return err
		}
		add += " -- add-port br0 " + name
	}
	return b.Change(ctx, add)
}
