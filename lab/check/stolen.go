package check

import (
	"slices"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// admitCounterfeits takes the reports that liars signed with a key that a fault gave them. Those are
// true evidence, since no controller can tell them from the switch's own. No other report of a controller is.
func (c *checker) admitCounterfeits() {
	for _, f := range c.record.files {
		for _, report := range f.reports {
			var r pb.Report
			_, body, err := splitSigned(report.entry)
			if err == nil && r.UnmarshalVTUnsafe(body) == nil && c.stole(f.Name, r.Switch) {
				c.record.reports[report.id] = report.entry
				c.count("reports signed with a stolen key", 1)
			}
		}
	}
}

func (c *checker) stole(controller string, sw uint32) bool {
	return slices.ContainsFunc(c.record.faults[controller], func(rec *history.Record) bool {
		lie, err := workload.ParseLie(rec.GetFault().Arg)
		stolen, enrolled := c.model.plan.named[lie.Stolen]
		return err == nil && enrolled && stolen == sw
	})
}
