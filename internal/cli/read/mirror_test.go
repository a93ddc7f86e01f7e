package read

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestADifferenceSaysWhatDiffers(t *testing.T) {
	spec := &pb.ServiceSpec{Name: "pay", Prefix: "10.0.0.0/8", From: &pb.ServiceEnd{Switch: "a"}, To: &pb.ServiceEnd{Switch: "b"}}
	service := func(d *pb.ServiceDifference) *pb.Difference {
		d.Before, d.After = spec, spec
		return &pb.Difference{Kind: &pb.Difference_Service{Service: d}}
	}
	for want, d := range map[string]*pb.Difference{
		"traffic)$":                   service(&pb.ServiceDifference{Displaced: true}),
		"traffic), now":               service(&pb.ServiceDifference{WasDisplaced: true}),
		"now the same at revision 7$": service(&pb.ServiceDifference{Revision: 7}),
		`was down (cost "1"), now down (cost "2")$`: {Kind: &pb.Difference_Link{Link: &pb.LinkDifference{
			Before: &pb.LinkInfo{Why: "down", Cost: 1}, After: &pb.LinkInfo{Why: "down", Cost: 2},
		}}},
	} {
		if got := describeDifference(d); !strings.Contains(got+"$", want) {
			t.Errorf("%q lacks %q", got, want)
		}
	}
}
