package supervise

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// provenWithin is how long the proof of a controller's last lie may take to commit.
const provenWithin = time.Second

// pardonIfConvicted leaves any other controller as it is, since a pardon costs a restart.
func (s *Supervisor) pardonIfConvicted(c *controller) {
	var since time.Time // when the cluster could first be read
	convicted := false
	clock.Poll(s.ctx, tryAgain/2, func() bool {
		accusations, _, err := s.client.Accusations(s.ctx)
		if err != nil {
			return false
		}
		lineage, _ := cert.ParseLineage(s.client.Trust())
		m := lineage.Roster().Named(c.name)
		convicted = m != nil && slices.ContainsFunc(accusations, func(a *client.Accusation) bool { return a.Member == uint32(m.ID) })
		since = cmp.Or(since, time.Now())
		return convicted || time.Since(since) > provenWithin
	})
	if convicted {
		s.pardon(c)
	}
}

// pardon does what operators would: make the next key, change the plan, and restart the controller under that key.
func (s *Supervisor) pardon(c *controller) {
	var next bootstrap.Member
	rekey := func() (err error) {
		next, err = install.Rekey(c.path(""))
		return err
	}
	if !c.await(rekey) {
		return
	}
	var lineage *cert.Lineage
	pending := func() bool {
		_, _ = s.client.Version(s.ctx) // any read follows a change
		lineage, _ = cert.ParseLineage(s.client.Trust())
		now := lineage.Roster().Named(c.name)
		return now != nil && now.Key.Public() != next.Key
	}
	applied := s.change(c.record, "pardon "+c.name, time.Time{}, func(d *change.Draft, _ *plan.Plan) {
		if pending() {
			d.Pardon(c.name)
			d.Add(bootstrap.Keys{Members: []bootstrap.Member{next}})
		}
	})
	if !applied || !clock.Poll(s.ctx, 20*time.Millisecond, func() bool { return !pending() }) {
		return
	}
	c.await(func() error { return c.restartWithNextKey(lineage) })
}

// await queues a job, and reports whether it has succeeded before the supervisor stopped.
func (c *controller) await(job func() error) bool {
	done := make(chan bool, 1)
	c.do(func() error {
		err := job()
		done <- err == nil
		return err
	})
	select {
	case ok := <-done:
		return ok
	case <-c.s.ctx.Done():
		return false
	}
}

// restartWithNextKey leaves the controller in the condition that the schedule has put it in.
func (c *controller) restartWithNextKey(lineage *cert.Lineage) error {
	if !install.Rekeying(c.path("")) || lineage.Roster().Named(c.name) == nil {
		return nil // It has been restarted meanwhile, or evicted.
	}
	running, paused := c.running.Load(), c.paused
	if running {
		c.record.Add(c.fault(0, workload.Kill, ""))
	}
	c.end()
	if err := c.takeNextKey(lineage); err != nil || !running {
		return err
	}
	c.record.Add(c.fault(0, workload.Restart, ""))
	c.record.Flush()
	return c.launch(paused)
}

// takeNextKey joins under the next key, if there is one and the lineage lists it.
func (c *controller) takeNextKey(lineage *cert.Lineage) error {
	if !install.Rekeying(c.path("")) {
		return nil
	}
	next, err := install.Rekey(c.path(""))
	if err != nil || lineage.Roster().WithKey(next.Key.Array()) == nil {
		return err
	}
	_, err = install.Join(c.path(""), c.s.folder.Dir.Path(config.GenesisFile), lineage)
	return err
}
