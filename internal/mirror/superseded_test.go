package mirror_test

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestHistorySaysThatASupersededWriteChangedNothing(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	key := cluster.Grant("shop")
	for i, nonce := range []uint64{evidence.NonceAfter(ident.Sum([]byte("lost its number"))), 7} {
		w := &pb.Write{Application: "shop", Generation: 1, Number: uint64(i + 1), Nonce: nonce, Operations: []*pb.Operation{viewtest.Remove("pay")}}
		cluster.Certify(evidence.SignWrite(cluster.Plan.Cluster(), key, w))
	}
	cluster.Certify()
	m.await(cluster.Head.Header.Version(), false)

	events := must.Get(m.WriteHistory(t.Context(), "shop", "", 0, 10)).Events
	if len(events) != 2 {
		t.Fatalf("got %v", events)
	}
	if o := events[1].Evidence[0].Outcome; !o.GetSuperseded() || o.Result != pb.WriteResult_WRITE_RESULT_UNSPECIFIED || o.Reason == "" {
		t.Errorf("the first write came to %v", o)
	}
	if o := events[0].Evidence[0].Outcome; o.GetSuperseded() || o.GetResult() != pb.WriteResult_WRITE_RESULT_APPLIED {
		t.Errorf("the second write came to %v", o)
	}
	out := m.command(cluster, "history shop/")
	if !strings.Contains(out, "write 1\n        remove pay\n        SUPERSEDED, and changed nothing") || strings.Count(out, "SUPERSEDED") != 1 || strings.Contains(strings.ToLower(out), "refused") {
		t.Errorf("got:\n%s", out)
	}
}
