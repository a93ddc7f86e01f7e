package read

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestADrainsEndIsShownWhole(t *testing.T) {
	const drained = "drained until 2027-01-09T06:24:59Z"
	link := &pb.LinkDifference{Before: &pb.LinkInfo{Why: drained + ": optics"}, After: &pb.LinkInfo{Usable: true}}
	if got := describeDifference(&pb.Difference{Kind: &pb.Difference_Link{Link: link}}); !strings.Contains(got, drained+", now") {
		t.Error(got)
	}
}
