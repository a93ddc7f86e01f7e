package desk

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func certified(c *chain.Chain, rate uint32) (*pb.Certificate, *plan.Change) {
	change := must.Get(c.Sign(c.Head.View.Plan(), &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: rate}}))
	return c.Commit(change.Entry()).Head.Certificate, change
}

func TestADeskKeepsItsNewestReceipts(t *testing.T) {
	c, f := chain.New(2, 1), Folder(t.TempDir())
	if f.Newest(c.Lineage) != nil {
		t.Error("an empty folder has a receipt")
	}
	for i := range most - 1 {
		must.Pass(t, os.WriteFile(filepath.Join(string(f), fmt.Sprintf("000000-%04d%s", i, Suffix)), nil, 0o600))
	}
	for rate := range uint32(3) {
		certificate, change := certified(c, rate+1)
		must.Pass(t, f.Keep(c.Lineage.Bytes(), certificate, change))
		if !proto.Equal(f.Newest(c.Lineage), certificate) {
			t.Errorf("receipt %d is not the newest", rate)
		}
	}
	if n := len(f.Paths()); n != most {
		t.Errorf("it keeps %d", n)
	}
	certificate, change := certified(chain.New(2, 2), 1)
	if f.Keep(c.Lineage.Bytes(), certificate, change) == nil {
		t.Error("it keeps another cluster's certificate")
	}
}

func FuzzParse(f *testing.F) {
	c := chain.New(2, 1)
	certificate, change := certified(c, 1)
	f.Add(must.Get((&pb.ChangeReceipt{Format: format, Trust: c.Lineage.Bytes(), Certificate: certificate, Change: change.Bytes()}).MarshalVT()))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if r, err := Parse(raw); err == nil && r.Header != c.Head.Header {
			t.Errorf("it proves %v", r.Header)
		}
	})
}
