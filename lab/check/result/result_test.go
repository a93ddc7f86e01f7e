package result

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// TestMeasure gives the figures of a small history that can be worked out by hand: a link is cut at
// 100 ms, one end's report commits at once, and the other's waits out an outage from 200 to 1,000 ms.
func TestMeasure(t *testing.T) {
	t.Run("the last block is certified", func(t *testing.T) { testMeasure(t, false) })
	t.Run("the last block is kept by a recovery", func(t *testing.T) { testMeasure(t, true) })
}

func testMeasure(t *testing.T, recovered bool) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	w := &workload.Workload{
		Network: &netfile.Network{
			Switches: []netfile.Switch{{Name: "a", Region: "r", Role: netfile.Core}, {Name: "b", Region: "r", Role: netfile.Core}},
			Links:    []netfile.Link{{A: "a", APort: "1", B: "b", BPort: "1", Cost: 5}},
		},
		Events: []workload.Event{{At: 100 * time.Millisecond, Kind: workload.LinkDown, Switch: "a", Port: "1"}},
		Faults: []workload.Fault{{At: 2 * time.Second}},
	}
	cluster, err := bootstrap.New(w.Network, bootstrap.Options{N: 4, Seed: 1})
	must(err)
	dir := t.TempDir()
	must(os.WriteFile(filepath.Join(dir, history.PlanFile), cluster.Genesis, 0o644))
	var writers []*history.Writer
	file := func(role history.Role, name string) func(ms int64, kind history.Kind) {
		writer, err := history.Create(dir, role, name)
		must(err)
		writers = append(writers, writer)
		return func(ms int64, kind history.Kind) { writer.AddAt(time.UnixMilli(1e6+ms), kind) }
	}
	stage := func(s history.Stage) history.Kind {
		return &history.Record_Milestone{Milestone: &history.Milestone{Stage: s}}
	}
	switches, readers, c2, c4 := file(history.Switches, "0"), file(history.Readers, "dc1"), file(history.Controller, "c2"), file(history.Controller, "c4")
	switches(-3000, stage(history.Stage_STAGE_STARTED))
	switches(-500, stage(history.Stage_STAGE_LOADED))
	switches(0, stage(history.Stage_STAGE_ZERO))

	var head cert.Header
	save := func(sw uint32, seq uint64, o *pb.Observation, term uint64, signed, final int64) {
		entry := evidence.SignReport(cluster.Plan.Cluster(), cluster.Switches[sw], &pb.Report{Switch: sw, Generation: 1, Boot: 1, Seq: seq, Observations: []*pb.Observation{o}})
		head = cert.Header{Epoch: 1, Term: term, Height: head.Height + 1, Proposer: ident.Member(term), Parent: head.Hash()}
		switches(signed, &history.Record_Signed{Signed: &history.Signed{Entry: entry}})
		c2(final, &history.Record_Block{Block: history.Outline(&pb.Block{Header: head.Bytes(), Entries: [][]byte{entry}})})
		if recovered && term == 2 {
			next := cluster.Plan.NextRoster()
			must(cluster.Lineage().Order(next, head.Height, time.Time{}))
			roster, _ := next.MarshalVT()
			c2(signed, &history.Record_Lock{Lock: &pb.Certificate{Header: head.Bytes()}})
			c2(final, &history.Record_Epoch{Epoch: &pb.EpochChange{Roster: roster, Proof: &pb.EpochChange_Recovery{Recovery: &pb.Recovery{Version: next.Terms.Start}}}})
		} else {
			c2(final, &history.Record_Commit{Commit: &history.Commit{Header: head.Bytes()}})
		}
		switches(final+5, &history.Record_Receipt{Receipt: &history.Receipt{Switch: sw, Boot: 1, Seq: seq}})
	}
	end := func(sw uint32) *pb.End { return &pb.End{Switch: sw, Port: "1", Generation: 1, Boot: 1, N: 1} }
	statement, _ := (&pb.LinkStatement{Low: end(0), High: end(1), Cost: 5}).MarshalVT()
	down := &pb.Observation{Kind: &pb.Observation_PortDown{PortDown: &pb.PortDown{Port: "1", N: 2}}}
	save(0, 1, &pb.Observation{Kind: &pb.Observation_LinkUp{LinkUp: &pb.LinkUp{Statement: statement, Countersignature: make([]byte, 64)}}}, 1, -900, -800)
	save(0, 2, down, 1, 101, 125)
	save(1, 1, down, 2, 102, 1195)

	for _, f := range []struct {
		ms           int64
		action, name string
	}{{150, "lie", "c1"}, {200, "kill", "c4"}, {1000, "restart", "c4"}} {
		file(history.Supervisor, f.action)(f.ms, &history.Record_Fault{Fault: &history.Fault{Action: f.action, Controller: f.name}})
	}
	c2(-900, &history.Record_Status{Status: &history.Status{Fresh: true}})
	c2(650, &history.Record_Status{Status: &history.Status{Convicted: []uint32{1}}})
	c4(1010, stage(history.Stage_STAGE_STARTED))
	c4(1150, &history.Record_Status{Status: &history.Status{Voted: true}})
	readers(130, &history.Record_Read{Read: &history.Read{Asked: 1000_110_000, Probe: 1, Path: []string{"a", "b"}, Ports: []string{"1"}}})
	readers(160, &history.Record_Read{Read: &history.Read{Asked: 1000_140_000, Probe: 1}})
	c2(200, &history.Record_Usage{Usage: &history.Usage{CpuMicros: 100_000, RssBytes: 3 << 20}})
	c2(1700, &history.Record_Usage{Usage: &history.Usage{CpuMicros: 400_000, RssBytes: 5 << 20, DiskBytes: 2 << 20}})
	var late history.Usage
	for _, lag := range slices.Concat(make([]time.Duration, 97), []time.Duration{1500e3, 1500e3, 40e6}) {
		late.AddLag(lag)
	}
	switches(1000, &history.Record_Usage{Usage: &late})
	for _, writer := range writers {
		must(writer.Close())
	}

	r, err := Measure(dir, w)
	must(err)
	for name, pair := range map[string][2]any{
		"updates":        {r.Updates, Updates{Offered: 2, Certified: 2, PerReport: 1, PerS: 1}},
		"by event":       {r.ByEvent[workload.LinkDown].Max, 1100.0},
		"by second":      {slices.Max(r.BySecond), 1100.0},
		"latency":        {r.Latency, Latency{Spread{30, 1100, 1100}, 1100, 1100}},
		"cut to route":   {r.CutToRoute, CutToRoute{Spread: Spread{60, 60, 60}, Probes: 1}},
		"longest gap":    {r.LongestGapMS, 1070.0},
		"leader changes": {r.LeaderChanges, 1},
		"load":           {r.LoadS, 2.5},
		"catch-up":       {r.CatchUpS, []float64{0.15}},
		"outages":        {r.Outages, []Outage{{0.2, new(1.0), new(450.0), new(195.0), new(0.2)}}},
		"throughput":     {r.ReportsPerS, Throughput{Mean: 1, Least: 1}},
		"seconds":        {r.Seconds, []Period{{OfferedPerS: 2, ReportsPerS: 1, P99: 1100, RSSMiB: 3}, {AtS: 1, ReportsPerS: 1, RSSMiB: 5, DiskMiB: 2}}},
		"cost":           {r.Controllers[0], Process{Name: "c2", CPUCores: 0.2, MicrosPerReport: 300_000, StormRSSMiB: 5, DiskMiB: 2}},
		"lag":            {r.Harness.Lag, Spread{P50: 0.1, P99: 1.6, Max: 40}},
		"promise":        {r.Promise, Promise{Latency: Latency{Spread{30, 190, 190}, 190, 190}, Broken: []string{}}},
		"liars":          {[][]string{r.Liars, r.Convicted}, [][]string{{"c1"}, {"c1"}}},
	} {
		if !reflect.DeepEqual(pair[0], pair[1]) {
			t.Errorf("%s: got %+v, want %+v\n%s", name, pair[0], pair[1], r.Headline())
		}
	}
}
