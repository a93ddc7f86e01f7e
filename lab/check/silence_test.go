package check_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
)

// hush lets minutes pass in which only every third switch is heard, with an outage among them.
func (d *drill) hush() {
	for _, seconds := range []int{1, 50, 50, 600, 50, 50, 40, 50, 50, 50, 3} {
		d.wait(time.Duration(seconds) * time.Second)
		var reports [][]byte
		for sw := 0; sw < len(d.positions); sw += 3 {
			reports = append(reports, d.report(sw))
		}
		d.commit(reports...)
		d.ask(d.w.Queries[:20]...)
	}
}

func TestCheckerAgreesOnSilentSwitches(t *testing.T) {
	d := smallDrill(t, 1, 1)
	d.hush()
	d.commit(d.report(1))
	d.ask(d.w.Queries...)
	d.expectClean(d.checkIn(d.write()))
}

func TestCheckerCatchesRoutesThatIgnoreSilence(t *testing.T) {
	d := smallDrill(t, 1, 1)
	var before []*history.Read
	for _, q := range d.w.Queries {
		before = append(before, d.answer(q))
	}
	d.hush()
	root := d.view.Root()
	for _, a := range before[20:] {
		a.Version, a.Root, a.Asked = d.view.Version(), root[:], d.now
		d.give(a)
	}
	if report := d.checkIn(d.write()); !strings.Contains(report.String(), "vouched") {
		t.Errorf("got %v", report)
	}
}

func TestCheckerAgreesOnTheRollCall(t *testing.T) {
	d := smallDrill(t, 1, 1)
	d.hush()
	for _, seconds := range slices.Concat([]int{1}, slices.Repeat([]int{9}, 12), []int{30}, slices.Repeat([]int{3, 16}, 10)) {
		d.wait(time.Duration(seconds) * time.Second)
		d.commit(d.report(0), d.report(1+seconds%5))
		d.ask(d.w.Queries[:5]...)
	}
	d.expectClean(d.checkIn(d.write()))
}

func TestCheckerAgreesOnARollCallThatKeepsBreaking(t *testing.T) {
	d := smallDrill(t, 1, 1)
	d.hush()
	for _, seconds := range slices.Concat([]int{1, 40, 70}, slices.Repeat([]int{40}, 9)) {
		d.wait(time.Duration(seconds) * time.Second)
		d.commit(d.report(0))
		d.ask(d.w.Queries[:5]...)
	}
	d.expectClean(d.checkIn(d.write()))
}
