package view_test

import (
	"bytes"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func FuzzOnlyAnApplicationsOwnWriteVerifies(f *testing.F) {
	n := ring(f)
	a, b := n.Grant(&pb.PlanGrant{Name: "a"}), n.Grant(&pb.PlanGrant{Name: "b"})
	signed := a.Sign(atPort(put("x", "10.2.0.0/16", "s0", "s1"), "p", 7), ifRevision(remove("y"), 1))
	must.Pass(f, n.View.Verify([]*evidence.Entry{signed})[0])
	f.Add(signed.Raw)
	f.Add(evidence.SignWrite(n.Plan.Cluster(), b.Secret, signed.Write))
	f.Add(evidence.SignWrite([32]byte{1}, a.Secret, signed.Write))
	f.Fuzz(func(t *testing.T, raw []byte) {
		e, err := evidence.Parse(raw)
		if err == nil && e.Write != nil && (n.View.Verify([]*evidence.Entry{e})[0] == nil) != bytes.Equal(raw, signed.Raw) {
			t.Errorf("%v is misjudged", e.Write)
		}
	})
}
