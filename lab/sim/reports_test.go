package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestRivalReportsBlameNobody(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 6}).boot()
	complaints := s.sent(Complaints, nil)
	for _, sw := range s.Switches {
		for i, home := range sw.Homes() {
			e := sw.sign(flowReport(uint32(i), 1), evidence.Position{Boot: 1, Seq: 1}) //nolint:gosec // There are three homes.
			s.Oracle.Signed(e)
			home.Deliver(replica.Submitted{Entry: e})
		}
	}
	before := s.Oracle.Reports
	s.run(time.Second)
	if got := s.Oracle.Reports - before; got != len(s.Switches) || *complaints > 0 {
		t.Errorf("%d reports of %d switches committed, with %d complaints", got, len(s.Switches), *complaints)
	}
	if !every(s.Nodes, func(n *Node) bool { return n.Status.Pending == 0 }) {
		t.Error("a rival is still held:", s.Summary())
	}
}

func TestCopiesFireNoTimer(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 7}).boot()
	alarms := s.sent(Complaints, nil)
	sw := s.Switches[0]
	sw.Report()
	for e := sw.pending[0].Entry; s.Now() < time.Second; s.run(3 * time.Millisecond) {
		for _, n := range s.Nodes {
			n.Deliver(replica.Submitted{Entry: e})
		}
	}
	if !s.Saved() || *alarms > 0 {
		t.Errorf("saved is %t, after %d complaints", s.Saved(), *alarms)
	}
}

func TestTwoStolenKeysCannotOpenAShortCut(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	a, b := s.Switches[0], s.Switches[3]
	statement, _ := (&pb.LinkStatement{Low: a.end("short-cut"), High: b.end("short-cut"), Cost: 1}).MarshalVT()
	up := &pb.LinkUp{Statement: statement, Countersignature: evidence.Countersign(s.Cluster.Plan.Cluster(), b.key, statement)}
	a.offer(&pb.Report{Observations: []*pb.Observation{{Kind: &pb.Observation_LinkUp{LinkUp: up}}}})
	s.await("the report is saved", 100*time.Millisecond, s.Saved)
	if s.Oracle.Top.View.NumQuarantined() != 1 {
		t.Error("the link is not quarantined")
	}
}

// Disks this slow cannot sync a new leader's window within the deadline, which is not the leader's fault.
func TestOverloadOfVerySlowDisksKeepsTheRate(t *testing.T) {
	t.Parallel()
	const capacity, seconds, flows = 1000, 2, 128
	s := stage(t, Config{Seed: 1, Controllers: 4, Switches: 150, Agents: true}).boot()
	for _, n := range s.Nodes {
		n.DiskRate = capacity * len(s.Switches[0].sign(flowReport(0, flows), evidence.Position{Boot: 1, Seq: 1}).Raw)
	}
	for range seconds * 500 {
		for range 3 * capacity / 500 {
			sw := pick(s.World, s.Switches)
			sw.ReportFlows(uint32(len(sw.flows)), flows) //nolint:gosec // They are thousands.
		}
		s.run(2 * time.Millisecond)
	}
	var saved int64
	for _, sw := range s.Switches {
		saved += s.Oracle.Top.View.Stream(sw.ID).Flows
	}
	rate := saved / flows / seconds
	if t.Logf("%d a second: %+v", rate, s.Traffic); rate < capacity*3/4 {
		t.Error("the rate collapsed")
	}
	s.wantTerm(1)
}

// The disks set the capacity, in reports a second. Switches that heed no credit offer three times that,
// until their windows are full.
func TestOverloadIsPushedBack(t *testing.T) {
	t.Parallel()
	const capacity, seconds, flows = 2000, 2, 128
	s := stage(t, Config{Seed: 1, Controllers: 4, Switches: 150}).boot()
	size, busy, most := len(s.Switches[0].sign(flowReport(0, flows), evidence.Position{Boot: 1, Seq: 1}).Raw), 0, 0
	for _, n := range s.Nodes {
		n.DiskRate = capacity * size
		n.Watch = func(e *replica.Effects) {
			most = max(most, e.Status.Pending)
			for _, r := range e.Refusals {
				if errors.Is(r.Err, replica.ErrBusy) {
					busy++
				}
			}
		}
	}
	before, waiting := s.Oracle.Reports, 0
	for range seconds * 500 {
		for range 3 * capacity / 500 {
			pick(s.World, s.Switches).ReportFlows(0, flows)
		}
		s.run(2 * time.Millisecond)
	}
	for _, sw := range s.Switches {
		waiting += sw.Pending()
	}
	rate := (s.Oracle.Reports - before) / seconds
	t.Logf("%d a second, %d waiting, at most %d held, %d refusals, term %d", rate, waiting, most, busy, s.Oracle.Top.Header.Term)
	if busy == 0 || most > waiting*2/3 || rate < capacity*3/4 {
		t.Error("the overload was not pushed back, or the rate collapsed")
	}
	s.wantTerm(1)
}
