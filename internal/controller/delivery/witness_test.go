package delivery_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestEachSwitchIsAskedInTurnForItsCertificateOfAnotherBranchOfThisTerm(t *testing.T) {
	const switches = 6
	o := newOffice(t, switches)
	other, asked := o.Ring.Latest().Header, map[ident.Switch]int{}
	other.Root[0]++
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
