package sim

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	everyPeak = flag.Bool("every-peak", false, "play every pair of controllers and every lie at the peak, and not just the hardest")
	peakSeed  = flag.Uint64("peak-seed", 1, "the seed of each peak")
	peakBurst = flag.Int("peak-burst", 250, "the reports in a burst, and in half a second of the peak; the national storm has 10,000")
)

// atPeak returns a cluster under a storm's load, whose lanes are as wide as the whole storm's.
func atPeak(t *testing.T, trips RoundTrips, controllers int, liars ...int) (scene, *Gang) {
	t.Helper()
	return atSeededPeak(t, *peakSeed, trips, controllers, liars...)
}

func atSeededPeak(t *testing.T, seed uint64, trips RoundTrips, controllers int, liars ...int) (scene, *Gang) {
	t.Helper()
	s := stage(t, Config{Seed: seed, Controllers: controllers, Switches: *peakBurst, Agents: true, RoundTrips: trips, Rate: 20_000})
	gang := NewGang(s.nodes(liars)...)
	s.run(4 * time.Second)
	s.await("the agents settle", time.Second, s.settled)
	var next func()
	next = func() {
		pick(s.World, s.Switches).ReportFlows(0, 1)
		s.After(s.Within(time.Second/time.Duration(*peakBurst)), next)
	}
	next()
	s.run(300 * ms)
	return s, gang
}

func (s scene) nodes(places []int) (nodes []*Node) {
	for _, i := range places {
		nodes = append(nodes, s.Nodes[i])
	}
	return nodes
}

// burstP99 plays a burst and the time after it. It returns the p99 of the five seconds around, if their other reports are no slower.
func (s scene) burstP99(length time.Duration) time.Duration {
	s.t.Helper()
	s.Waits = nil
	for _, sw := range s.Switches {
		s.After(s.Within(5*ms), func() { sw.ReportFlows(1, 1) })
	}
	s.run(length)
	waits := s.Waits
	for _, sw := range s.Switches {
		for _, since := range sw.changed {
			waits = append(waits, s.Now()-since)
		}
	}
	slices.Sort(waits)
	return waits[len(waits)-*peakBurst*11/100].Round(ms)
}

// stoppage is a way for controllers to fail together, and to come back.
type stoppage struct {
	name       string
	fail, mend func(scene, []*Node)
}

func toEach(do func(*Node)) func(scene, []*Node) {
	return func(_ scene, nodes []*Node) { each(nodes, do) }
}

var stoppages = []stoppage{
	{"crash", toEach((*Node).CutPower), toEach((*Node).Start)},
	{"pause", toEach((*Node).Pause), toEach((*Node).Resume)},
	{"cut off", func(s scene, nodes []*Node) { s.Network.Isolate(nodes...) }, func(s scene, _ []*Node) { s.Network.Heal() }},
	{"vanish", toEach((*Node).CutPower), toEach((*Node).Start)},
}

// lead has the leaders before one hang up and come back.
func (s scene) lead(leader int) {
	for _, n := range s.Nodes[:leader] {
		n.Crash()
		s.run(200 * ms)
		n.Start()
		s.awaitVote(n, 2*time.Second)
	}
	s.run(time.Duration(min(leader, 1)) * time.Second)
	s.wantTerm(uint64(leader + 1))
}

// play has some controllers fail 10 ms into a burst. Another burst comes while they are away, and a third as they return.
func (o stoppage) play(s scene, places []int, limit time.Duration) {
	if o.name == "vanish" { // What they had sent is lost with them.
		s.Network.Filter = func(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage {
			s.After(s.Network.oneWay(s.Network.site(from), s.Network.site(to)), func() {
				if from.Running() {
					to.Deliver(replica.Received{From: from.Signer.ID, Message: m})
				}
			})
			return nil
		}
		s.run(50 * ms)
	}
	s.After(10*ms, func() { o.fail(s, s.nodes(places)) })
	failing := s.burstP99(time.Second)
	if s.t.Logf("p99 %v as they fail", failing); failing > limit {
		s.t.Errorf("the limit is %v", limit)
	}
	if testing.Short() {
		return
	}
	away := s.burstP99(2 * time.Second)
	term := s.Oracle.Top.Header.Term
	o.mend(s, s.nodes(places))
	back := s.burstP99(1500 * ms)
	if s.t.Logf("p99 %v while they are away, %v as they return; term %d", away, back, term); max(away, back) > limit || o.name == "crash" && back > away+10*ms {
		s.t.Errorf("the limit is %v, and a restart must cost nothing", limit)
	}
	s.wantTerm(term)
}

func TestTwoControllersFailAtThePeak(t *testing.T) {
	t.Parallel()
	type who struct{ leader, a, b int }
	cases := []who{{0, 0, 1}}
	if *everyPeak {
		cases = []who{{2, 2, 3}, {3, 3, 4}, {4, 4, 5}, {4, 4, 0}, {4, 0, 1}}
		for b := range 7 {
			for a := range b {
				cases = append(cases, who{0, a, b})
			}
		}
	}
	for trips, limit := range map[RoundTrips]time.Duration{Reference: 140 * ms, National: 270 * ms} {
		for _, o := range stoppages {
			for _, c := range cases {
				t.Run(fmt.Sprintf("%v/%s/c%d leads c%d c%d", trips[2], o.name, c.leader+1, c.a+1, c.b+1), func(t *testing.T) {
					t.Parallel()
					s, _ := atPeak(t, trips, 7)
					s.lead(c.leader)
					limit := limit
					if c != cases[0] { // The standbys of two sites, or a leader in the second, are farther off.
						limit += trips[2] / 2
					}
					o.play(s, []int{c.a, c.b}, limit)
				})
			}
		}
	}
}

// Every job waits 15 ms for a thread on average, while blocks come 5 ms apart. All five are needed.
func TestVotersKeepUpWithTheBlocksThoughTheirJobsStartLate(t *testing.T) {
	t.Parallel()
	s, _ := atPeak(t, National, 7)
	each(s.Nodes[:2], (*Node).CutPower)
	s.run(time.Second)
	each(s.Nodes, func(n *Node) { n.JobTime = 30 * ms })
	s.run(2 * time.Second)
	if p99 := s.burstP99(time.Second); p99 > 300*ms {
		t.Errorf("the p99 is %v", p99)
	}
}

func TestASiteOfNineDiesAtThePeak(t *testing.T) {
	t.Parallel()
	for site := range 3 {
		t.Run(fmt.Sprint("dc", site+1), func(t *testing.T) {
			t.Parallel()
			s, _ := atPeak(t, National, 9)
			stoppages[3].play(s, []int{3 * site, 3*site + 1, 3*site + 2}, 300*ms)
		})
	}
}

// Each talks on, and neither sends a cut. With no acks from the other, the first gets its whole deadline, and the other is passed over.
func TestTwoLeadersInARowStallAtThePeak(t *testing.T) {
	t.Parallel()
	const allButPings, ifTheyPing = AllKinds &^ (Pings | Stores), 450 * ms
	for name, c := range map[string]struct {
		withheld Kinds
		limit    time.Duration
	}{"they ack": {Cuts, 380 * ms}, "they only ping": {allButPings, ifTheyPing}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if twoLeadersStall(t, *peakSeed, c.withheld) > c.limit {
				t.Errorf("the limit is %v", c.limit)
			}
		})
	}
	t.Run("they only ping, with other seeds", func(t *testing.T) {
		t.Parallel()
		worst := max(twoLeadersStall(t, 2, allButPings), twoLeadersStall(t, 3, allButPings))
		if worst > ifTheyPing {
			t.Errorf("the limit is %v", ifTheyPing)
		}
	})
}

// Each leaves out one cut and sends all others, and they ack. So they look as well as they can, and both get their whole deadline.
func TestTwoLeadersInARowEachLeaveOutOneCutAtThePeak(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			s, _ := atSeededPeak(t, seed+1, National, 7, 0, 1)
			leftOut := map[uint64][]byte{}
			s.Network.Filter = func(from, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
				term, cut := m.GetLane().GetTerm(), m.GetLane().GetCut().GetCut()
				if from.Faulty && cut != nil && leftOut[term] == nil && from.Signer.ID == s.Oracle.Roster().Leader(term) {
					leftOut[term] = cut
				}
				if from.Faulty && (cut != nil && bytes.Equal(cut, leftOut[term]) || KindOf(m)&(Complaints|Prepares|Commits) != 0) {
					return &pb.PeerMessage{Kind: &pb.PeerMessage_Stored{Stored: &pb.Stored{}}}
				}
				return m
			}
			p99 := s.burstP99(time.Second)
			if s.wantTerm(3); p99 > promise {
				t.Errorf("the limit is %v", promise)
			}
			t.Log(p99)
		})
	}
}

// Two voters never get the forgeries, and the other three are too few to end a term. They learn of the lie from the proofs in those three's lanes.
func TestForgersThatKeepTwoVotersInTheDarkGetNoDeadline(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s, gang := atSeededPeak(t, seed+1, National, 7, 0, 1)
		for _, n := range s.Nodes[:2] {
			gang.Lie(n, lieOf(workload.Dark))
			gang.Lie(n, lieOf(workload.Forge))
		}
		if p99 := s.burstP99(time.Second); p99 > 300*ms {
			t.Errorf("seed %d: the p99 is %v", seed+1, p99)
		}
		s.wantConvicted(s.Nodes[:2]...)
	}
}

func twoLeadersStall(t *testing.T, seed uint64, withheld Kinds) (p99 time.Duration) {
	s, _ := atSeededPeak(t, seed, National, 7, 0, 1)
	s.After(10*ms, func() {
		s.Network.Filter = func(from, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
			if from.Faulty && KindOf(m)&(withheld|Complaints) != 0 {
				return &pb.PeerMessage{Kind: &pb.PeerMessage_Stored{Stored: &pb.Stored{}}}
			}
			return m
		}
	})
	p99 = s.burstP99(time.Second)
	t.Log(p99)
	s.wantTerm(3)
	return p99
}

func TestTwoControllersLieAtThePeak(t *testing.T) {
	t.Parallel()
	kinds, pairs := []workload.LieKind{workload.Outrun}, [][]int{{0, 1}}
	if *everyPeak {
		kinds, pairs = slices.Concat(workload.LieKinds, workload.DeliveryLies), append(pairs, []int{1, 3})
	}
	for trips, limit := range map[RoundTrips]time.Duration{Reference: 300 * ms, National: 450 * ms} {
		for _, kind := range kinds {
			for _, pair := range pairs {
				t.Run(fmt.Sprintf("%v/%s/c%d c%d", trips[2], kind, pair[0]+1, pair[1]+1), func(t *testing.T) {
					t.Parallel()
					s, gang := atPeak(t, trips, 7, pair...)
					for _, n := range s.nodes(pair) {
						gang.Lie(n, lieOf(kind))
					}
					first, later := s.burstP99(3*time.Second), s.burstP99(time.Second)
					if t.Logf("p99 %v as they begin, and %v later; term %d", first, later, s.Oracle.Top.Header.Term); max(first, later) > limit {
						t.Errorf("the limit is %v", limit)
					}
				})
			}
		}
	}
}
