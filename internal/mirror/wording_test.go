package mirror_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestAMirrorCannotPutWordsInASignersMouth(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	cluster.PortDown("hub", "1")
	cluster.PortDown("hub", "3")
	cluster.Change(admitting(keys.Generate[keys.Reader]()))
	m.await(cluster.Head.Header.Version(), false)
	honest := remote.Mirror(m.address, cluster.Lineage.Cluster(), must.Get(config.LoadMirror(cluster.Config)).Key)
	defer honest.Close()
	p := newProxy(t, m)
	reader := must.Get(client.Open(cluster.Config, client.WithMirror("http://"+p.address)))
	defer reader.Close()
	// lie has the proxy ask the mirror something else, or change the answer.
	lie := func(instead *pb.HistoryRequest, change func(*pb.LinkEvent)) {
		liar := connect.NewUnaryHandlerSimple(pbconnect.MirrorServiceHistoryProcedure, func(ctx context.Context, req *pb.HistoryRequest) (*pb.HistoryResponse, error) {
			if instead != nil {
				req = instead
			}
			page, err := honest.History(ctx, req)
			for _, event := range page.GetEvents() {
				change(event)
			}
			return page, err
		})
		p.behave(func(passing http.Handler) http.Handler {
			mux := http.NewServeMux()
			mux.Handle("/", passing)
			mux.Handle(pbconnect.MirrorServiceHistoryProcedure, liar)
			return mux
		})
	}
	newest := func() (link, plan *pb.LinkEvent) {
		return must.Get(reader.History(t.Context(), "hub", "1", 0, 1)).Events[0], must.Get(reader.PlanHistory(t.Context(), 0, 1)).Events[0]
	}
	link, plan := newest()
	if !strings.HasSuffix(link.Evidence[0].What, "port 1 is down") || len(plan.Evidence[0].Change.GetEdits()) != 1 {
		t.Fatalf("an honest mirror gives %v and %v", link, plan)
	}
	lie(nil, func(event *pb.LinkEvent) {
		for _, e := range event.Evidence {
			e.What, e.Change, e.Outcome = "w signed", &pb.PlanChangeInfo{Signers: []string{"another"}}, &pb.WriteOutcome{Superseded: true}
		}
	})
	if toldLink, toldPlan := newest(); !proto.Equal(toldLink, link) || !proto.Equal(toldPlan, plan) {
		t.Errorf("it believes %v and %v", toldLink, toldPlan)
	}
	for name, change := range map[string]func(*pb.LinkEvent){
		"another link's history": func(*pb.LinkEvent) {},
		"another link's report":  func(event *pb.LinkEvent) { event.Link = link.Link },
	} {
		lie(&pb.HistoryRequest{Switch: "hub", Port: "3", Limit: 1}, change)
		if _, err := reader.History(t.Context(), "hub", "1", 0, 1); !errors.As(err, new(*client.LieError)) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
