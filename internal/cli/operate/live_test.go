package operate_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/lab/kit/rig"
)

// live is real controllers and switches that write all the time, run from the command line.
type live struct {
	*rig.Rig
	t     *testing.T
	stops map[string]func() error
}

func startLive(t *testing.T) *live {
	l := &live{rig.New(t, 4), t, map[string]func() error{}}
	for _, name := range l.Names {
		l.start(name)
	}
	l.StartSwitches()
	l.AwaitReady(l.Names...)
	l.AwaitRoute()
	return l
}

func (l *live) path(name string) string { return filepath.Join(l.Dir, name) }

func (l *live) start(name string) {
	conf, err := config.LoadController(l.Config(name))
	if err != nil {
		l.t.Fatal(err)
	}
	log := slog.New(slog.NewTextHandler(l.t.Output(), nil)).With("controller", name)
	l.stops[name] = l.Go(func(ctx context.Context) error { return controller.Run(ctx, conf, controller.Standard(), log) })
}

func (l *live) cairnctl(args ...string) {
	l.t.Helper()
	var out strings.Builder
	if cli.Run(l.t.Context(), append(args, "--config", l.path(config.ClientFile)), nil, &out, &out) != cli.OK {
		l.t.Fatalf("%v: %s", args, &out)
	}
}

func (l *live) change(flags ...string) {
	l.t.Helper()
	file := filepath.Join(l.t.TempDir(), "change")
	l.cairnctl(append([]string{"plan", "draft", file}, flags...)...)
	l.cairnctl("plan", "sign", file, "--key", install.OperatorKeyPath(l.Dir, 1))
	l.cairnctl("plan", "sign", file, "--key", install.OperatorKeyPath(l.Dir, 3))
	l.cairnctl("plan", "apply", file)
}

// wantRoute waits, since a new process may read a fresh version that is a moment older than the change.
func (l *live) wantRoute(found, firewall bool) {
	l.t.Helper()
	l.Until(func() error {
		r, err := l.Client.Route(l.t.Context(), "w1", "e1")
		if err == nil && (r.Found != found || strings.Contains(fmt.Sprint(r.Path), "fw") != firewall) {
			return fmt.Errorf("the route is %v", r.Path)
		}
		return err
	})
}

func TestRoutesFollowDrainsAndPolicies(t *testing.T) {
	l := startLive(t)
	l.cairnctl("drain", "fw", "--force", "--key", install.OnCallKeyPath(l.Dir))
	l.wantRoute(false, false)
	l.cairnctl("undrain", "fw", "--key", install.OnCallKeyPath(l.Dir))
	l.wantRoute(true, true)
	policy := l.Plan.Policies()[0]
	l.change("--remove-policy", policy.FromRegion+","+policy.ToRegion)
	l.wantRoute(true, false)
}

func TestAControllerIsReplacedUnderWrites(t *testing.T) {
	l := startLive(t)
	l.AwaitSaved()
	host, _, _ := net.SplitHostPort(l.Spare)
	l.cairnctl("keygen", "controller", "c5", l.path("c5"), "--at", "dc4="+freePorts(t, host))
	l.change("--remove-controller", "c1", "--add", l.path("c5"))
	l.cairnctl("join", l.path("c5"), l.path(config.GenesisFile), l.path(config.TrustFile))
	l.start("c5")
	l.AwaitRoute()
	l.AwaitReady("c5")
	_ = l.stops["c1"]() // It may already have stopped, saying that it was removed.
	if err := l.stops["c2"](); err != nil {
		t.Fatal(err)
	}
	l.AwaitSaved() // Nothing commits now without the vote of c5.
	l.CheckSaved("c3", "c4", "c5")
}

// freePorts returns the first of three free ports in a row, below those that the kernel hands out.
func freePorts(t *testing.T, host string) string {
	address := func(port int) string { return net.JoinHostPort(host, fmt.Sprint(port)) }
	for port, run := 17400, 0; port < 32000; port++ {
		listener, err := net.Listen("tcp", address(port))
		if run++; err != nil || listener.Close() != nil {
			run = 0
		} else if run == 3 {
			return address(port - 2)
		}
	}
	t.Fatal("no free ports")
	return ""
}
