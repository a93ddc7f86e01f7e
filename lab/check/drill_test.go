package check_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/check"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// drill makes a history with the controller's own signing, view and routing code, so that every
// test also compares the checker's reading of the rules with the controller's.
type drill struct {
	testing.TB
	*bootstrap.Cluster
	w       *workload.Workload
	view    *view.View
	routers routers.Cache
	now     int64

	epoch, term, counter uint64
	roster               ident.Hash
	tip                  cert.Header
	certificate          *pb.Certificate
	// handovers open the next block's term.
	handovers []*pb.Vote
	// lanes holds the positions after the tip, and named the batches for the next cut.
	lanes []lanes.Position
	named []lanes.ID
	// editCut, if set, doctors the next cut.
	editCut func(*pb.Cut)
	// edit, if set, doctors the next block's header.
	edit func(*cert.Header)

	switches
	files map[party][]*history.Record
	// killed holds the records of lives that have ended, oldest first.
	killed []life
}

type party struct {
	role history.Role
	name string
}

type life struct {
	party
	records []*history.Record
}

var (
	switchFile = party{history.Switches, "0"}
	readerFile = party{history.Readers, "0"}
)

func controller(id int) party { return party{history.Controller, fmt.Sprint("c", id)} }

func newDrill(t testing.TB, w *workload.Workload) *drill {
	return newDrillUnder(t, w, evidence.CurrentRules)
}

func newDrillUnder(t testing.TB, w *workload.Workload, rules evidence.Rules) *drill {
	d := &drill{TB: t, w: w, Cluster: must.Get(bootstrap.New(w.Network, bootstrap.Options{Seed: 1, Rules: rules})), epoch: 1, files: map[party][]*history.Record{}}
	d.roster = d.Plan.Roster().Hash
	d.view, d.now = view.Genesis(d.Plan), d.Plan.Founded()
	d.tip = cert.Anchor(1, 0, d.now, d.view.Root())
	d.open(1)
	d.load()
	return d
}

func (d *drill) add(to party, kind history.Kind) {
	d.files[to] = append(d.files[to], &history.Record{Time: d.now, Kind: kind})
}

func (d *drill) wait(span time.Duration) { d.now += span.Microseconds() }

func (d *drill) fault(name string, action workload.Action) {
	d.now++
	d.add(party{history.Supervisor, name}, &history.Record_Fault{Fault: &history.Fault{Action: string(action), Controller: name}})
}

// restart has a controller go on in a new file.
func (d *drill) restart(member int) {
	who := controller(member)
	d.killed, d.files[who] = append(d.killed, life{who, d.files[who]}), nil
}

// vote has a controller sign and record a vote.
func (d *drill) vote(member int, v *pb.Vote) *pb.Vote {
	d.counter++
	v.Epoch, v.Roster, v.Stamp = d.epoch, slices.Clone(d.roster[:]), &pb.Stamp{Incarnation: 1, Counter: d.counter}
	d.add(controller(member), &history.Record_Vote{Vote: d.Signer(ident.Member(member)).SignVote(v)})
	return v
}

func (d *drill) voteFor(member int, kind pb.VoteKind, h cert.Header) *pb.Vote {
	hash := h.Hash()
	return d.vote(member, &pb.Vote{Kind: kind, Term: h.Term, Height: h.Height, Block: hash[:]})
}

func (d *drill) certify(kind pb.VoteKind, h cert.Header) *pb.Certificate {
	var votes []*pb.Vote
	for member := 1; member <= 7; member++ {
		votes = append(votes, d.voteFor(member, kind, h))
	}
	return cert.Certify(h.Bytes(), votes[:5])
}

// lock has every controller prepare a block, and store the lock.
func (d *drill) lock(h cert.Header) {
	lock := d.certify(cert.Prepare, h)
	for member := 1; member <= 7; member++ {
		d.add(controller(member), &history.Record_Lock{Lock: lock})
	}
}

// forget takes a controller's newest record of some kind out of the history.
func (d *drill) forget(member int, is func(*history.Record) bool) {
	records := d.files[controller(member)]
	for i, rec := range slices.Backward(records) {
		if is(rec) {
			d.files[controller(member)] = slices.Delete(records, i, i+1)
			return
		}
	}
}

// forge has a controller start to forge, and final cuts name batches of its that nobody recorded.
func (d *drill) forge(member int) {
	name := controller(member).name
	d.fault(name, workload.StartLie)
	faults := d.files[party{history.Supervisor, name}]
	faults[len(faults)-1].GetFault().Arg = string(workload.Forge)
	for range 3 {
		d.named = []lanes.ID{d.batch(member)}
		d.forget(member, func(rec *history.Record) bool { return rec.GetBatch() != nil })
		d.commit()
	}
}

func (d *drill) handover(member int, lock cert.Header) *pb.Vote {
	hash := lock.Hash()
	return d.vote(member, &pb.Vote{Kind: cert.Handover, Term: d.term, LockTerm: lock.Term, Height: lock.Height, Block: hash[:]})
}

// open starts a term with handovers that name the tip, after any that are given.
func (d *drill) open(term uint64, locks ...cert.Header) {
	d.term = term
	d.handovers, d.lanes = nil, make([]lanes.Position, 7)
	for i, lock := range append(locks, slices.Repeat([]cert.Header{d.tip}, 5-len(locks))...) {
		d.handovers = append(d.handovers, d.handover(i+1, lock))
	}
}

// batch has a controller put entries in its lane.
func (d *drill) batch(member int, entries ...[]byte) lanes.ID {
	d.counter++
	id := lanes.ID{Owner: ident.Member(member), Length: lanes.MinLength, Digest: ident.Sum(fmt.Append(nil, d.counter))}
	ids := history.Outline(&pb.Block{Entries: entries}).Ids
	d.add(controller(member), &history.Record_Batch{Batch: &history.Batch{Epoch: d.epoch, Term: d.term, Digest: id.Digest[:], Ids: ids}})
	return id
}

// cut encodes the cut for a child of the tip, and returns the lanes' positions after it.
func (d *drill) cut(h *cert.Header) ([]byte, []lanes.Position) {
	c := &pb.Cut{Handovers: d.handovers, Epoch: h.Epoch, Term: h.Term, Height: h.Height, Time: h.Time, Parent: d.tip.Opening[:], From: lanes.WirePositions(d.lanes)}
	if d.handovers != nil {
		c.Parent = h.Parent[:]
	}
	for _, id := range d.named {
		c.Batches = append(c.Batches, &pb.CutBatch{Owner: uint32(id.Owner), Length: uint32(id.Length), Digest: id.Digest[:]})
	}
	after := must.Get(lanes.ParseCut(d.Plan.Roster(), must.Get(c.MarshalVT()))).To
	if d.editCut != nil {
		d.editCut(c)
	}
	d.handovers, d.named, d.editCut = nil, nil, nil
	return must.Get(c.MarshalVT()), after
}

// propose records a child of the tip. Unless batches have been named for it, its entries are one batch of c7's.
func (d *drill) propose(root ident.Hash, entries ...[]byte) cert.Header {
	d.wait(time.Millisecond)
	h := cert.Header{
		Epoch: d.epoch, Term: d.term, Height: d.tip.Height + 1, Time: d.now, Proposer: d.Plan.Roster().Leader(d.term),
		Parent: d.tip.Hash(), ParentRoot: d.tip.Root, Entries: cert.ListHash(cert.EntryIDs(entries)), Root: root,
	}
	if d.named == nil && len(entries) > 0 {
		d.named = []lanes.ID{d.batch(7, entries...)}
	}
	if d.edit != nil {
		d.edit(&h)
	}
	b := &pb.Block{Entries: entries}
	b.Opening, d.lanes = d.cut(&h)
	h.Opening = ident.Sum(b.Opening)
	b.Header = h.Bytes()
	for member := 1; member <= 7; member++ {
		d.add(controller(member), &history.Record_Block{Block: history.Outline(b)})
	}
	d.edit = nil
	return h
}

// commit certifies a block of the entries, whether or not the view takes them, and gives receipts.
func (d *drill) commit(entries ...[]byte) {
	if d.view.Rules() < d.Plan.Rules() {
		entries = append([][]byte{d.Plan.Rules().Entry().Raw}, entries...)
	}
	editor := d.view.Edit()
	var reporters []ident.Switch
	for _, raw := range entries {
		if e := must.Get(evidence.Parse(raw)); editor.Apply(e, d.now+1000) == nil && e.Report != nil {
			reporters = append(reporters, e.Report.Switch)
		}
	}
	d.view = editor.Finish(d.tip.Height+1, d.now+1000)
	d.tip = d.propose(d.view.Root(), entries...)
	d.lock(d.tip)
	d.certificate = d.certify(cert.Commit, d.tip)
	for member := 1; member <= 7; member++ {
		d.add(controller(member), &history.Record_Commit{Commit: &history.Commit{Header: d.tip.Bytes(), Certificate: d.certificate}})
	}
	d.add(switchFile, &history.Record_Certified{Certified: &pb.VersionProof{Certificate: d.certificate}})
	root := d.view.Root()
	for _, sw := range reporters {
		s := d.view.Stream(sw)
		d.add(switchFile, &history.Record_Receipt{Receipt: &history.Receipt{
			Switch: uint32(sw), Boot: s.Boot, Seq: s.Seq, Chain: s.Hash[:], Version: d.tip.Height, Root: root[:],
		}})
	}
}

func (d *drill) change(edit *pb.PlanEdit) []byte {
	return must.Get(d.Sign(d.view.Plan(), edit)).Entry()
}

// nextEpoch ends the epoch with a change and a closing block, and opens the next.
func (d *drill) nextEpoch() { d.changeRoster(must.Get(d.view.Plan().NextRoster().MarshalVT())) }

// changeRoster is nextEpoch for any roster. The entries follow the change in its block.
func (d *drill) changeRoster(roster []byte, entries ...[]byte) {
	d.edit = func(h *cert.Header) { h.NextRoster = ident.Sum(roster) }
	d.commit(append([][]byte{d.change(&pb.PlanEdit{Roster: roster})}, entries...)...)
	end := d.tip
	d.edit = func(h *cert.Header) { h.NextRoster, h.Closing, h.Time = end.NextRoster, 1, end.Time }
	last := d.propose(end.Root)
	d.lock(last)
	closing := d.certify(cert.Commit, last)
	d.add(switchFile, &history.Record_Certified{Certified: &pb.VersionProof{Certificate: closing}})
	d.enter(&pb.EpochChange{Roster: roster, Proof: &pb.EpochChange_Certificate{Certificate: closing}}, end.Time)
}

func (d *drill) enter(change *pb.EpochChange, time int64) {
	d.epoch, d.roster = d.epoch+1, d.view.Plan().Roster().Hash
	d.tip = cert.Anchor(d.epoch, d.view.Version(), time, d.view.Root())
	d.add(controller(1), &history.Record_Epoch{Epoch: change})
	d.add(controller(1), &history.Record_Commit{Commit: &history.Commit{Header: d.tip.Bytes()}})
	d.open(1)
}

// answer returns the controller's own answer to a question.
func (d *drill) answer(q workload.Query) *history.Read {
	p := d.view.Plan()
	src, _ := p.Named(q.Src)
	dst, _ := p.Named(q.Dst)
	route, ok := d.routers.At(d.view).Route(uint32(src), uint32(dst))
	read := &history.Read{Asked: d.now, Src: q.Src, Dst: q.Dst, Version: d.view.Version(), Found: ok, Cost: route.Cost, Unvouched: route.Unvouched}
	for i, sw := range route.Switches {
		read.Path = append(read.Path, p.Switch(ident.Switch(sw)).Name)
		if i < len(route.Links) {
			read.Ports = append(read.Ports, p.Link(route.Links[i]).From(ident.Switch(sw)).Port)
		}
	}
	return read
}

func (d *drill) give(read *history.Read) *history.Read {
	d.now++
	d.add(readerFile, &history.Record_Read{Read: read})
	return read
}

func (d *drill) ask(queries ...workload.Query) {
	for _, q := range queries {
		d.give(d.answer(q))
	}
}

// write stores the history, and the exports of two controllers, and returns their folder.
func (d *drill) write() string {
	out := d.TempDir()
	dir := filepath.Join(out, "history")
	must.Get(0, os.Mkdir(dir, 0o750))
	lives := slices.Clone(d.killed)
	for who, records := range d.files {
		lives = append(lives, life{who, records})
	}
	for _, l := range lives {
		w := must.Get(history.Create(dir, l.role, l.name))
		for _, rec := range l.records {
			w.AddAt(time.UnixMicro(rec.Time), rec.Kind)
		}
		must.Get(0, w.Close())
	}
	must.Get(0, os.WriteFile(filepath.Join(dir, history.PlanFile), d.Genesis, 0o600))
	for _, name := range []string{"c1", "c2"} {
		d.export(filepath.Join(out, "export", name))
	}
	return out
}

func (d *drill) export(dir string) {
	must.Get(0, os.MkdirAll(dir, 0o750))
	p := d.view.Plan()
	must.Get(0, netfile.WriteTable(filepath.Join(dir, "links.csv"), strings.Fields("a a_port b b_port cost state"), func(t *netfile.TableWriter) {
		for id := range uint32(p.NumLinks()) {
			l, held, state := p.Link(id), d.view.Link(id), "down"
			if held.Cost() > 0 {
				state = "up"
			}
			t.Row(p.Switch(l.A).Name, l.APort, p.Switch(l.B).Name, l.BPort, fmt.Sprint(held.Cost()), state)
		}
	}))
	var flows []netfile.Flow
	for sw := range ident.Switch(p.NumSwitches()) {
		for f := range d.view.Flows(sw) {
			prefix := must.Get(evidence.ParsePrefix(f.Match.Prefix))
			flows = append(flows, netfile.Flow{Switch: p.Switch(sw).Name, Priority: f.Priority, Prefix: prefix, OutPort: f.Actions[0].GetOutput()})
		}
	}
	must.Get(0, netfile.WriteFlows(dir, flows))
	must.Get(0, netfile.WriteTable(filepath.Join(dir, "routes.csv"), strings.Fields("src dst cost path"), func(t *netfile.TableWriter) {
		for _, q := range d.w.Queries {
			a, cost := d.answer(q), ""
			if a.Found {
				cost = fmt.Sprint(a.Cost)
			}
			t.Row(q.Src, q.Dst, cost, strings.Join(a.Path, " "))
		}
	}))
}

func (d *drill) checkIn(out string) *check.Report {
	return must.Get(check.Run(filepath.Join(out, "history"), check.WithExports(filepath.Join(out, "export")), check.WithWorkload(d.w)))
}

// show has every controller give the tip to its readers.
func (d *drill) show() {
	for member := 1; member <= 7; member++ {
		d.add(controller(member), &history.Record_Shown{Shown: &history.Shown{Version: d.tip.Version()}})
	}
}
