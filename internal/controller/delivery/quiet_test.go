package delivery_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The switches send nothing more, and their carrier saves the reports but gives no receipt.
func TestAStaleControllerQuietsACrowdAndThenDoesAllThatItsRetriesWould(t *testing.T) {
	const crowd = 5000
	const own, lapses, other = crowd, crowd + 1, crowd + 2
	o := newOffice(t, crowd+3)
	o.stale = true
	o.run(tick)
	for sw := range ident.Switch(crowd) {
		o.retry(sw, 2, self, 3)
	}
	o.report(own, 0, self, 2, 3)
	o.report(lapses, 0, 2, self, 3)
	o.report(other, 0, 2, self, 3)
	for _, sw := range []ident.Switch{own, lapses, other} {
		if quiet := o.only(sw).RetryAfterMs; quiet < 4500 {
			t.Fatalf("switch %d is asked for %d ms of quiet", sw, quiet)
		}
		o.show(sw)
	}
	o.run(3 * time.Second)
	for sw := range ident.Switch(crowd + 3) {
		if sw != own && sw != lapses {
			must.Pass(t, o.Submit(o.sign(sw, sw, 1, 0)))
		}
	}
	o.stale = false
	o.run(tick)
	o.save(1)
	o.wantReceipt(own)
	o.wantNothing(other)
	o.run(time.Second)
	o.wantReceipt(other)
	if m := o.only(lapses); m.Credit == 0 || m.RetryAfterMs > 0 || len(m.Receipt) > 0 {
		t.Errorf("a quiet switch that was last told of no credit is sent %v", m)
	}
	o.wantNothing(own)
	o.wantSubmitted(1)
	o.save(1)
	o.wantReceipt(lapses)
}

func TestAStandbySeesToAPatientSwitchsReportUnaskedAndGivesNoNeedlessReceipt(t *testing.T) {
	o := newOffice(t, 2)
	for sw := range ident.Switch(2) {
		o.send(sw, &pb.SwitchMessage{Reports: [][]byte{o.sign(sw, sw, 1, 0)}, Order: []uint32{2, self}, Patient: true})
		o.show(sw)
	}
	o.run(200 * time.Millisecond)
	o.wantSubmitted(0)
	must.Pass(t, o.Submit(o.sign(1, 1, 1, 0)))
	o.run(60 * time.Millisecond)
	o.wantSubmitted(1)
	o.save(1)
	o.wantReceipt(0)
	o.wantNothing(1)
}

// The controller reads its messages so late that a standby's copy of its own report is all but saved.
func TestAReportThatAnotherLaneSavedDoesNotMakeASlowControllerSeemQuick(t *testing.T) {
	const crowd = 40
	const other, copied = crowd, crowd + 2
	o := newOffice(t, crowd+3)
	for sw := range ident.Switch(crowd) {
		o.report(sw, 0)
	}
	o.report(other, 0, 2, self)
	o.show(other)
	o.run(300 * time.Millisecond)
	o.save(1)
	o.submitted = nil
	o.report(copied, 0)
	o.show(copied)
	o.save(1)
	o.retry(other, 2, self)
	o.wantSubmitted(0)
}
