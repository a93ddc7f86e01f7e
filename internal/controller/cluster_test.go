package controller_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/rig"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// cluster is real controllers, on the real disk unless disks has another.
type cluster struct {
	*rig.Rig
	t     *testing.T
	disks map[string]*memfs.FS
	stops map[string]func() error
	// monitored serves its metrics at the spare address.
	monitored string
}

func newCluster(t *testing.T, n int) *cluster {
	t.Parallel()
	return &cluster{rig.New(t, n), t, map[string]*memfs.FS{}, map[string]func() error{}, "c1"}
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) config(name string) *config.Controller {
	conf, err := config.LoadController(c.Config(name))
	c.must(err)
	if name == c.monitored {
		conf.Metrics = c.Spare
	}
	return conf
}

func (c *cluster) server(name string) func(context.Context) error {
	conf, parts := c.config(name), controller.Standard()
	if disk := c.disks[name]; disk != nil {
		parts.Disk = disk
	}
	log := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("controller", name)
	return func(ctx context.Context) error { return controller.Run(ctx, conf, parts, log) }
}

func (c *cluster) start(names ...string) {
	for _, name := range names {
		c.stops[name] = c.Go(c.server(name))
	}
}

func (c *cluster) stop(names ...string) {
	for _, name := range names {
		c.must(c.stops[name]())
	}
}

// useFakeDisks gives the controllers founding folders on disks that can fail.
func (c *cluster) useFakeDisks(names ...string) {
	for _, name := range names {
		m := c.Plan.Roster().Named(name)
		c.disks[name] = memfs.New()
		c.must(store.Create(c.disks[name], c.config(name).DataDir, store.Owner{Cluster: c.Plan.Cluster(), Member: m.ID}, m.FirstIncarnation))
		c.must(store.Vouch(c.disks[name], c.config(name).DataDir))
	}
}

func (c *cluster) without(names ...string) []string {
	return slices.DeleteFunc(slices.Clone(c.Names), func(name string) bool { return slices.Contains(names, name) })
}

func TestLeadersAreStoppedAndRestartedUnderWrites(t *testing.T) {
	c := newCluster(t, 7)
	c.start(c.Names...)
	c.StartSwitches()
	for range 3 {
		c.AwaitReady(c.Names...)
		c.AwaitSaved()
		leader := c.AwaitStatus("c1", func(s *pb.ServerStatus) bool { return s.Leader != "" }).Leader
		next := c.Names[(slices.Index(c.Names, leader)+1)%len(c.Names)]
		c.stop(leader, next)
		c.AwaitSaved()
		c.start(leader, next)
	}
	c.AwaitReady(c.Names...)
	c.CheckSaved(c.Names...)
}

func TestEveryControllerLosesPowerAtOnce(t *testing.T) {
	c := newCluster(t, 7)
	c.useFakeDisks(c.Names...)
	c.start(c.Names...)
	c.StartSwitches()
	for round := range uint64(3) {
		c.AwaitSaved()
		for _, disk := range c.disks {
			disk.SetFault(memfs.FailAfter(0, memfs.ErrPowerCut))
		}
		for i, name := range c.Names {
			if err := c.stops[name](); err != nil && !errors.Is(err, memfs.ErrPowerCut) {
				t.Fatal(err)
			}
			c.disks[name].Crash(10*round + uint64(i))
		}
		c.start(c.Names...)
		c.AwaitReady(c.Names...)
		c.CheckSaved(c.Names...)
	}
}

func TestAWipedControllerRejoins(t *testing.T) {
	c := newCluster(t, 4)
	c.start(c.Names...)
	c.StartSwitches()
	c.AwaitSaved()
	c.stop("c2")
	c.must(os.RemoveAll(c.config("c2").DataDir))
	c.AwaitSaved()
	c.start("c2")
	c.AwaitReady("c2")
	c.stop("c3") // Now nothing commits without its vote.
	c.AwaitSaved()
	c.CheckSaved(c.without("c3")...)
}

func TestADiskErrorStopsOnlyThatController(t *testing.T) {
	c := newCluster(t, 4)
	c.useFakeDisks("c2")
	c.start(c.without("c2")...)
	result := make(chan error, 1)
	go func() { result <- c.server("c2")(t.Context()) }()
	c.StartSwitches()
	c.AwaitReady(c.Names...)
	c.disks["c2"].SetFault(memfs.FailAfter(3, syscall.ENOSPC))
	if err := <-result; !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("it stopped with %v", err)
	}
	c.AwaitSaved()
}

func TestARemovalIsFollowedAndSaved(t *testing.T) {
	c := newCluster(t, 5)
	c.start(c.Names...)
	c.StartSwitches()
	c.AwaitSaved()
	roster := c.Plan.NextRoster()
	roster.Members = roster.Members[1:]
	raw, _ := roster.MarshalVT()
	c.Change(&pb.PlanEdit{Roster: raw})
	c.stop("c1")
	c.AwaitSaved()
	c.AwaitStatus("c2", func(s *pb.ServerStatus) bool { return s.Epoch == roster.Epoch })
	c.stop("c2")
	if got := c.config("c2").Lineage.Roster().Epoch; got != roster.Epoch {
		t.Fatalf("the trust file is of epoch %d", got)
	}
	c.must(os.RemoveAll(c.config("c2").DataDir))
	c.start("c2")
	c.AwaitReady(c.without("c1")...)
	c.CheckSaved(c.without("c1")...)
}

func TestABadStartNamesItsCause(t *testing.T) {
	c := newCluster(t, 4)
	c.start("c1")
	c.AwaitStatus("c1", func(s *pb.ServerStatus) bool { return s.Phase == "probing" })
	for want, spoil := range map[string]func(*config.Controller){
		"does not list":            func(conf *config.Controller) { conf.Key = keys.Generate[keys.Controller]() },
		`its key is that of "c2"`:  func(conf *config.Controller) { conf.Name = "c3" },
		"in use by another":        func(conf *config.Controller) { conf.DataDir = c.config("c1").DataDir },
		"cannot listen for reader": func(conf *config.Controller) { conf.Listen.API = c.Spare },
	} {
		conf := c.config("c2")
		spoil(conf)
		if err := controller.Run(t.Context(), conf, controller.Standard(), slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v; want %q", err, want)
		}
	}
}

func get(client *http.Client, url string) (string, error) {
	res, err := client.Get(url)
	if err != nil {
		return "", err
	}
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	return fmt.Sprintf("%s %d %s", res.Proto, res.StatusCode, body), err
}

func (c *cluster) awaitPage(path, want string) {
	c.t.Helper()
	c.Until(func() error {
		got, err := get(http.DefaultClient, "http://"+c.Spare+path)
		if err == nil && !strings.Contains(got, want) {
			err = fmt.Errorf("%s lacks %q:\n%s", path, want, got)
		}
		return err
	})
}

func TestMonitoringFollowsTheQuorum(t *testing.T) {
	c := newCluster(t, 4)
	// With its other home stopped, a switch has to report to the monitored one.
	homes := reporter.Homes(c.Plan.Roster(), c.Plan.SwitchKey(0, 1).Public(), nil)
	c.monitored = homes[0].Name
	c.start(c.monitored)
	c.awaitPage("/healthz", " 200 ")
	c.awaitPage("/readyz", " 503 probing")
	c.start(c.without(c.monitored)...)
	c.StartSwitches()
	c.awaitPage("/readyz", " 200 ")
	c.awaitPage("/metrics", "cairn_spare_controllers 1\n")
	c.awaitPage("/debug/pprof/goroutine?debug=1", "controller.(*loop).run")
	c.stop(homes[1].Name)
	c.AwaitSaved()
	c.AwaitSaved() // The first receipt may have been on its way.
	c.stop(c.without(c.monitored, homes[1].Name)[0])
	c.awaitPage("/readyz", " 503 the controller is not in touch")
	c.awaitPage("/metrics", "cairn_spare_controllers -1\n")
	c.awaitPage("/metrics", fmt.Sprintf("cairn_peer_connected{peer=%q} 0", homes[1].Name))
	page, err := get(http.DefaultClient, "http://"+c.Spare+"/metrics")
	if err != nil || strings.Contains(page, "cairn_commit_seconds_count 0\n") {
		t.Errorf("no commit was timed: %v", err)
	}
}

func TestTheAPISpeaksBothHTTPsToReadersOnly(t *testing.T) {
	c := newCluster(t, 4)
	c.start("c1")
	c.AwaitStatus("c1", func(s *pb.ServerStatus) bool { return s.Stale })
	m := c.Plan.Roster().Named("c1")
	status := func(config *tls.Config, http2 bool) (string, error) {
		rt := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: http2}
		defer rt.CloseIdleConnections()
		return get(&http.Client{Transport: rt}, "https://"+m.APIAddress+pbconnect.ViewServiceStatusProcedure+"?encoding=json&message={}")
	}
	if got, err := status(transport.NewIdentity(c.Switches[0]).Client(m.Key.Public().Array()), true); err == nil {
		t.Errorf("a switch was told %q", got)
	}
	for version, want := range map[bool]string{false: "HTTP/1.1 200", true: "HTTP/2.0 200"} {
		got, err := status(transport.NewIdentity(c.Reader).Client(m.Key.Public().Array()), version)
		if err != nil || !strings.HasPrefix(got, want) || !strings.Contains(got, "stranger at the API") {
			t.Errorf("got %q, %v; want %s, and the offence", got, err, want)
		}
	}
}
