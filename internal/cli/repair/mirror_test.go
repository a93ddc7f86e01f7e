package repair

import (
	"context"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// showing stands in for a mirror that has one certificate.
type showing struct {
	pbconnect.UnimplementedViewServiceHandler
	newest *pb.Certificate
}

func (s showing) Head(context.Context, *pb.HeadRequest) (*pb.HeadResponse, error) {
	return &pb.HeadResponse{Certificate: s.newest}, nil
}

func TestADraftAsksTheMirror(t *testing.T) {
	for _, forged := range []bool{false, true} {
		forgotten(t)
		newest, want := desk.Of(must.Get(config.LoadClient(config.ClientFile))).Newest(), "!version 2 is certified, but no backup holds"
		must.Pass(t, os.RemoveAll("receipts"))
		if forged {
			newest.Votes[0].Signature, want = newest.Votes[1].Signature, "!bad signature"
		}
		_, handler := pbconnect.NewViewServiceHandler(showing{newest: newest})
		mirror := httptest.NewServer(handler)
		t.Cleanup(mirror.Close)
		expect(t, "recover draft r --mirror "+mirror.URL+sealedSite, want)
		expect(t, "recover draft r"+sealedSite, "No saved update is lost")
	}
}
