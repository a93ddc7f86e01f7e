package controller_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// gatedDisk can be read, but opens no file for writing until its gate is closed.
type gatedDisk struct {
	vfs.OS
	gate chan struct{}
}

func (d gatedDisk) Edit(path string) (vfs.File, error) {
	<-d.gate
	return d.OS.Edit(path)
}

// asked counts the probes and the requests for blocks that c7 sends to a controller.
type asked struct {
	replica.Machine
	probes, runs *atomic.Int32
}

func (a asked) Step(now time.Time, event replica.Event) {
	if r, ok := event.(replica.Received); ok && r.From == 7 {
		if r.Message.GetProbe() != nil {
			a.probes.Add(1)
		} else if r.Message.GetCatchupRequest().GetRun() != nil {
			a.runs.Add(1)
		}
	}
	a.Machine.Step(now, event)
}

// After a reboot five peers must answer. Only four are left by the time that the folder is open.
func TestAControllerProbesAndFetchesWhileItsFolderOpens(t *testing.T) {
	c := newCluster(t, 7)
	var probes [6]atomic.Int32
	var runs atomic.Int32
	for i, name := range c.without("c7") {
		c.startWith(name, func(p *controller.Parts) {
			p.Machine = func(now time.Time, config replica.Config, state durable.State) replica.Machine {
				return asked{replica.New(now, config, state), &probes[i], &runs}
			}
		})
	}
	c.start("c7")
	c.StartSwitches()
	c.AwaitReady(c.Names...)
	c.AwaitSaved()
	c.stop("c7")
	c.AwaitSaved()
	for i := range probes {
		probes[i].Store(0)
	}
	runs.Store(0)

	disk := gatedDisk{gate: make(chan struct{})}
	open := sync.OnceFunc(func() { close(disk.gate) })
	defer open()
	c.startWith("c7", func(p *controller.Parts) { p.Disk, p.RuntimeDir = disk, t.TempDir() })
	c.Until(func() error {
		if probes[4].Load() < 5 || probes[5].Load() < 5 || runs.Load() == 0 {
			return errors.New("c7 has not probed c5 and c6 five times, and asked for blocks")
		}
		return nil
	})
	c.stop("c5", "c6")
	open()
	left := c.without("c5", "c6")
	c.AwaitReady(left...)
	c.AwaitSaved()
	c.CheckSaved(left...)
}
