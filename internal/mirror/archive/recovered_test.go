package archive

import (
	"os"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Release 4f6cd8d wrote the archive, and used numbers twice. Its first recovery folded three locked blocks, with a
// change of the plan, into version 2. Its second gave up another change, in version 5.
func TestAnArchiveOfAnEarlierReleasesRecoveriesOpensWhole(t *testing.T) {
	l, dir := must.Get(cert.ParseLineage(must.Get(os.ReadFile("testdata/recovered.trust")))), t.TempDir()
	must.Pass(t, os.CopyFS(dir, os.DirFS("testdata/recovered")))
	a, head, err := Open(vfs.OS{}, dir, l, stretch)
	must.Pass(t, err)
	defer func() { must.Pass(t, a.Close()) }()
	for number := uint64(1); number <= 6; number++ {
		v := must.Get(a.Version(t.Context(), l, number))
		if h := must.Get(l.VerifyVersion(v.Proof)); h.Version() != number || h.Root != v.View.Root() {
			t.Errorf("version %d has the proof of version %d, or another root", number, h.Version())
		}
	}
	page := must.Get(a.History(t.Context(), head.View.Plan(), l, 6, &pb.HistoryRequest{Plan: true}))
	if len(page.Missing) > 0 || len(page.Events) != 1 {
		t.Fatalf("the plan's history is %v", page)
	}
	if _, version, err := l.VerifyWork(page.Events[0].Proof); err != nil || version != 2 {
		t.Errorf("the change is proved to be in version %d: %v", version, err)
	}
}
