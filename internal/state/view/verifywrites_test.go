package view_test

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func signedWrites(tb testing.TB) (*viewtest.Net, []*evidence.Entry) {
	n := viewtest.New(tb, viewtest.Ring(3, 1))
	app, writes := n.Grant(&pb.PlanGrant{Name: "shop"}), make([]*evidence.Entry, 16)
	for i := range writes {
		writes[i] = app.Sign(viewtest.Remove("s"))
	}
	return n, writes
}

func TestAForgedWriteIsFoundAmongRememberedOnes(t *testing.T) {
	n, writes := signedWrites(t)
	forged := n.Entry(evidence.Wrap(evidence.KindWrite, writes[0].Signature, writes[1].Body))
	entries := append([]*evidence.Entry{n.Boots()[0], writes[1], forged}, writes...)
	var memo view.Memo
	for range 2 {
		for i, err := range memo.Verify(n.View, entries) {
			if isForged := entries[i] == forged; (err != nil) != isForged || isForged && !errors.Is(err, view.ErrForged) {
				t.Errorf("entry %d: %v", i, err)
			}
		}
	}
}

func BenchmarkVerify16Writes(b *testing.B) {
	n, writes := signedWrites(b)
	for b.Loop() {
		n.View.Verify(writes)
	}
}
