package controller_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// boot starts c1 on a machine that has just started, and returns what starts only its process.
func (c *cluster) boot() (restart func()) {
	memory := filepath.Join(c.t.TempDir(), "run")
	restart = func() { c.startWith("c1", func(p *controller.Parts) { p.RuntimeDir = memory }) }
	restart()
	return restart
}

// awaitWhy waits until c1 gives a reason for its phase.
func (c *cluster) awaitWhy(why string) {
	c.t.Helper()
	c.AwaitStatus("c1", func(s *pb.ServerStatus) bool { return strings.Contains(s.Why, why) })
}

// snapshot stops a controller, and returns what stops it again and puts back its data folder as it is now.
func (c *cluster) snapshot(name string) (putBack func()) {
	data, old := c.config(name).DataDir, c.t.TempDir()
	c.stop(name)
	c.must(os.CopyFS(old, os.DirFS(data)))
	return func() {
		c.stop(name)
		c.must(os.RemoveAll(data))
		c.must(os.CopyFS(data, os.DirFS(old)))
	}
}

func TestWithAPeerDownARestartVotesAndARebootNamesWhatEndsItsWait(t *testing.T) {
	c := newCluster(t, 4)
	running := c.without("c4")
	c.start("c2", "c3")
	restart, data := c.boot(), c.config("c1").DataDir
	c.AwaitReady(running...)
	c.Until(func() error {
		if store.Vouched(vfs.OS{}, data) {
			return os.ErrExist
		}
		return nil
	})
	c.stop("c1")
	restart()
	c.AwaitReady(running...)

	c.stop("c1")
	c.boot()
	c.awaitWhy("cairnctl vouch " + c.Config("c1"))
	c.cairnctl("vouch", c.Config("c1"))
	c.AwaitReady(running...)
}

func TestAnOldCopyIsFoundWithNoPeerToShowIt(t *testing.T) {
	c := newCluster(t, 4)
	c.start("c2", "c3")
	restart := c.boot()
	c.AwaitReady("c1")
	putBack := c.snapshot("c1")
	restart()
	c.AwaitReady("c1")
	c.stop("c2", "c3")
	putBack()
	c.must(store.Vouch(vfs.OS{}, c.config("c1").DataDir))
	restart()
	c.awaitWhy("its disk is old")
}

// goBack has all controllers but c4 run on, do something, and go back to their disks of before. Then only c1 starts, after a reboot.
func (c *cluster) goBack(meanwhile func()) {
	running := c.without("c4")
	c.start(running...)
	c.AwaitReady(running...)
	var putBack []func()
	for _, name := range running {
		putBack = append(putBack, c.snapshot(name))
	}
	c.start(running...)
	c.AwaitReady(running...)
	meanwhile()
	for _, do := range putBack {
		do()
	}
	c.boot()
}

func TestASwitchShowsThatADiskIsOld(t *testing.T) {
	c := newCluster(t, 4)
	c.goBack(func() {
		c.StartSwitches()
		c.AwaitSaved()
	})
	c.awaitWhy("its disk is old")
}

func TestAReaderShowsThatADiskIsOld(t *testing.T) {
	for name, use := range map[string]func(*cluster, *client.Client){
		"a client": func(c *cluster, reader *client.Client) {
			_, _, err := reader.PlanHead(c.t.Context(), client.Linearizable())
			c.must(err)
		},
		"a copy": func(c *cluster, reader *client.Client) {
			local := must.Get(reader.Copy(c.t.Context()))
			c.Until(func() error {
				_, err := local.Sync(c.t.Context())
				return err
			})
		},
		"a desk": func(c *cluster, reader *client.Client) {
			reader.Close()
			c.cairnctl("drain", c.Plan.Switch(0).Name, "--force", "--key", filepath.Join(c.Dir, "operators", "oncall.key"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			path := filepath.Join(c.Dir, "client.toml")
			reader := must.Get(client.Open(path))
			defer reader.Close()
			c.goBack(func() { use(c, reader) })
			if name == "a desk" {
				reader = must.Get(client.Open(path))
				defer reader.Close()
			}
			c.AwaitStatus("c1", func(s *pb.ServerStatus) bool {
				_, _, _ = reader.PlanHead(t.Context()) // It fails, or is stale.
				return strings.Contains(s.Why, "a switch or a reader holds its vote")
			})
		})
	}
}

func (c *cluster) cairnctl(args ...string) {
	c.t.Helper()
	if status := cli.Run(c.t.Context(), append(args, "--config", filepath.Join(c.Dir, "client.toml")), nil, c.t.Output(), c.t.Output()); status != 0 {
		c.t.Fatalf("cairnctl %v exits with %d", args, status)
	}
}
