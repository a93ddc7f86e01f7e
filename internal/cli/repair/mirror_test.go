package repair

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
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
		reader := must.Get(config.LoadClient(config.ClientFile))
		newest, want := desk.Of(reader).Newest(reader.Lineage), "!version 2 is certified, but no backup holds"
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

func TestANamedMirrorBringsTheConvictionThatTheDisksLack(t *testing.T) {
	t.Chdir(t.TempDir())
	c := chain.New(4, 1)
	layOut(t, ".", c, 1)
	ring := versions.NewRing(c.Plan, c.Lineage)
	ring.Add(time.Now(), versions.Of(c.Commit(c.DoubleVote(7)).Head, c.Lineage))
	sealSurvivors(t)
	mirror := httptest.NewServer(api.New(api.Config{Ring: ring, Admitted: func(*http.Request) transport.Key { return transport.Key{} }}))
	t.Cleanup(mirror.Close)
	survivors := " c6.sealed c7.sealed --accept-loss --remove c1,c2,c3,c4,c5" + newCards(t, 3)
	expect(t, "recover draft r --mirror "+mirror.URL+survivors, "keeps everything up to version 2")
	if _, start, err := readOrder("r"); err != nil || !start.Head.View.Standing(7).Convicted {
		t.Errorf("c7 is not convicted: %v", err)
	}

	must.Pass(t, os.Remove("r/order"))
	var told strings.Builder
	draft := draftCommand(func() string { return config.ClientFile })
	must.Pass(t, draft.Flags().Lookup("mirror").Value.Set(mirror.URL)) // It is now the default one, and not named.
	draft.SetOut(&told)
	draft.SetErr(&told)
	draft.SetArgs(strings.Fields("r" + survivors))
	if must.Pass(t, draft.Execute()); !strings.Contains(told.String(), `LOSES the conviction of "c7"`) || !strings.Contains(told.String(), "up to version 1,") {
		t.Errorf("with the default mirror, the draft says %s", &told)
	}
}
