package check_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/check"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func smallDrill(t testing.TB, seed uint64, seconds int) *drill {
	d := newDrill(t, must.Get(gen.Generate("small", seed, gen.Overrides{Seconds: &seconds})))
	d.play(100*time.Millisecond, 20)
	return d
}

func (d *drill) expectClean(report *check.Report) {
	d.Helper()
	if len(report.Violations) > 0 {
		d.Fatal(report)
	}
}

// recover starts an epoch on the operators' word, from the tip.
func (d *drill) recover(signers int) {
	next := d.view.Plan().NextRoster()
	must.Pass(d, cert.NewLineage(d.view.Plan().Roster()).Order(next, d.view.Version(), time.UnixMicro(d.now)))
	roster := must.Get(next.MarshalVT())
	d.view = must.Get(d.view.Recover(roster))
	for sw := range d.positions {
		d.positions[sw] = d.view.Position(ident.Switch(sw))
	}
	root := d.view.Root()
	order := &pb.Recovery{Version: d.view.Version(), Root: root[:], Time: d.now}
	for _, key := range d.Operators[:signers] {
		signature := key.Sign(keys.Recovery, d.Plan.Cluster(), cert.RecoveryDigest(d.view.Plan().Roster().Hash, order))
		order.Signatures = append(order.Signatures, &pb.OperatorSignature{Key: key.Public().Bytes(), Signature: signature})
	}
	d.enter(&pb.EpochChange{Roster: roster, Proof: &pb.EpochChange_Recovery{Recovery: order}}, d.now)
}

func (d *drill) rejoin(replaces uint64) []byte {
	return evidence.SignRejoin(d.Plan.Cluster(), d.Controllers[2], &pb.Rejoin{Member: 3, Replaces: replaces, Incarnation: 77})
}

func TestHonestHistoryPasses(t *testing.T) {
	d := smallDrill(t, 1, 6)
	d.open(3)
	d.fault("c2", workload.StartLie)
	d.commit(d.accuse(2))
	d.forge(6)
	d.add(controller(1), &history.Record_Offence{Offence: &history.Offence{Member: 6, Blamed: true}})
	d.fault("c6", workload.Honest)
	d.add(controller(2), &history.Record_Commit{Commit: &history.Commit{Header: new(cert.Header).Bytes()}})
	d.fault("c2", workload.Honest)
	d.commit(d.change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5002}}))
	d.fault("c3", workload.Wipe)
	d.commit(d.rejoin(d.Plan.Roster().Member(3).FirstIncarnation))
	d.nextEpoch()
	d.commit(d.report(0))
	d.recover(2)
	d.commit(d.boot(0), d.report(0))
	d.show()
	d.ask(d.w.Queries[0], d.w.Queries[0])
	d.add(controller(1), &history.Record_Status{Status: &history.Status{Fresh: true}})
	d.wait(time.Second)
	d.add(controller(1), &history.Record_Milestone{Milestone: &history.Milestone{Stage: history.Stage_STAGE_STOPPED}})
	d.give(d.answer(d.w.Queries[0])).Stale = true

	report := d.checkIn(d.write())
	d.expectClean(report)
	for kind, least := range map[string]int{
		"versions": 60, "epochs": 3, "term openings": 4, "reports in the log": 1000, "receipts": 1000, "signatures": 2000,
		"routes searched": 1000, "fresh answers": 1000, "stale answers": 1, "answers repeated at one version": 2,
		"roots": 10, "stale answers with a known best": 1, "convictions": 1, "forged batches in final cuts": 3, "rejoins": 1, "plan changes": 2, "exported links": 200, "exported flows": 1000,
		"links as the workload leaves them": 190, "votes by honest controllers": 800,
	} {
		if report.Checked[kind] < least {
			t.Errorf("checked %d %s, want at least %d", report.Checked[kind], kind, least)
		}
	}
}

func TestAStaleAnswerMayLagControllersJustOutOfACut(t *testing.T) {
	for wait, violations := range map[time.Duration]int{time.Second: 0, 3 * time.Second: 1} {
		d := smallDrill(t, 1, 1)
		read := d.answerLong()
		d.commit()
		d.show()
		for _, name := range []string{"c1", "c2", "c3", "c4", "c5"} {
			d.fault(name, workload.Isolate)
			d.fault(name, workload.Heal)
		}
		d.wait(wait)
		read.Asked, read.Stale = d.now, true
		d.give(read)
		if report := d.checkIn(d.write()); len(report.Violations) != violations {
			t.Errorf("%v after the cut's end: %q", wait, report.Violations)
		}
	}
}

func TestAStaleAnswerMayLagAVersionThatWaitsForTheDisks(t *testing.T) {
	d := smallDrill(t, 1, 1)
	read := d.answerLong()
	d.show()
	d.commit()
	d.wait(time.Second)
	read.Asked, read.Stale = d.now, true
	d.give(read)
	d.show()
	if report := d.checkIn(d.write()); len(report.Violations) > 0 || report.Checked["stale answers with a known best"] != 1 {
		t.Errorf("having checked %v, it finds %q", report.Checked, report.Violations)
	}
}

// A vote is recorded before its sync, so a kill may lose it, and the next life may sign the same one.
func TestAVoteLostInAKillMayBeSignedAgain(t *testing.T) {
	d := smallDrill(t, 1, 1)
	records := d.files[controller(1)]
	lastVotes := records[len(records)-4:]
	if lastVotes[0].GetVote().GetKind() != cert.Prepare || lastVotes[2].GetVote().GetKind() != cert.Commit {
		t.Fatalf("want the last block's two votes, got %v", lastVotes)
	}
	d.restart(1)
	d.files[controller(1)] = slices.Clone(lastVotes)
	d.commit()
	d.expectClean(d.checkIn(d.write()))
}

// The view and the model must agree however reports interleave, and whatever the plan forbids.
func TestModelAgreesWithView(t *testing.T) {
	for seed := range uint64(8) {
		d, rng := smallDrill(t, seed+1, 1), rand.New(rand.NewPCG(seed, 0))
		queues := make([][][]byte, len(d.positions))
		for range 40 {
			for range 20 {
				link, side := rng.IntN(30), rng.IntN(2)
				ends, floor := d.state.Ends(link), d.w.Network.Links[link].Cost
				switch n := rng.IntN(20); {
				case n == 0:
					queues[ends[side]] = append(queues[ends[side]], d.boot(ends[side]))
				case n < 8:
					queues[ends[side]] = append(queues[ends[side]], d.reportDown(link, side))
				default:
					queues[ends[0]] = append(queues[ends[0]], d.reportUp(link, max(1, floor+rng.Uint32N(4)-1)))
				}
			}
			var entries [][]byte
			for _, sw := range rng.Perm(len(queues)) {
				n := rng.IntN(len(queues[sw]) + 1)
				entries, queues[sw] = append(entries, queues[sw][:n]...), queues[sw][n:]
			}
			d.commit(entries...)
			d.ask(d.w.Queries[:20]...)
			end := d.end(rng.IntN(30), rng.IntN(2))
			target := &pb.PlanPort{Switch: end.Switch, Port: []string{"", end.Port}[rng.IntN(2)]}
			if target.Port != "" {
				target.Duct = []string{"", "bridge", "tunnel"}[end.Switch%3]
			}
			edit := &pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: target, Until: d.now + rng.Int64N(20_000)}}}
			if rng.IntN(3) == 0 {
				edit = &pb.PlanEdit{Undrain: []*pb.PlanPort{target}}
			}
			d.commit(d.change(edit))
		}
		end, s := d.end(40, 1), d.w.Network.Switches[7]
		d.commit(d.change(&pb.PlanEdit{
			Unwire:   []*pb.PlanPort{{Switch: end.Switch, Port: end.Port}},
			Switches: []*pb.PlanSwitchEdit{{Name: s.Name, Region: s.Region, Role: string(s.Role), Revoke: true}},
		}))
		d.ask(d.w.Queries...)
		out := d.write()
		d.expectClean(must.Get(check.Run(filepath.Join(out, "history"), check.WithExports(filepath.Join(out, "export")))))
	}
}

func TestCommand(t *testing.T) {
	d := smallDrill(t, 1, 1)
	run := func(args ...string) (string, error) {
		var text bytes.Buffer
		cmd := check.Command()
		cmd.SetOut(&text)
		cmd.SetErr(&text)
		cmd.SetArgs(args)
		err := cmd.Execute()
		return text.String(), err
	}
	out, net := d.write(), t.TempDir()
	must.Get(0, workload.Write(net, d.w))
	if text, err := run(out, "--workload", net); err != nil || !strings.Contains(text, "as the workload leaves them") || !strings.HasSuffix(text, "no violation\n") {
		t.Errorf("an honest history: %v\n%s", err, text)
	}
	must.Get(0, os.WriteFile(filepath.Join(out, "export", "version"), []byte("99999\n"), 0o600))
	if text, err := run(out, "--json"); err == nil || !strings.Contains(text, `"export: the exports are of version 99999`) {
		t.Errorf("exports past the log: %v\n%s", err, text)
	}
	if _, err := run(t.TempDir()); err == nil || !strings.Contains(err.Error(), "the founding plan") {
		t.Errorf("an empty folder: %v", err)
	}
}

// FuzzRecord adds any record to a controller's, the switches' and the readers' files. The checker
// may refuse the history or find violations, but must not panic.
func FuzzRecord(f *testing.F) {
	d := smallDrill(f, 1, 1)
	for _, to := range []party{controller(1), switchFile, readerFile} {
		for _, rec := range d.files[to][len(d.files[to])-5:] {
			f.Add(must.Get(rec.MarshalVT()))
		}
	}
	dir := filepath.Join(d.write(), "history")
	honest := must.Get(history.Files(dir))
	f.Fuzz(func(t *testing.T, raw []byte) {
		var rec history.Record
		if rec.UnmarshalVT(raw) != nil {
			return
		}
		for _, role := range []history.Role{history.Controller, history.Switches, history.Readers} {
			w := must.Get(history.Create(dir, role, "c9"))
			w.AddAt(time.UnixMicro(rec.Time), rec.Kind)
			must.Get(0, w.Close())
		}
		if report, err := check.Run(dir); err == nil && report.Checked["signatures"] == 0 {
			t.Error("the rest of the history went unchecked")
		}
		for _, file := range must.Get(history.Files(dir)) {
			if !slices.Contains(honest, file) {
				must.Get(0, os.Remove(file.Path))
			}
		}
	})
}

// BenchmarkMeridian checks the reference storm: a block every 5 ms, and 2,000 questions a second.
func BenchmarkMeridian(b *testing.B) {
	d := newDrill(b, must.Get(gen.Generate("meridian", 1, gen.Overrides{})))
	d.play(5*time.Millisecond, 10)
	out := d.write()
	d.files, d.view = nil, nil
	for b.Loop() {
		report := d.checkIn(out)
		d.expectClean(report)
		b.Log(strings.ReplaceAll(report.String(), "\n", ";"))
	}
}
