package blackbox

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/starved"
)

var (
	seed     = flag.Uint64("seed", 1, "fixes the network, the faults and the load")
	switches = flag.Int("switches", 12, "how many switches, from 6")
	rate     = flag.Int("rate", 60, "changes of links and flows a second")
	episodes = flag.Int("episodes", 0, "draw so many episodes of faults, in place of the short form's")
	hold     = flag.Duration("hold", 7*time.Second, "the longest time for which a drawn episode's faults are left")
	only     = flag.String("faults", "", "make every episode this one, such as forge+wipe")
	latency  = flag.Bool("latency", false, "judge promise 4's 500 ms, lose at most 1% of the datagrams, and restart no agent")
	plain    = flag.Bool("plain", false, "run the deployed controller, which takes no order to lie, be cut off or lose power")
	keep     = flag.String("keep", "", "a new folder in which to leave the cluster, its logs and record.json")
)

var shortForm = []string{"rollback+bad-route", "power+power+power+power+power+power+power", "forge+wipe", "cut+cut+cut", "pause+stale-read"}

func TestPromisesHoldUnderFaults(t *testing.T) {
	streams := uint64(0)
	draws := func() *rand.Rand { streams++; return rand.New(rand.NewPCG(*seed, streams)) }
	c := &cluster{record: &record{Network: newNetwork(draws(), *switches)}, t: t, programs: os.Getenv("CAIRN_PROGRAMS"), dir: *keep}
	if c.dir == "" {
		c.dir = t.TempDir()
	}
	if c.programs == "" {
		c.programs = t.TempDir()
		if out, err := exec.Command("go", "build", "-o", c.programs, "../../cmd/cairn", "../../cmd/cairnctl", "../../cmd/cairn-lab").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	var desk *client.Client
	machine := starved.Watch(t)
	t.Cleanup(func() { // This runs last, so a run that got stuck is judged too.
		if desk != nil {
			c.conclude(desk.Trust(), machine)
		}
	})
	c.found()
	desk = c.connect()
	n := &nemesis{cluster: c, fleet: startFleet(c), rng: draws(), desk: desk}
	c.await(n.fleet.settled)
	c.await(n.allVote)

	stop := startLoad(n.fleet, draws)
	defer stop()
	for range *episodes {
		what := drawEpisode(n.rng)
		if *only != "" {
			what = *only
		}
		n.play(what, time.Duration(n.rng.IntN(1+int(hold.Milliseconds())))*time.Millisecond)
	}
	if *episodes == 0 {
		for _, what := range shortForm {
			n.play(what, time.Second)
		}
	}
	n.awaitProgress()
	stop()
	readTheEnd(n.fleet, &reader{cluster: c, id: -1, client: desk, rng: draws()})
}

func startLoad(f *fleet, draws func() *rand.Rand) (stop func()) {
	c := f.cluster
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(c.t.Context())
	start := func(run func(context.Context)) { running.Go(func() { run(ctx) }) }
	rng := draws()
	start(func(ctx context.Context) { f.storm(ctx, rng) })
	for _, g := range grants {
		for range g.holders {
			start((&writer{c, g, draws(), get(c.connect().Application(string(c.file(g.name, "application.key")))), map[string]uint64{}}).run)
		}
	}
	shared := c.connect()
	start((&reader{c, 0, shared, draws()}).run)
	start((&reader{c, 0, shared, draws()}).watch)
	start((&reader{c, 1, c.connect(), draws()}).run)
	start((&reader{c, mirrorClient, c.connect(client.WithMirror(c.mirrorAddress())), draws()}).run)
	return func() { cancel(); running.Wait() }
}

// readTheEnd waits until the view shows all that the switches have, and every service carries traffic.
func readTheEnd(f *fleet, r *reader) {
	f.mendLinks()
	f.await(f.settled)
	var last read
	for _, kind := range []string{"network", "all flows", grants[0].name, grants[1].name} {
		f.await(func() error {
			if last = r.ask(f.t.Context(), read{Kind: kind, Linearizable: true, Last: true}); last.Err != "" {
				return errors.New(last.Err)
			}
			return f.carries(last.Services[kind])
		})
	}
	mirror := f.connect(client.WithMirror(f.mirrorAddress()))
	f.await(func() error { return f.readArchive(mirror, last.Version) })
}

func (c *cluster) conclude(trust []byte, machine *starved.Machine) {
	if c.Trust = trust; *keep != "" {
		c.must(os.WriteFile(c.path("record.json"), get(json.Marshal(c.record)), 0o600))
	}
	v := judge(c.record, *latency)
	for _, e := range c.Episodes {
		c.t.Logf("%5.1f to %5.1f s: %s; updates' %v", e.Began.Seconds(), min(e.Ended, now()).Seconds(), e.What, v.updateWaits(e.span))
	}
	c.t.Logf("with a quorum: updates' %v; writes' %v", v.updateWaits(span{0, never}), v.writeWaits())
	for _, r := range rules {
		c.t.Logf("%8d checks: %s", v.checks[r], r)
		breaches := v.breaches[r]
		if spans := v.spans[r]; len(spans) > 0 && !*latency {
			for _, s := range spans {
				machine.ErrorfDuring(processBegan.Add(s.Began), processBegan.Add(min(s.Ended, now())), "BROKEN within %v: %s", s, r)
			}
		} else if len(breaches) > 0 {
			c.t.Errorf("BROKEN %d times: %s", len(breaches), r)
		}
		for _, breach := range breaches[:min(5, len(breaches))] {
			c.t.Log("  ", breach)
		}
	}
}
