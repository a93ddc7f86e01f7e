package receipt_test

import (
	"bytes"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAProofThatWasNotDecodedGivesEveryFact(t *testing.T) {
	n := vt.New(t, vt.Ring(4, 2)).Boot().Connect()
	n.Commit(n.S[1].Report(vt.Set(vt.Flow(1, "e0")), vt.Set(vt.Flow(2, "e1"))))
	scope := &pb.RecordScope{Ports: &pb.PortSpan{}, Flows: &pb.FlowSpan{}, Enrolments: []uint32{2}, Standings: true, Floors: true}
	proof, kept := bytes.CutPrefix(receipt.AppendProof([]byte("kept"), n.View.Tree(), 1, scope), []byte("kept"))
	f, err := receipt.Verify(n.View.Root(), 1, scope, proof)
	if err != nil || !kept || f.Stream != n.View.Stream(1) || len(f.Ports) != 4 || len(f.Flows.Items) != 2 || len(f.Keys) != 1 || len(f.Wires) != 4 {
		t.Errorf("got %+v, %v", f, err)
	}
}
