package evidence_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAWriteWithBadTextInEveryFieldCanBeShown(t *testing.T) {
	const bad = "caf\xe9"
	end, list := &pb.ServiceEnd{Switch: bad, Port: bad}, func() []string { return []string{"good", bad} }
	w := evidence.Printable(&pb.Write{Operations: []*pb.Operation{{Remove: bad}, {Put: &pb.ServiceSpec{
		Name: bad, Prefix: bad, ToMac: bad, From: end, To: end,
		Constraints: &pb.ServiceConstraints{AvoidSwitches: list(), AvoidLinks: list(), AvoidDucts: list(), DiverseFrom: bad},
	}}}})
	if _, err := protojson.Marshal(w); err != nil || w.Operations[0].Remove != "caf\uFFFD" {
		t.Errorf("got %v, %v", w, err)
	}
}
