package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var deliverySeeds = flag.Uint64("delivery-seeds", 1, "how many seeds each trial of delivery plays")

const ms = time.Millisecond

// trial is a fault, and what may come of it when real agents report to seven controllers.
type trial struct {
	name string
	play func(scene)
	// within bounds each change's wait, from its switch until its agent has the proof, at the reference and the national round trips.
	within [2]time.Duration
	// sent and submitted bound the copies for each report: those that agents send, and those that controllers pass to their replicas.
	sent, submitted float64
}

var quick, oneWait, kept = [2]time.Duration{100 * ms, 200 * ms}, [2]time.Duration{350 * ms, promise}, [2]time.Duration{promise, promise}

// doorman drops or changes a controller's messages.
type doorman struct {
	hears func(*pb.SwitchMessage)
	tells func(*pb.HomeMessage)
}

func (d doorman) Hears(m *pb.SwitchMessage) *pb.SwitchMessage {
	if d.hears != nil {
		d.hears(m)
	}
	return m
}

func (d doorman) Tells(m *pb.HomeMessage) *pb.HomeMessage {
	if d.tells != nil {
		d.tells(m)
	}
	return m
}

var (
	dropsReports      = doorman{hears: func(m *pb.SwitchMessage) { m.Reports = nil }}
	withholdsReceipts = doorman{tells: func(m *pb.HomeMessage) { m.Receipt, m.Records = nil, nil }}
	grantsNoCredit    = doorman{tells: func(m *pb.HomeMessage) { m.Credit = 0 }}
)

func (s scene) allReport() {
	for _, sw := range s.Switches {
		s.After(s.Within(5*ms), sw.Report)
	}
}

// pairs are the leader with one of another site, the first two leaders, and a whole site.
var pairs = [][2]int{{0, 3}, {0, 1}, {5, 6}}

// inABurst has two controllers fail at some time from just before a burst until its receipts are due, for longer than anything may wait.
func inABurst(name string, fail func(scene, *Node), submitted float64) (trials []trial) {
	for _, pair := range pairs {
		trials = append(trials, trial{fmt.Sprintf("%s c%d c%d", name, pair[0]+1, pair[1]+1), func(s scene) {
			s.After(10*ms, s.allReport)
			s.After(s.Within(10*ms+2*s.config.RoundTrips[1]), func() {
				fail(s, s.Nodes[pair[0]])
				fail(s, s.Nodes[pair[1]])
			})
			s.run(time.Second)
		}, oneWait, 4.5, submitted})
	}
	return trials
}

// twoCarriers has two controllers of different sites treat their switches so. Some switches have both as homes.
func twoCarriers(d doorman) func(scene) {
	return func(s scene) {
		for _, n := range []*Node{s.Nodes[1], s.Nodes[3]} {
			n.Faulty, n.Doorman = true, d
		}
		s.allReport()
		s.run(4 * time.Second)
	}
}

// twoLiars is twoCarriers for a lie of the lab, which must come to that act.
func twoLiars(kind workload.LieKind, act string) func(scene) {
	return func(s scene) {
		liars := []*Node{s.Nodes[1], s.Nodes[3]}
		gang := NewGang(liars...)
		for _, n := range liars {
			n.Kill()
			n.Start()
			gang.Lie(n, lieOf(kind))
		}
		s.After(promise, s.allReport)
		if s.run(2 * time.Second); gang.Acts()[string(kind)+act] == 0 {
			s.t.Errorf("the liars did only %v", gang.Acts())
		}
	}
}

func deliveryTrials() []trial {
	return slices.Concat([]trial{
		{"no fault", func(s scene) { s.allReport(); s.run(time.Second) }, quick, 3, 1},
		{"carriers drop reports", twoCarriers(dropsReports), oneWait, 3.5, 1.1},
		{"carriers withhold receipts", twoCarriers(withholdsReceipts), kept, 3.75, 1.1},
		{"carriers forge receipts", twoCarriers(doorman{tells: func(m *pb.HomeMessage) {
			if m.Receipt != nil {
				m.Receipt[len(m.Receipt)-10]++
			}
		}}), oneWait, 3.75, 1.1},
		{"carriers grant no credit", twoCarriers(grantsNoCredit), oneWait, 3.1, 1.1},
		{"liars prove false versions", twoLiars(workload.BadRoute, "/receipt"), oneWait, 3.75, 1.25},
		{"liars censor", twoLiars(workload.Censor, ""), oneWait, 3.75, 1.25},
		{"liars carry all", twoLiars(workload.Grab, ""), oneWait, 3.1, 2},
		{"liars show what they never commit", twoLiars(workload.Rival, ""), kept, 4.5, 2},
		{"a hundredth is lost", func(s scene) {
			s.Network.Access = Access{Loss: 0.01, Duplication: 0.01, Jitter: 10 * ms}
			s.allReport()
			s.run(4 * time.Second)
		}, oneWait, 3.1, 1.1},
		{"two are wiped", func(s scene) {
			s.allReport()
			s.run(s.Within(20 * ms))
			for _, n := range []*Node{s.Nodes[0], s.Nodes[3]} {
				n.Wipe()
				n.Start()
			}
			s.run(2 * time.Second)
		}, oneWait, 3.5, 1.25},
		{"one is evicted", func(s scene) {
			s.Operators.Pardon(s.Nodes[3]).Start()
			s.Nodes[3].Kill()
			s.After(s.Within(100*ms), s.allReport)
			s.run(2 * time.Second)
		}, oneWait, 3.5, 1.25},
		{"all restart in turn", func(s scene) {
			for _, n := range s.Nodes {
				n.CutPower()
				s.After(300*ms, n.Start)
				s.await("it is back", 2*time.Second, n.Fresh)
			}
		}, oneWait, 4, 1.5},
	},
		inABurst("crash", func(_ scene, n *Node) { n.CutPower() }, 1.75),
		inABurst("pause", func(_ scene, n *Node) { n.Pause() }, 1.75),
		inABurst("cut from their peers", func(s scene, n *Node) { s.Network.Isolate(n) }, 2.5),
		inABurst("cut from all", func(s scene, n *Node) { s.Network.Unplug(n) }, 2),
	)
}

// deploy returns a cluster whose agents have booted and found their links.
func deploy(t *testing.T, seed uint64, trips RoundTrips, switches int) scene {
	t.Helper()
	s := stage(t, Config{Seed: seed, Switches: switches, Agents: true, RoundTrips: trips})
	s.run(2 * time.Second)
	s.await("the agents settle", time.Second, s.settled)
	s.Traffic, s.Waits = Traffic{}, nil
	return s
}

// converge waits until the view shows every switch as it is.
func (s scene) converge(limit time.Duration) {
	s.t.Helper()
	s.await("the agents settle", limit, s.settled)
	s.showsAgents()
	s.run(0)
}

func (trial trial) underLoad(t *testing.T, seed uint64, trips RoundTrips) scene {
	s := deploy(t, seed, trips, 90)
	stop := s.Load(60)
	trial.play(s)
	stop()
	s.converge(10 * time.Second)
	return s
}

func TestDelivery(t *testing.T) {
	t.Parallel()
	for _, trial := range deliveryTrials() {
		for i, trips := range []RoundTrips{Reference, National} {
			t.Run(fmt.Sprint(trial.name, "/", trips[2]), func(t *testing.T) {
				t.Parallel()
				var waits []time.Duration
				var signed, sent, submitted int
				for seed := range *deliverySeeds {
					s := trial.underLoad(t, seed+1, trips)
					waits, signed, sent, submitted = append(waits, s.Waits...), signed+s.Traffic.Signed, sent+s.Traffic.Sent, submitted+s.Traffic.Submitted
				}
				slices.Sort(waits)
				each := func(copies int) float64 { return float64(copies) / float64(signed) }
				t.Logf("median %d, p99 %d, longest %d ms; sent %.2f, submitted %.2f",
					waits[len(waits)/2]/ms, waits[len(waits)*99/100]/ms, slices.Max(waits)/ms, each(sent), each(submitted))
				if slices.Max(waits) > trial.within[i] || each(sent) > trial.sent || each(submitted) > trial.submitted {
					t.Errorf("the limits are %v, %v and %v", trial.within[i], trial.sent, trial.submitted)
				}
			})
		}
	}
}

// The switch tries its nearest home again after 3 s, and then after 6.
func TestALyingCarrierCostsAWaitOnlyNowAndThen(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]doorman{"drops": dropsReports, "withholds": withholdsReceipts, "starves": grantsNoCredit} {
		t.Run(name, func(t *testing.T) {
			s := deploy(t, 1, Reference, 6)
			sw := s.Switches[0]
			nearest := where(sw.Homes(), func(n *Node) bool { return s.Network.site(n) == 0 })[0]
			nearest.Faulty, nearest.Doorman = true, lie
			for end := s.Now() + 8*time.Second; s.Now() < end; s.run(50 * ms) {
				sw.ReportFlows(0, 1)
				s.converge(promise)
			}
			slow := slices.DeleteFunc(slices.Clone(s.Waits), func(d time.Duration) bool { return d < 70*ms })
			if t.Logf("%d of %d were slow", len(slow), len(s.Waits)); len(slow) == 0 || len(slow) > 2 {
				t.Error(slow)
			}
		})
	}
}

func TestAnOutageRefusesWritesAndItsBacklogDrainsInASecond(t *testing.T) {
	t.Parallel()
	for name, out := range map[string][]int{"three": {0, 3, 5}, "all": {0, 1, 2, 3, 4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			s := deploy(t, 1, Reference, 90)
			stop := s.Load(60)
			for _, i := range out {
				s.Nodes[i].Kill()
			}
			s.run(10 * time.Second)
			stop()
			if len(s.Waits) > 0 || s.Traffic.Refused == 0 && len(out) < len(s.Nodes) {
				t.Errorf("with no quorum, %d changes were saved, and %d refused", len(s.Waits), s.Traffic.Refused)
			}
			revive(s.Nodes)
			back := s.Now()
			s.converge(time.Second)
			// A switch sends to f+1 controllers about every 700 ms.
			if t.Logf("drained in %v: %+v", s.Now()-back, s.Traffic); s.Traffic.Sent > 50*s.Traffic.Signed || s.Traffic.Submitted > 4*s.Traffic.Signed {
				t.Error("those are too many copies")
			}
		})
	}
}

func TestARestartedControllerCarriesItsShareAtOnce(t *testing.T) {
	t.Parallel()
	s := deploy(t, 1, National, 90)
	n, receipts := s.Nodes[3], 0
	n.Doorman = doorman{tells: func(m *pb.HomeMessage) { receipts += min(len(m.Receipt), 1) }}
	share := func() int {
		receipts = 0
		for _, sw := range s.Switches {
			sw.ReportFlows(0, 1)
		}
		s.converge(promise)
		return receipts
	}
	before := share()
	n.CutPower()
	share()
	s.run(3 * time.Second)
	n.Start()
	s.await("it is back", time.Second, n.Fresh)
	s.run(100 * ms)
	if after := share(); after < before*9/10 || before == 0 {
		t.Errorf("it carried %d reports before, and now %d", before, after)
	}
}

// The disks take about a second over the tables.
func TestTablesHoldUpNoLinkDown(t *testing.T) {
	t.Parallel()
	s := deploy(t, 1, Reference, 150)
	for _, n := range s.Nodes {
		n.DiskRate = 8 << 20
	}
	for _, sw := range s.Switches[:100] {
		sw.ReportFlows(0, fact.MaxPage)
	}
	began, others := s.Now(), s.Switches[101:149]
	for _, sw := range others {
		sw.Slowest = 0
	}
	for _, sw := range others {
		s.run(20 * ms)
		sw.ports[1].toggle()
	}
	s.converge(10 * time.Second)
	if t.Logf("link-downs took up to %v, and the tables %v: %+v", longestWait(others), s.Now()-began, s.Traffic); longestWait(others) > promise {
		t.Error("that is too long")
	}
}

// Of six, a quorum can leave out both of a switch's homes. They still answer, but can prove nothing new.
func TestASwitchSettlesWhileAllItsHomesAreStale(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 6, Agents: true}).boot()
	sw := s.Switches[1]
	s.Network.Isolate(sw.Homes()...)
	s.run(time.Second)
	for _, p := range slices.Concat(sw.ports, sw.ports) { // It reports one link-up, and has to ask about the other.
		p.toggle()
		s.converge(2 * time.Second)
		s.run(4 * time.Second)
	}
}
