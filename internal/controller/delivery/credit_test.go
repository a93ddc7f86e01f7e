package delivery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Each switch always has more to say, and the log takes 6,000 reports a second.
func TestAStandingOverloadsQueueMovesToTheSwitches(t *testing.T) {
	const switches, perTick = 3000, 60
	o := newOffice(t, switches)
	saved := make([]uint64, switches)
	for sw := range ident.Switch(switches) {
		o.report(sw, 0)
	}
	o.wantSubmitted(switches)
	for passed := time.Duration(0); passed < 2500*time.Millisecond; passed += tick {
		if queue := len(o.submitted); queue < perTick || passed > time.Second && queue > 15*perTick {
			t.Fatalf("after %v the log's queue is %d reports", passed, queue)
		}
		o.save(perTick)
		for sw := range ident.Switch(switches) {
			for _, m := range o.heard(sw) {
				if m.Receipt != nil {
					saved[sw]++
				}
				if m.Credit > 0 {
					o.report(sw, saved[sw])
				} else {
					o.send(sw, &pb.SwitchMessage{Backlog: 20})
				}
			}
		}
	}
	if least, most := slices.Min(saved), slices.Max(saved); most > least+2 {
		t.Errorf("switches had from %d to %d turns", least, most)
	}
}

func TestTablesTakeTurnsAndLeaveRoomForLinks(t *testing.T) {
	const switches, table = 100, 100_000
	o := newOffice(t, switches+1)
	granted := func() (list []ident.Switch) {
		for sw := range ident.Switch(switches) {
			if slices.ContainsFunc(o.heard(sw), func(m *pb.HomeMessage) bool { return m.Credit >= table }) {
				list = append(list, sw)
			}
		}
		return list
	}
	for sw := range ident.Switch(switches) {
		o.send(sw, &pb.SwitchMessage{Backlog: table})
	}
	if first := granted(); !slices.Equal(first, []ident.Switch{0, 1, 2, 3}) {
		t.Fatalf("the first turns go to %v", first)
	}
	o.report(switches, 0)
	if o.save(1); o.wantReceipt(switches).Credit != receipt.RestingCredit {
		t.Fatal("the tables take the credit of small reports")
	}
	// Those switches never send their tables.
	if o.run(1300 * time.Millisecond); !slices.Equal(granted(), []ident.Switch{4, 5, 6, 7}) {
		t.Fatal("the turns do not pass on in order")
	}
}

func TestOneSwitchCannotTakeAllTheCredit(t *testing.T) {
	o := newOffice(t, 3)
	for seq := range uint64(200) {
		o.report(0, seq+5) // These follow a gap, and never commit.
		o.send(0, &pb.SwitchMessage{Backlog: 1 << 30})
	}
	if o.send(2, &pb.SwitchMessage{Backlog: 100_000}); o.only(2).Credit < 100_000 {
		t.Fatal("another switch has to wait")
	}
}

// A switch only estimates its backlog, and tells its standbys of it too.
func TestNoRoomIsKeptForWhatWillNotCome(t *testing.T) {
	const switches, table = 100, 100_000
	o := newOffice(t, 2*switches)
	for sw := range ident.Switch(switches) {
		other := switches + sw
		o.send(other, &pb.SwitchMessage{Backlog: table, Reports: [][]byte{o.sign(other, other, 1, 0)}, Order: []uint32{2, self}})
		o.wantNothing(other)
		if o.send(sw, &pb.SwitchMessage{Backlog: table}); o.only(sw).Credit < table {
			t.Fatalf("switch %d has to wait", sw)
		}
		o.report(sw, 0)
	}
}

// With two controllers down a national commit takes 200 ms, and more while they restart. One home then has half of the storm.
func TestSlowCommitsWithinThePromisedRateCostNoCredit(t *testing.T) {
	const perTick, ticks, commit = 80, 100, 24
	o := newOffice(t, perTick*ticks)
	must.Pass(t, o.Change(&pb.PlanEdit{Promise: plan.WirePromiseAcross(500*time.Millisecond, 20_000, 60*time.Millisecond)}))
	for i := range ticks {
		for sw := range perTick {
			o.report(ident.Switch(i*perTick+sw), 0)
		}
		if i < commit {
			o.run(tick)
		} else if o.save(perTick); o.wantReceipt(ident.Switch((i-commit)*perTick)).Credit == 0 {
			t.Fatalf("there is no credit after %v", time.Duration(i)*tick)
		}
	}
}
