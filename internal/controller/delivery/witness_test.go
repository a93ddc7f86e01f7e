package delivery_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestEachSwitchIsAskedInTurnForACertificateOfThisTermThatMayBeOfAnotherBranch(t *testing.T) {
	const switches = 6
	o := newOffice(t, switches)
	other, asked := o.Ring.Latest().Header, map[ident.Switch]int{}
	other.Height += 1 << 20 // The controller has no header to hold it against.
	for second := range switches {
		for sw := range ident.Switch(switches) {
			if o.send(sw, &pb.SwitchMessage{Probe: &pb.SwitchProbe{Sent: 1, Header: other.Bytes()}}); o.only(sw).ShowNewest {
				asked[sw]++
			}
		}
		if len(asked) > second+o.core.Shards() {
			t.Fatalf("%d switches were asked in %d s", len(asked), second)
		}
		o.run(time.Second)
	}
	for sw := range ident.Switch(switches) {
		if asked[sw] != 1 {
			t.Errorf("switch %d was asked %d times", sw, asked[sw])
		}
	}
}

func TestEverySwitchThatNamesAnotherBranchIsAskedAtOnce(t *testing.T) {
	const switches = 20
	o := newOffice(t, switches)
	other := o.Ring.Latest().Header
	other.Root[0]++
	o.report(0, 0)
	o.save(1)
	o.run(time.Second)
	o.heard(0)
	for sw := range ident.Switch(switches) {
		if o.send(sw, &pb.SwitchMessage{Probe: &pb.SwitchProbe{Sent: 1, Header: other.Bytes()}}); !o.only(sw).ShowNewest {
			t.Fatalf("switch %d is not asked", sw)
		}
	}
}

func TestASwitchInAnUnknownEpochIsAskedForItsChanges(t *testing.T) {
	o := newOffice(t, 1)
	later := o.Ring.Latest().Header
	later.Epoch++
	o.send(0, &pb.SwitchMessage{Probe: &pb.SwitchProbe{Sent: 1, Header: later.Bytes(), Roster: make([]byte, 32)}})
	if since := o.only(0).GetTestifySince(); since != 1 {
		t.Errorf("it is asked for those since epoch %d", since)
	}
}
