package intake

import (
	"errors"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/lab/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A voter times a switch's next boot whatever else the leader was sent, so the leader must propose it at once.
func TestAnOverdueBootIsNeitherCrowdedOutNorKeptWaitingByItsSwitch(t *testing.T) {
	for name, skipped := range map[string]int{"reports behind a gap": 1, "reports that can commit": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 4, 5000, true)
			for i := range skipped + 2*streamReports {
				if e := f.report(0, 100); i >= skipped {
					must.Pass(t, f.receive(7, true, e))
				}
			}
			f.verify()
			boot := f.net.S[0].Boot()
			must.Pass(t, f.receive(2, true, boot))
			f.verify()
			const limit = 8 * evidence.ReportWork
			if !slices.ContainsFunc(slices.Concat(f.commit(limit), f.commit(limit)), func(it *Item) bool { return it.ID == boot.ID }) {
				t.Error("the boot is not in the next two blocks")
			}
			f.assertEmpty()
		})
	}
}

func TestOnlyABlocksEntriesHoldUpAVote(t *testing.T) {
	f := newFixture(t, 4, 5000, false)
	must.Pass(t, f.receive(7, true, f.report(0, 1)))
	if jobs, _ := f.Jobs(f.now, gather); len(jobs) != 1 || jobs[0].Urgent {
		t.Errorf("want one job at once that is not urgent, got %v", jobs)
	}
}

func TestAPeerHasOneRejoinVerifiedAtATime(t *testing.T) {
	f := newFixture(t, 4, 5000, false)
	from := f.view.Standing(3).Incarnation
	rejoin := func(n uint64) *evidence.Entry {
		return must.Get(evidence.Parse(evidence.SignRejoin(f.net.Plan.Cluster(), f.net.Controllers[2], &pb.Rejoin{Member: 3, Replaces: from, Incarnation: from + n})))
	}
	must.Pass(t, f.receive(3, true, rejoin(1)))
	if err := f.receive(3, true, rejoin(2)); !errors.Is(err, ErrFull) {
		t.Errorf("its rival got %v", err)
	}
	must.Pass(t, f.receive(2, true, rejoin(3)))
	if f.verify(); f.checked != 2 || f.Len() != 1 {
		t.Errorf("%d were verified, and %d are held", f.checked, f.Len())
	}
}
