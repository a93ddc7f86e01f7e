package check_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/check"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// doctored lists ways to spoil an honest history, and the violation that each must give.
var doctored = []struct {
	name string
	rule check.Rule
	says string
	do   func(d *drill)
}{
	{"fork", check.Agreement, "goes another way", func(d *drill) {
		tip, view := d.tip, d.view
		d.commit()
		d.tip, d.view = tip, view
		d.commit()
	}},
	{"commit with no certificate", check.Agreement, "ends before it", func(d *drill) {
		d.add(controller(4), &history.Record_Commit{Commit: &history.Commit{Header: new(d.propose(d.tip.Root)).Bytes()}})
	}},
	{"going back", check.Agreement, "went back", func(d *drill) {
		old := d.tip.Bytes()
		d.commit()
		d.add(controller(4), &history.Record_Commit{Commit: &history.Commit{Header: old}})
	}},
	{"another block of the same cut", check.Agreement, "made different blocks", func(d *drill) {
		other := d.tip
		other.Root[0]++
		d.add(controller(7), &history.Record_Block{Block: &history.Block{Header: other.Bytes()}})
	}},
	{"four votes", check.Certificate, "4 members", func(d *drill) { d.certificate.Votes = d.certificate.Votes[:4] }},
	{"one voter twice", check.Certificate, "4 members", func(d *drill) { d.certificate.Votes[1] = d.certificate.Votes[0] }},
	{"forged vote", check.Certificate, "c3 did not sign", func(d *drill) { d.certificate.Votes[2].Signature = d.certificate.Votes[1].Signature }},
	{"a lock as a certificate", check.Certificate, "is needed", func(d *drill) { d.certificate.Kind = cert.Prepare }},
	{"nothing certified", check.Chain, "nothing to check", func(d *drill) { clear(d.files) }},
	{"broken chain", check.Chain, "does not follow", withHeader(func(h *cert.Header) { h.Parent[0]++ })},
	{"wrong leader", check.Chain, "leader", withHeader(func(h *cert.Header) { h.Proposer = 5 })},
	{"time runs back", check.Chain, "earlier", withHeader(func(h *cert.Header) { h.Time = 0 })},
	{"other entries", check.Chain, "other entries", withHeader(func(h *cert.Header) { h.Entries[0]++ })},
	{"root from nowhere", check.Chain, "changes the root", withHeader(func(h *cert.Header) { h.Root[0]++ })},
	{"a fact that no report gave", check.Root, "hash to", func(d *drill) {
		editor := d.view.Edit()
		must.Get(0, editor.Apply(must.Get(evidence.Parse(d.report(0))), d.now))
		d.view = editor.Finish(d.tip.Height, d.now)
		d.commit(d.report(1))
	}},
	{"a stale answer behind all in reach", check.Staleness, "had all shown", func(d *drill) {
		read := d.answerLong()
		d.commit()
		d.show()
		d.wait(time.Second)
		read.Asked, read.Stale = d.now, true
		d.give(read)
	}},
	{"epoch from an older version", check.Chain, "does not follow", func(d *drill) {
		d.nextEpoch()
		d.tip.Height--
		d.commit()
	}},
	{"recovery by one operator", check.Chain, "did not sign the recovery", func(d *drill) { d.recover(1) }},
	{"recovery that loses a version", check.Chain, "the log had reached", func(d *drill) {
		view := d.view
		d.commit()
		d.view = view
		d.recover(2)
	}},
	{"double vote", check.Voting, "does not descend", func(d *drill) {
		d.voteFor(4, cert.Prepare, d.propose(d.tip.Root))
		d.commit()
	}},
	{"counter reused after a restart", check.Voting, "used the counter", func(d *drill) {
		d.restart(1)
		d.counter = 0
		d.commit()
	}},
	{"two locks", check.Voting, "two locks", func(d *drill) {
		d.add(controller(1), &history.Record_Lock{Lock: d.certify(cert.Prepare, d.propose(d.tip.Root))})
		d.commit()
	}},
	{"vote in a term that was left", check.Voting, "after it had entered", func(d *drill) {
		late := d.propose(d.tip.Root)
		d.open(2)
		d.voteFor(1, cert.Prepare, late)
	}},
	{"forgotten lock", check.Voting, "handed over the lower", func(d *drill) {
		old := d.tip
		d.commit()
		d.open(2, old)
	}},
	{"a vote for a block that is not stored", check.Voting, "which it had not stored", func(d *drill) {
		d.forget(2, func(rec *history.Record) bool { return rec.GetBlock() != nil })
	}},
	{"a commit vote with no lock", check.Voting, "before it had stored a lock", func(d *drill) {
		d.forget(2, func(rec *history.Record) bool { return rec.GetLock() != nil })
	}},
	{"a vote that is sent and not stored", check.Voting, "never stored", func(d *drill) {
		d.forget(2, func(rec *history.Record) bool { return rec.GetVote() != nil })
	}},
	{"no opening", check.Opening, "without an opening", func(d *drill) { d.term++; d.commit() }},
	{"opening below a lock", check.Opening, "highest lock", func(d *drill) {
		d.open(2, d.propose(d.tip.Root))
		d.commit()
	}},
	{"a cut of another height", check.Cut, "another block's", withCut(func(c *pb.Cut) { c.Height++ })},
	{"a cut that follows another", check.Cut, "does not follow", withCut(func(c *pb.Cut) { c.Parent = make([]byte, 32) })},
	{"a cut that moves a lane", check.Cut, "left the lanes", withCut(func(c *pb.Cut) { c.From[6].Count++ })},
	{"a cut longer than a block", check.Cut, "longer than", func(d *drill) {
		d.editCut = func(c *pb.Cut) { c.Batches[0].Length = 1 << 20 }
		d.commit(d.report(0))
	}},
	{"entries out of the cut's order", check.Cut, "in their order", func(d *drill) {
		first, second := d.report(0), d.report(1)
		d.named = []lanes.ID{d.batch(3, first), d.batch(4, second)}
		d.commit(second, first)
	}},
	{"a new leader that swaps a lane's batches", check.Lane, "before its earlier batch", func(d *drill) {
		first, second := d.batch(3), d.batch(3)
		d.open(2)
		d.named = []lanes.ID{second, first}
		d.commit()
	}},
	{"a batch lost in a change of leader", check.Lane, "before its earlier batch", func(d *drill) {
		d.batch(3)
		d.open(2)
		d.named = []lanes.ID{d.batch(3)}
		d.commit()
	}},
	{"a lane's last batch lost", check.Lane, "never named", func(d *drill) {
		d.batch(3)
		d.open(2)
		d.wait(time.Minute)
		d.commit()
	}},
	{"unsigned report", check.Evidence, "no switch signed", func(d *drill) {
		entry := d.report(0)
		d.files[switchFile] = d.files[switchFile][:len(d.files[switchFile])-1]
		d.commit(entry)
	}},
	{"forged report", check.Evidence, "signature is false", func(d *drill) {
		d.Switches[0] = d.Switches[1]
		d.commit(d.report(0))
	}},
	{"forged countersignature", check.Evidence, "other end did not sign", func(d *drill) {
		ends := d.state.Ends(0)
		d.Switches[ends[1]] = d.Switches[ends[0]]
		d.commit(d.reportUp(0, 1))
	}},
	{"contest of a key that is safe", check.Blame, "nobody had stolen it", func(d *drill) { d.commit(d.contest(0, 0)) }},
	{"contest by another switch", check.Evidence, "did not sign the contest", func(d *drill) { d.commit(d.contest(1, 0)) }},
	{"revoked switch", check.Evidence, "may not speak", func(d *drill) {
		s := d.w.Network.Switches[0]
		d.commit(d.change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: s.Name, Region: s.Region, Role: string(s.Role), Revoke: true}}}))
		d.commit(d.report(0))
	}},
	{"change by one operator", check.Evidence, "operators did not sign", func(d *drill) {
		change := must.Get(d.Sign(d.Plan, &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}}))
		change.Signatures[1] = change.Signatures[0]
		d.commit(change.Entry())
	}},
	{"replayed change", check.Evidence, "applied before", func(d *drill) {
		change := d.change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}})
		d.commit(change)
		d.commit(change)
	}},
	{"withdrawn change", check.Evidence, "had been withdrawn", func(d *drill) {
		change := must.Get(d.Sign(d.Plan, &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}}))
		d.commit(d.withdrawal(change.Withdraw(d.Operators[2])))
		d.commit(change.Entry())
	}},
	{"forged withdrawal", check.Evidence, "that an operator signed", func(d *drill) {
		w := must.Get(d.Sign(d.Plan, &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}})).Withdraw(d.Operators[2])
		w.Follows++
		d.commit(d.withdrawal(w))
	}},
	{"expired change", check.Evidence, "had expired", func(d *drill) {
		change := must.Get(d.Sign(d.Plan, &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}}))
		change = must.Get(change.Expiring(time.UnixMicro(d.now - 1)))
		for _, key := range d.Operators {
			change.Sign(key)
		}
		d.commit(change.Entry())
	}},
	{"stale rejoin", check.Evidence, "present incarnation", func(d *drill) { d.commit(d.rejoin(2)) }},
	{"lost memory", check.Memory, "c3 rejoined", func(d *drill) {
		d.fault("c3", workload.Kill)
		d.commit(d.rejoin(d.Plan.Roster().Member(3).FirstIncarnation))
	}},
	{"gap", check.Order, "right after", func(d *drill) { d.report(0); d.commit(d.report(0)) }},
	{"repeat", check.Order, "right after", func(d *drill) { e := d.report(0); d.commit(e); d.commit(e) }},
	{"receipt past the log", check.Saved, "never reaches", withReceipt(func(r *history.Receipt) { r.Version += 5 })},
	{"receipt for a lost report", check.Saved, "the log has reached", withReceipt(func(r *history.Receipt) { r.Seq++ })},
	{"receipt for other reports", check.Saved, "other reports", withReceipt(func(r *history.Receipt) { r.Chain = make([]byte, 32) })},
	{"receipt under another root", check.Saved, "another root", withReceipt(func(r *history.Receipt) { r.Root = nil })},
	{"receipt with no certificate", check.Saved, "no certificate for it", func(d *drill) {
		d.commit(d.report(0))
		d.files[switchFile] = slices.Delete(d.files[switchFile], len(d.files[switchFile])-2, len(d.files[switchFile])-1)
	}},
	{"answer before its certificate", check.Saved, "before any controller", func(d *drill) {
		d.longRoute().Version++
		d.wait(20 * time.Millisecond)
		d.commit()
	}},
	{"two answers", check.Equal, "two answers", func(d *drill) { d.longRoute(); d.longRoute().Cost++ }},
	{"answer under another root", check.Equal, "another root", func(d *drill) { d.longRoute().Root = make([]byte, 32) }},
	{"wrong cost", check.Route, "its links cost", func(d *drill) { d.longRoute().Cost-- }},
	{"hidden route", check.Route, "misses one", func(d *drill) { d.longRoute().Found = false }},
	{"future version", check.Route, "never reaches", func(d *drill) { d.longRoute().Version++ }},
	{"route over a cut", check.Route, "no usable link", withOldRoute(func(d *drill, link int) []byte { return d.reportDown(link, 1) })},
	{"route under a floor", check.Route, "no usable link", withOldRoute(func(d *drill, link int) []byte {
		return d.reportUp(link, d.w.Network.Links[link].Cost-1)
	})},
	{"route over a drain", check.Route, "no usable link", withOldRoute(func(d *drill, link int) []byte {
		return d.change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: d.end(link, 0).Switch}, Until: d.now + 1e6}}})
	})},
	{"detour", check.Route, "misses one", func(d *drill) {
		read := d.answerLong()
		link, _ := d.state.LinkAt(read.Path[1], read.Ports[1])
		d.commit(d.reportDown(link, 0))
		detour := d.answerLong()
		detour.Version--
		d.give(detour)
	}},
	{"wrong one of two equal links", check.Route, "breaks a tie wrongly", func(d *drill) {
		read := d.answerLong()
		link, _ := d.state.LinkAt(read.Src, read.Ports[0])
		a, b, cost := d.end(link, 0), d.end(link, 1), d.state.Cost(link)
		a.Port, b.Port = "~twin", "~twin"
		d.commit(d.change(&pb.PlanEdit{Wire: []*pb.PlanLink{{A: a.Switch, APort: a.Port, B: b.Switch, BPort: b.Port, Floor: cost}}}))
		d.commit(d.report(int(a.Switch), d.upBetween(a, b, cost)))
		read = d.longRoute()
		read.Ports[0] = "~twin"
	}},
	{"loop", check.Route, "loop", func(d *drill) {
		read := d.longRoute()
		link, _ := d.state.LinkAt(read.Src, read.Ports[0])
		back := d.w.Network.Links[link].APort
		if d.w.Network.Links[link].A == read.Src {
			back = d.w.Network.Links[link].BPort
		}
		read.Path = slices.Concat(read.Path[:2], read.Path)
		read.Ports = slices.Concat([]string{read.Ports[0], back}, read.Ports)
		read.Cost += 2 * uint64(d.state.Cost(link))
	}},
	{"round the firewall", check.Route, "passes no firewall", func(d *drill) {
		s := d.w.Network.Switches[slices.IndexFunc(d.w.Network.Switches, func(s netfile.Switch) bool { return s.Role == netfile.Edge })]
		read := d.give(&history.Read{Src: s.Name, Dst: s.Name, Found: true, Path: []string{s.Name}, Stale: true})
		d.commit(d.change(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: s.Region, ToRegion: s.Region, ViaRole: "firewall"}}}))
		read.Version = d.view.Version()
	}},
	{"old answer as fresh", check.Freshness, "was saved 501 ms before", func(d *drill) {
		read := d.answerLong()
		d.commit()
		d.wait(500 * time.Millisecond)
		d.commit()
		read.Asked = d.now
		d.give(read)
	}},
	{"old answer as linearizable", check.Freshness, "is not linearizable", func(d *drill) {
		read := d.answerLong()
		d.commit()
		d.wait(10 * time.Millisecond)
		read.Asked, read.Linearizable = d.now, true
		d.give(read)
	}},
	{"false copy", check.Equal, "a local copy has another root", func(d *drill) {
		d.add(readerFile, &history.Record_Copied{Copied: &history.Copied{Version: d.view.Version(), Root: make([]byte, 32)}})
	}},
	{"a change that a watcher missed", check.Watch, "but by the log", func(d *drill) {
		before := d.copied()
		d.commit(d.reportDown(0, 0))
		d.copied().UsableCost = before.UsableCost
	}},
	{"a copy from the future", check.Watch, "never reaches", func(d *drill) { d.copied().Version++ }},
	{"a watch that goes back", check.Watch, "after version", func(d *drill) {
		old := d.copied()
		d.commit()
		d.copied()
		d.add(readerFile, &history.Record_Copied{Copied: old})
	}},
	{"a mirror that leaps", check.Watch, "has a gap", func(d *drill) {
		d.add(party{history.Readers, history.MirrorReader}, &history.Record_Copied{Copied: &history.Copied{Error: "start again"}})
	}},
	{"an honest peer shut out", check.Blame, "c1 blames c4", func(d *drill) {
		d.fault("c5", workload.StartLie)
		d.add(controller(1), &history.Record_Offence{Offence: &history.Offence{Member: 4, Blamed: true}})
	}},
	{"time far ahead", check.BlockTime, "ahead of the clocks", withHeader(func(h *cert.Header) { h.Time += 11e6 })},
	{"a new leader that sets time far back", check.BlockTime, "behind the clocks", func(d *drill) {
		d.open(2)
		withHeader(func(h *cert.Header) { h.Time -= 11e6 })(d)
	}},
	{"fresh in an outage", check.Freshness, "nothing had committed", func(d *drill) { d.wait(time.Second); d.longRoute() }},
	{"writes in an outage", check.Refusal, "c1 still took writes", func(d *drill) {
		d.add(controller(1), &history.Record_Status{Status: &history.Status{Fresh: true}})
		d.wait(time.Second)
		d.commit()
	}},
	{"a controller that commits, far behind, as fresh", check.Freshness, "c1 called itself fresh", func(d *drill) {
		behind := d.tip.Bytes()
		d.add(controller(1), &history.Record_Status{Status: &history.Status{Fresh: true}})
		for range 4 {
			d.commit()
			d.files[controller(1)][len(d.files[controller(1)])-1].GetCommit().Reset()
			d.files[controller(1)][len(d.files[controller(1)])-1].GetCommit().Header = behind
			d.wait(200 * time.Millisecond)
		}
	}},
	{"a true report called invalid", check.Refusal, "invalid, but the log holds it", func(d *drill) {
		d.commit(d.report(0))
		at := d.view.Position(0)
		d.add(switchFile, &history.Record_Refusal{Refusal: &history.Refusal{Boot: at.Boot, Seq: at.Seq, Member: 2, Reason: "REFUSAL_REASON_INVALID"}})
	}},
	{"a forger that nobody blames", check.Attribution, "3 batches that c6 forged", func(d *drill) {
		d.fault("c5", workload.StartLie)
		d.forge(6)
		d.add(controller(5), &history.Record_Offence{Offence: &history.Offence{Member: 6, Blamed: true}})
	}},
	{"reader goes back", check.Monotonic, "had returned", func(d *drill) {
		read := d.answerLong()
		d.commit()
		d.longRoute()
		read.Asked = d.now + 1
		d.give(read)
	}},
	{"honest convict", check.Conviction, "convicts c4", func(d *drill) { d.fault("c5", workload.StartLie); d.commit(d.accuse(4)) }},
	{"convicted after a pardon", check.Conviction, "since its pardon", func(d *drill) {
		d.fault("c2", workload.StartLie)
		d.fault("c2", workload.Honest)
		proof := must.Get((&pb.LieProof{Kind: &pb.LieProof_DoubleVote{DoubleVote: &pb.DoubleVoteProof{First: &pb.Vote{Member: 8}}}}).MarshalVT())
		d.changeRoster(viewtest.Pardon(d.view.Plan(), 2).Roster, evidence.Wrap(evidence.KindProof, proof))
	}},
	{"held as convicted", check.Conviction, "c1 holds that c6", func(d *drill) {
		d.add(controller(1), &history.Record_Status{Status: &history.Status{Convicted: []uint32{6}}})
	}},
	{"unreported cut", check.FinalState, "ends down", func(d *drill) {
		read := d.answerLong()
		d.w.Events = append(d.w.Events, workload.Event{Kind: workload.LinkDown, Switch: read.Src, Port: read.Ports[0]})
	}},
	{"unreported flow", check.FinalState, "the log does not", func(d *drill) {
		f := d.w.Flows[0]
		d.w.Events = append(d.w.Events, workload.Event{Kind: workload.FlowAdd, Switch: f.Switch, Prefix: f.Prefix, Port: "new"})
	}},
}

func withHeader(edit func(*cert.Header)) func(*drill) {
	return func(d *drill) { d.edit = edit; d.commit() }
}

func withReceipt(edit func(*history.Receipt)) func(*drill) {
	return func(d *drill) {
		d.commit(d.report(0))
		edit(d.files[switchFile][len(d.files[switchFile])-1].GetReceipt())
	}
}

// withOldRoute gives a route at a version in which an entry has spoilt its first link.
func withOldRoute(spoil func(d *drill, link int) []byte) func(*drill) {
	return func(d *drill) {
		read := d.answerLong()
		link, _ := d.state.LinkAt(read.Src, read.Ports[0])
		d.commit(spoil(d, link))
		d.give(read).Version++
	}
}

// answerLong answers the first question whose route has several links.
func (d *drill) answerLong() *history.Read {
	return d.answer(d.w.Queries[slices.IndexFunc(d.w.Queries, func(q workload.Query) bool { return len(d.answer(q).Path) > 3 })])
}

func (d *drill) longRoute() *history.Read { return d.give(d.answerLong()) }

// copied records what a watcher should hold at the newest version.
func (d *drill) copied() *history.Copied {
	root := d.view.Root()
	copied := &history.Copied{Version: d.view.Version(), Root: root[:]}
	for _, l := range must.Get(lookup.NetworkOf(d.view)).Links() {
		if l.Usable {
			copied.UsableCost += uint64(l.Cost)
		}
	}
	d.add(readerFile, &history.Record_Copied{Copied: copied})
	return copied
}

func expectViolation(t *testing.T, report *check.Report, rule check.Rule, says string) {
	t.Helper()
	for _, v := range report.Violations {
		if from, to, timed := check.StaleSpan(v); timed != strings.HasPrefix(v, string(check.Staleness)+": ") || to.Before(from) {
			t.Errorf("%q is timed: %v, from %v to %v", v, timed, from, to)
		}
	}
	if !slices.ContainsFunc(report.Violations, func(v string) bool { return strings.HasPrefix(v, string(rule)+": ") && strings.Contains(v, says) }) {
		t.Errorf("want a violation of %q that says %q; got %q", rule, says, report.Violations)
	}
}

func TestDoctoredHistoriesAreCaught(t *testing.T) {
	clean := smallDrill(t, 1, 1)
	clean.copied()
	clean.expectClean(clean.checkIn(clean.write()))
	for _, c := range doctored {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			d := smallDrill(t, 1, 1)
			c.do(d)
			expectViolation(t, d.checkIn(d.write()), c.rule, c.says)
		})
	}
}

func TestOnlyALiarsExportMayFail(t *testing.T) {
	d := smallDrill(t, 1, 1)
	withoutC2 := func() *check.Report {
		out := d.write()
		must.Get(0, os.Remove(filepath.Join(out, "export", "c2", "links.csv")))
		return d.checkIn(out)
	}
	expectViolation(t, withoutC2(), check.Export, "c2")
	d.fault("c2", workload.StartLie)
	d.expectClean(withoutC2())
}

func TestDoctoredExportsAreCaught(t *testing.T) {
	d := smallDrill(t, 1, 1)
	dropRow := func(text string) string { return text[:strings.LastIndex(text[:len(text)-1], "\n")+1] }
	for _, c := range []struct {
		file, says string
		edit       func(string) string
	}{
		{"links.csv", "is down, but", func(s string) string { return strings.Replace(s, ",up", ",down", 1) }},
		{"links.csv", "is missing", dropRow},
		{"flows.csv", "lacks the log's flow", dropRow},
		{"flows.csv", "the log does not", func(s string) string { return strings.TrimSpace(s) + "x\n" }},
		{"routes.csv", "is missing", func(string) string { return "src,dst,cost,path\n" }},
		{"routes.csv", "does not join", func(s string) string { return strings.TrimSpace(s) + " x\n" }},
		{"routes.csv", "routes.csv", func(string) string { return "src,dst,cost,path\na,b,many,a b\n" }},
	} {
		out := d.write()
		path := filepath.Join(out, "export", "c2", c.file)
		must.Get(0, os.WriteFile(path, []byte(c.edit(string(must.Get(os.ReadFile(path))))), 0o600))
		expectViolation(t, d.checkIn(out), check.Export, c.says)
	}
}

func withCut(edit func(*pb.Cut)) func(*drill) {
	return func(d *drill) {
		d.editCut = edit
		d.commit()
	}
}

func TestBatchesMayBeNamedAgainInTheNextTerm(t *testing.T) {
	d := smallDrill(t, 1, 1)
	report := d.report(0)
	first, second := d.batch(3, report), d.batch(3)
	d.named = []lanes.ID{first}
	d.commit(report)
	d.open(2)
	d.named = []lanes.ID{first, second}
	d.commit()
	checked := d.checkIn(d.write())
	if d.expectClean(checked); checked.Checked["batches carried across a change of leader"] != 1 {
		t.Error(checked)
	}
}

func TestARestartedControllerMayMakeTheSameBatchAgain(t *testing.T) {
	d := smallDrill(t, 1, 1)
	d.batch(3)
	d.named = []lanes.ID{d.batch(3)}
	records := d.files[controller(3)]
	d.restart(3)
	d.add(controller(3), records[len(records)-1].Kind)
	d.commit()
	d.expectClean(d.checkIn(d.write()))
}
