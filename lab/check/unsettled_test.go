package check_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/workload"
)

func (d *drill) reach(stage history.Stage) {
	d.add(switchFile, &history.Record_Milestone{Milestone: &history.Milestone{Stage: stage}})
}

// exportEarly exports the view, lets the log go on, and returns the folder with the whole history.
func (d *drill) exportEarly(later func()) string {
	early, version := d.write(), d.view.Version()
	later()
	out := d.write()
	must.Get(0, os.RemoveAll(filepath.Join(out, "export")))
	must.Get(0, os.Rename(filepath.Join(early, "export"), filepath.Join(out, "export")))
	must.Get(0, os.WriteFile(filepath.Join(out, "export", "c1", "version"), fmt.Appendln(nil, version), 0o600))
	return out
}

func TestAnExportInABacklogGetsOneVerdictThatSaysSo(t *testing.T) {
	for verdict, settles := range map[string]bool{"had not settled when the drill ended": false, "the switches settled only at version": true} {
		d := smallDrill(t, 1, 1)
		d.reach(history.Stage_STAGE_STARTED)
		var backlog [][]byte
		for _, f := range d.w.Flows[:50] {
			e := workload.Event{Kind: workload.FlowAdd, Switch: f.Switch, Prefix: f.Prefix, Port: "new"}
			d.w.Events, backlog = append(d.w.Events, e), append(backlog, d.reports(e)...)
		}
		report := d.checkIn(d.exportEarly(func() {
			if d.commit(backlog[:25]...); settles {
				d.commit(backlog[25:]...)
				d.reach(history.Stage_STAGE_SETTLED)
			}
		}))
		if len(report.Violations) != 1 || !strings.Contains(report.Violations[0], verdict) {
			t.Errorf("want only %q, got %q", verdict, report.Violations)
		}
	}
}

func TestReportsAfterTheExportAreNotHeldAgainstIt(t *testing.T) {
	d := smallDrill(t, 1, 1)
	d.reach(history.Stage_STAGE_STARTED)
	d.reach(history.Stage_STAGE_SETTLED)
	report := d.checkIn(d.exportEarly(func() { d.commit(d.reportDown(0, 0), d.reportDown(1, 0)) }))
	if d.expectClean(report); report.Checked["links as the workload leaves them"] == 0 {
		t.Error("the final state went unchecked")
	}
}
