package replica

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	history "github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var update = flag.Bool("update", false, "rewrite the transcripts in testdata")

// record starts a transcript just after a block, and compares it with the file of that name when the test ends.
func record(t *testing.T, name string, n int, story string) *cluster {
	t.Parallel()
	c := newCluster(t, n, 2)
	height := c.member(1).head.Header.Height
	c.await("a block", func() bool { return c.member(1).head.Header.Height > height })
	c.run(hop)
	c.script, c.zero = new(strings.Builder), c.now
	fmt.Fprintf(c.script, "# %s\n# There are %d controllers, and c1 leads. A message takes %v and a sync %v. Times are in ms. Pings, and word of what is on disk, are left out.\n\n",
		story, n, hop, syncTime)
	t.Cleanup(func() {
		path := filepath.Join("testdata", name+".txt")
		if *update {
			must.Pass(t, os.WriteFile(path, []byte(c.script.String()), 0o644))
		}
		if got := c.script.String(); got != string(must.Get(os.ReadFile(path))) {
			t.Errorf("the transcript is not that in %s; -update rewrites it:\n%s", path, got)
		}
	})
	return c
}

func (c *cluster) say(format string, args ...any) {
	if c.script != nil {
		fmt.Fprintf(c.script, "%6.1f  %s\n", float64(c.now-c.zero)/float64(ms), fmt.Sprintf(format, args...))
	}
}

func (c *cluster) narrate(m *member, e *Effects) {
	if c.script == nil {
		return
	}
	s := &e.Status
	for _, o := range e.Offences {
		c.say("c%d holds against c%d: %v", m.id, o.Member, o.Err)
	}
	for _, commit := range e.Commits {
		if len(commit.Blocks) > 0 {
			c.say("c%d commits block %d with %d entries", m.id, commit.Head.Header.Height, len(commit.Blocks[0].Entries))
		}
	}
	if n := len(e.Saved); n > 0 {
		c.say("c%d gives receipts for block %d", m.id, e.Saved[n-1].Head.Header.Height)
	}
	if n := len(e.Shown); n > 0 {
		c.say("c%d shows block %d", m.id, e.Shown[n-1].Head.Header.Height)
	}
	if s.Complaint != "" && s.Complaint != m.last.Complaint {
		c.say("c%d doubts: %s", m.id, s.Complaint)
	}
	if s.Phase != m.last.Phase {
		c.say("c%d is %s", m.id, s.Phase)
	}
	for _, envelope := range e.Send {
		if text := describe(s.Lineage.Roster(), m.id, envelope.Message); text != "" {
			to := "all"
			if len(envelope.To) < s.Lineage.Roster().N()-1 {
				to = strings.ReplaceAll(strings.Trim(fmt.Sprint(envelope.To), "[]"), " ", ",c")
				to = "c" + to
			}
			c.say("c%d -> %s: %s", m.id, to, text)
		}
	}
}

func describe(roster *cert.Roster, from ident.Member, m *pb.PeerMessage) string {
	switch k := m.Kind.(type) {
	case *pb.PeerMessage_Lane:
		return describeLane(roster, from, k.Lane)
	case *pb.PeerMessage_Vote:
		if k.Vote.Kind == cert.Complaint {
			return fmt.Sprint("complaint about term ", k.Vote.Term)
		}
		return fmt.Sprintf("%s block %d", strings.ToLower(strings.TrimPrefix(k.Vote.Kind.String(), "VOTE_KIND_")), k.Vote.Height)
	case *pb.PeerMessage_Handover:
		return fmt.Sprintf("handover for term %d, with the lock of block %d", k.Handover.Vote.Term, k.Handover.Vote.Height)
	case *pb.PeerMessage_TermEnd:
		return fmt.Sprintf("term %d has ended", k.TermEnd.Term)
	case *pb.PeerMessage_Certificate:
		return fmt.Sprint("certificate of block ", must.Get(cert.ParseHeader(k.Certificate.Header)).Height)
	case *pb.PeerMessage_Block:
		return fmt.Sprint("block ", must.Get(cert.ParseHeader(k.Block.Header)).Height)
	case *pb.PeerMessage_Ping, *pb.PeerMessage_Stored, *pb.PeerMessage_Pong:
		return ""
	}
	kind := m.ProtoReflect().WhichOneof(m.ProtoReflect().Descriptor().Oneofs().Get(0))
	return strings.ReplaceAll(string(kind.Name()), "_", " ")
}

func describeLane(roster *cert.Roster, from ident.Member, m *pb.LaneMessage) string {
	switch k := m.Kind.(type) {
	case *pb.LaneMessage_Batch:
		if k.Batch.Batch == nil {
			return "batch" + names(must.Get(lanes.ParseIDs(k.Batch.Id))) + ", as in the term before"
		}
		return fmt.Sprintf("batch%s with %d entries", names(must.Get(lanes.ParseIDs(k.Batch.Id))), len(k.Batch.Batch.Entries))
	case *pb.LaneMessage_Acks:
		return "ack" + names(must.Get(lanes.ParseIDs(slices.Concat(k.Acks.Held, k.Acks.Echoed))))
	case *pb.LaneMessage_Fetch:
		return "fetch" + names(must.Get(lanes.ParseIDs(k.Fetch)))
	case *pb.LaneMessage_Rival:
		return fmt.Sprint("one of two rival cuts ", must.Get(lanes.ParseCut(roster, k.Rival.Cut)).Wire.Height)
	}
	cut := must.Get(lanes.ParseCut(roster, m.GetCut().Cut))
	switch {
	case from != roster.Leader(m.Term):
		return fmt.Sprint("ack cut ", cut.Wire.Height)
	case cut.Opens():
		return fmt.Sprintf("cut %d, which opens term %d", cut.Wire.Height, m.Term)
	case len(cut.Batches) == 0:
		return fmt.Sprintf("cut %d, empty", cut.Wire.Height)
	}
	return fmt.Sprintf("cut %d of%s, with %d enclosed", cut.Wire.Height, names(cut.Batches), len(m.GetCut().Enclosed))
}

// names calls the third batch of c2's lane c2.3.
func names(ids []lanes.ID) (text string) {
	for _, id := range ids {
		text += fmt.Sprintf(" c%d.%d", id.Owner, id.From.Count+1)
	}
	return text
}

func (c *cluster) report() {
	const home = 3
	c.say("a switch reports to c%d", home)
	c.submit(home, c.S[0].Report())
}

func (c *cluster) finish() {
	c.tb.Helper()
	c.await("the report is saved", c.saved)
}

func TestTranscriptOfANormalBlock(t *testing.T) {
	c := record(t, "normal", 4, "A report goes from its home to the leader, and then to everyone. Its batch is short, so the leader names it without waiting for acks.")
	c.report()
	c.finish()
}

func TestTranscriptOfALongBatch(t *testing.T) {
	c := record(t, "long-batch", 4, "A batch that is too long to enclose is named once it is due. The leader passes none of it on.")
	c.say("a switch reports 512 flows to c3")
	c.submit(3, c.S[0].Report(slices.Repeat([]*pb.Observation{viewtest.Clear()}, evidence.MaxObservations)...))
	c.finish()
}

func TestTranscriptOfASlowLeader(t *testing.T) {
	c := record(t, "slow-leader", 4, "The leader's cuts do not arrive. The batch is due, the clock runs out, and the next term takes it up.")
	c.intercept = func(from, _ ident.Member, m *pb.PeerMessage) *pb.PeerMessage {
		if from == 1 && m.GetLane().GetTerm() == 1 && m.GetLane().GetCut() != nil {
			return nil
		}
		return m
	}
	c.report()
	c.finish()
}

func TestTranscriptOfAnEquivocation(t *testing.T) {
	c := record(t, "equivocation", 4, "The leader gives c4 a cut with another time. The voters' acks expose it, and it is deposed and convicted.")
	c.intercept = func(from, to ident.Member, m *pb.PeerMessage) *pb.PeerMessage {
		if l := m.GetLane(); from == 1 && to == 4 && l.GetTerm() == 1 && l.GetCut() != nil {
			rival := must.Get(lanes.ParseCut(c.Plan.Roster(), l.GetCut().Cut)).Wire
			rival.Time++
			return lanes.CutMessage(l.Epoch, l.Term, lanes.SignCut(c.Signer(1), rival))
		}
		return m
	}
	c.report()
	c.await("c1 is convicted", func() bool { return c.member(2).convicted(1) })
	c.script.WriteString("\n")
	c.say("c1 is convicted")
}

func TestTranscriptOfARestartInMidVote(t *testing.T) {
	c := record(t, "restart", 4, "c2 is down for good. c4 loses power between its two votes for a block, and the block waits for it.")
	c.member(2).Replica = nil
	c.report()
	votes := c.member(4).last.Votes
	c.await("c4 prepares", func() bool { return c.member(4).last.Votes > votes })
	c.say("c4 loses power, and starts again")
	c.start(4)
	c.finish()
}

func TestTranscriptOfAChangeOfMembers(t *testing.T) {
	c := record(t, "members", 5, "The operators remove c5. A report that was sent too late for the old epoch commits in the new one.")
	roster := c.Plan.NextRoster()
	roster.Members = roster.Members[:4]
	c.say("the operators give c2 the change")
	c.submit(2, c.Change(&pb.PlanEdit{Roster: must.Get(roster.MarshalVT())}))
	c.run(2 * hop)
	c.report()
	c.await("c5 is out", func() bool { return c.member(5).last.Phase == Outside })
	c.member(5).Replica = nil
	c.finish()
}

func TestTranscriptOfARecovery(t *testing.T) {
	c := record(t, "recovery", 5, "c5 is lost. The operators give an order that removes it to c1, c2 and c3. c4 hears of it only after the first block.")
	c.member(5).Replica = nil
	signers, kept := history.Of(c.Cluster), c.member(1).head
	roster := c.Plan.NextRoster()
	roster.Members, roster.Terms = roster.Members[:4], &pb.RecoveryTerms{LossUntil: c.clock().UnixMicro()}
	order, _ := signers.Order(kept.View, roster)
	for _, m := range c.members[:3] {
		c.say("c%d starts with the order", m.id)
		m.log = append(m.log[:m.durable], &pb.Record{Kind: &pb.Record_Epoch{Epoch: order}})
		m.durable++
		c.start(m.id)
	}
	c.say("they wait %v for witnesses against the order, which is left out", CanvassTime)
	script := c.script
	c.script = nil
	c.run(CanvassTime - ms)
	c.script = script
	c.await("c4 votes in the new epoch", func() bool { return c.member(4).head.Header.Epoch == 2 && c.member(4).last.Phase == Voting })
}
