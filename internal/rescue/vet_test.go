package rescue

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestASurvivorsViewIsDecodedOnlyIfItIsSigned(t *testing.T) {
	s := newSite(t)
	founding, _ := durable.Founding(s.Plan)
	for _, held := range []snapshot.Snapshot{s.held(7), {State: durable.State{Head: founding, Lineage: s.Lineage}}} {
		var sent bytes.Buffer
		must.Pass(t, held.Write(&sent))
		must.Get(snapshot.ReadGuarded(&sent, vetting{s.Lineage}))

		edit := held.Head.View.Tree().Edit()
		edit.Put(fact.AppendStreamKey(nil, 0), []byte{1})
		spoilt := edit.Commit()
		held.Head.Header.Root = spoilt.Root()
		sent.Reset()
		must.Pass(t, held.Write(&sent))
		sent.Truncate(sent.Len() - int(must.Get(held.Head.View.Tree().WriteTo(io.Discard))))
		must.Get(spoilt.WriteTo(&sent))
		_, err := snapshot.ReadGuarded(&sent, vetting{s.Lineage})
		wantError(t, err, "no quorum has signed")
	}
}

func TestASurvivorsManifestIsWeighedBeforeItIsDecoded(t *testing.T) {
	s := newSite(t)
	held := s.held(7)
	held.Pledges = slices.Repeat([]*pb.Pledge{{}}, 4<<20)
	var sent bytes.Buffer
	must.Pass(t, held.Write(&sent))
	if _, err := snapshot.ReadGuarded(&sent, vetting{s.Lineage}); err == nil {
		t.Error("8 MiB of empty pledges were decoded")
	}
}
