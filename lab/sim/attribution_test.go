package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// dock is a cluster in which the test fills the last controller's lane, and the second is the witness.
type dock struct {
	scene
	sender, witness *Node
	tip             lanes.Position
	// replay is a report that committed after the version before, which is some seconds old.
	replay []byte
	before cert.Header
	// blamed and doubted count what the witness has recorded against the sender.
	blamed, doubted int
}

func newDock(t *testing.T) *dock {
	t.Helper()
	d := &dock{scene: stage(t, Config{Seed: 1})}
	d.sender, d.witness = d.Nodes[6], d.Nodes[1]
	d.sender.Faulty = true
	// Its own batches reach nobody, so its lane is empty.
	d.Network.Filter = func(from, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if from == d.sender && m.GetLane() != nil {
			return nil
		}
		return m
	}
	d.boot()
	d.before = d.Oracle.Top.Header
	d.Switches[0].Report()
	d.replay = d.Switches[0].pending[0].Raw
	d.run(3 * time.Second)
	d.witness.Watch = func(e *replica.Effects) {
		for _, o := range e.Offences {
			if o.Doubtful {
				d.doubted++
			} else {
				d.blamed++
			}
		}
	}
	return d
}

// next returns a signed batch that follows the last, and names the version and root of a header.
func (d *dock) next(under cert.Header, length evidence.Work, entries ...[]byte) *pb.PeerMessage {
	b := d.sender.Signer.SignBatch(&pb.Batch{Version: under.Height, Root: under.Root[:], Stamp: &pb.Stamp{}, Entries: entries}, cert.EntryIDs(entries))
	id := lanes.ID{Owner: d.sender.Signer.ID, From: d.tip, Length: length, Digest: lanes.Digest(b, length)}
	d.tip = id.To()
	return lanes.BatchMessage(1, 1, id, b)
}

func (d *dock) deliver(m *pb.PeerMessage) {
	for _, n := range d.Nodes[:6] {
		n.Deliver(replica.Received{From: d.sender.Signer.ID, Message: m})
	}
}

func (d *dock) send(under cert.Header, length evidence.Work, entries ...[]byte) {
	d.deliver(d.next(under, length, entries...))
}

func (d *dock) shunned() bool { return slices.Contains(d.witness.Status.Unable, d.sender.Signer.ID) }

// falseChange returns a change that follows the plan in force, with a false signature.
func (d *dock) falseChange() []byte {
	c := must.Get(d.Cluster.Sign(d.Oracle.Top.View.Plan(), &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}}))
	c.Signatures[0].Signature = c.Signatures[1].Signature
	return c.Entry()
}

func TestAReplayUnderAnInventedRootIsAnOffence(t *testing.T) {
	t.Parallel()
	for name, invent := range map[string]func(*cert.Header){
		"another root":    func(h *cert.Header) { h.Root = ident.Sum(nil) },
		"a later version": func(h *cert.Header) { h.Height += 1000 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDock(t)
			under := d.Oracle.Top.Header
			invent(&under)
			provable := under.Root == d.Oracle.Top.Header.Root
			d.send(under, lanes.BatchLength, d.replay)
			d.run(promise)
			// A true root proves the replay, whatever version the batch gives it, and a conviction ends the fine.
			convicted := d.witness.Head.View.Standing(d.sender.Signer.ID).Convicted
			if d.blamed != 1 || convicted != provable || d.shunned() == provable {
				t.Errorf("it is blamed %d times, doubted %d times, convicted: %t, shunned: %t", d.blamed, d.doubted, convicted, d.shunned())
			}
		})
	}
}

func TestAFalseProofIsAnOffenceUnderAnOldRoot(t *testing.T) {
	t.Parallel()
	d := newDock(t)
	d.Operators.Change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}}) // So the old root has another plan.
	d.run(promise)
	vote := func(block byte) *pb.Vote {
		hash := ident.Hash{block}
		v := d.sender.Signer.SignVote(&pb.Vote{Kind: cert.Prepare, Epoch: 1, Roster: d.Oracle.Roster().Hash[:], Term: 1, Height: 1, Block: hash[:], Stamp: &pb.Stamp{}})
		v.Member = 3
		return v
	}
	d.send(d.before, lanes.BatchLength, accuse.DoubleVote(vote(1), vote(2)).Raw)
	if d.run(promise); d.blamed != 1 {
		t.Errorf("it is blamed %d times, and doubted %d times", d.blamed, d.doubted)
	}
}

func TestALieTooLongForAProofIsStillAnOffence(t *testing.T) {
	t.Parallel()
	d := newDock(t)
	d.send(d.before, lanes.BatchLength, make([]byte, accuse.MaxProofSize))
	if d.run(promise); d.blamed != 1 || !d.shunned() {
		t.Errorf("it is blamed %d times, and doubted %d times", d.blamed, d.doubted)
	}
}

func TestFalsePlanChangesUnderAnOldRootArePaidFor(t *testing.T) {
	t.Parallel()
	d := newDock(t)
	d.send(d.before, lanes.BlockLength, d.falseChange())
	d.send(d.before, lanes.BlockLength, d.falseChange())
	if d.run(100 * time.Millisecond); d.doubted != 2 || d.shunned() {
		t.Fatalf("two, which an honest home can send, are doubted %d times, or cost it its hearing", d.doubted)
	}
	for range 20 {
		d.send(d.before, lanes.BlockLength, d.falseChange())
		if d.run(100 * time.Millisecond); d.shunned() {
			return
		}
	}
	t.Errorf("%d were checked for nothing, and their sender is still heard", d.doubted)
}

// An honest home that was paused as it sent the batch sends these same bytes, at this same time.
func TestAReplayUnderATrueOldRootIsRefusedAndCountedAsDoubtful(t *testing.T) {
	t.Parallel()
	d := newDock(t)
	top := d.Oracle.Reports
	d.send(d.before, lanes.BatchLength, d.replay)
	if d.run(promise); d.blamed != 0 || d.doubted != 1 || d.Oracle.Reports != top {
		t.Errorf("it is blamed %d times and doubted %d times, and %d reports commit", d.blamed, d.doubted, d.Oracle.Reports-top)
	}
}

// The liar has made the next block, and so knows its root before the witness does. It signs nothing, so there is no proof.
func TestAnUnsignedReplayUnderTheNextRootIsRecorded(t *testing.T) {
	t.Parallel()
	d := newDock(t)
	d.Network.Impose(Rule{Kinds: Commits | Certificates, To: []*Node{d.witness}, For: 200 * time.Millisecond, Hold: true})
	d.run(100 * time.Millisecond)
	d.await("the witness lacks a version", 60*time.Millisecond, func() bool { return d.witness.Head.Header.Height < d.Oracle.Top.Header.Height })
	const batches = 2
	for range batches {
		top := d.Oracle.Top.Header
		b := &pb.Batch{Member: uint32(d.sender.Signer.ID), Version: top.Height, Root: top.Root[:], Stamp: &pb.Stamp{}, Entries: [][]byte{d.replay}, Signature: d.sender.Signer.SignHeader(nil)}
		id := lanes.ID{Owner: d.sender.Signer.ID, From: d.tip, Length: lanes.BatchLength, Digest: lanes.Digest(b, lanes.BatchLength)}
		d.tip = id.To()
		d.witness.Deliver(replica.Received{From: d.sender.Signer.ID, Message: lanes.BatchMessage(1, 1, id, b)})
	}
	if d.run(promise); d.blamed+d.doubted != batches {
		t.Errorf("it is blamed %d times, and doubted %d times", d.blamed, d.doubted)
	}
}
