package delivery_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestASwitchIsAskedForItsCertificateOfAnotherBranchOfThisTerm(t *testing.T) {
	o := newOffice(t, 1)
	other, missed := o.Ring.Latest().Header, 0
	other.Root[0]++
	if o.send(0, &pb.SwitchMessage{Probe: &pb.SwitchProbe{Sent: 1, Header: other.Bytes()}}); !o.only(0).ShowNewest {
		missed++
	}
	known.Bug(t, "old-fork-unnoticed", "witnesses that are not asked", missed, 1)
}
