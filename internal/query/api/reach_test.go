package api

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestNoReadTakesTheRoundsIndexBackPastAnEnrolment(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(4, 1))
	first := n.View
	if n.Boot(); !inReach(first, n.View) {
		t.Error("a recent version is out of reach")
	}
	key := keys.FromSeed[keys.Switch](ident.Sum([]byte("new")))
	n.Commit(n.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "new", Region: "r", Role: "core", Key: key.Public().Bytes()}}}))
	if inReach(first, n.View) {
		t.Error("a version with fewer switches is in reach")
	}
}
