package api_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func browser[R keys.Role](t *testing.T, s *standin.Server, key keys.Private[R]) *http.Client {
	tr := &http.Transport{TLSClientConfig: transport.NewIdentity(key).Client(s.Signer.Key.Public().Array()), ForceAttemptHTTP2: true}
	t.Cleanup(tr.CloseIdleConnections)
	return &http.Client{Transport: tr}
}

func TestJSONCalls(t *testing.T) {
	cluster := standin.New(t, standin.Sample())
	cluster.AddFlows("w", 3)
	cluster.PortDown("w", "1")
	s := cluster.Servers[0]
	c := browser(t, s, cluster.Reader)
	for _, tc := range []struct {
		call, body string
		status     int
		want       string
	}{
		{"Status", `{}`, 200, `"name":"c1","version":"3"`},
		{"Route", `{"src":"w","dst":"e"}`, 200, `"cost":"9","path":["w","hub","fw","hub","e"],"ports":["2","3","1","4"],"waypoint":2`},
		{"Route", `{"src":"w","dst":"e","version":1}`, 200, `"version":"1","stale":true`},
		{"NextHop", `{"src":"w","dst":"e","at":"hub"}`, 200, `"port":"3","next":"fw","target":"fw"`},
		{"NextHop", `{"src":"w","dst":"e","at":"hub","pastWaypoint":true}`, 200, `"port":"4","next":"e"`},
		{"NextHop", `{"src":"w","dst":"e","equalCost":true}`, 200, `"equalCost":[{"port":"2","next":"hub"}]`},
		{"NextHopTable", `{"switch":"w"}`, 200, `{"dst":"e","hop":{"port":"2","next":"hub","target":"fw"},"cost":"9","transit":{"port":"2","next":"hub"}}`},
		{"Route", `{"src":"e","dst":"w","avoid":{"switches":["fw"]}}`, 200, `"path":["e","hub","w"]`},
		{"Route", `{"src":"w","dst":"e","avoid":{"links":[{"switch":"w","port":"77"}]}}`, 404, `nolinkatport`},
		{"Route", `{"src":"w","dst":"e","avoid":{"switches":["fw"` + strings.Repeat(`,"fw"`, 256) + `]}}`, 400, `atmost256`},
		{"Ask", `{"questions":[{"src":"w","table":true},{"src":"w","dst":"e"}]}`, 400, `mustbealone`},
		{"Ask", `{"questions":[{"src":"w","dst":"e","table":true}]}`, 400, `namesonlysrc`},
		{"Ask", `{"questions":[{"src":"w","dst":"e","equalCost":true}]}`, 400, `whichswitch`},
		{"Switch", `{"name":"w"}`, 200, `"flowCount":3`},
		{"Link", `{"switch":"hub","port":"1"}`, 200, `wreporteditdown`},
		{"Flows", `{"switch":"w","limit":2}`, 200, `"prefix":"10.0.0.1/32","outPort":"1","actions":["output:1"]}],"nextPage"`},
		{"Accusations", `{}`, 200, `"asOf"`},
		{"Route", `{"src":"w","dst":"nowhere"}`, 404, `noswitchnamed\"nowhere\"`},
		{"Route", `{"src":"w","dst":"x","version":1}`, 404, `(version1,STALE`},
		{"Link", `{"switch":"w","port":"9"}`, 404, `(version3,fresh)`},
		{"Route", `{}`, 404, `noswitchnamed\"\"`},
		{"Policies", `{}`, 200, `"policies":[{"fromRegion":"west","toRegion":"east","viaRole":"firewall"}]`},
		{"Route", `{"src":"w","dst":"e","vresion":1}`, 400, `\"vresion\"`},
		{"NextHop", `{"src":"w","dst":"e","at":"hub","pastWaypont":true}`, 400, `\"pastWaypont\"`},
		{"Ask", `{"questions":[{"src":"w","dst":"e","ta":"hub"}]}`, 400, `\"ta\"`},
		{"Route", `{"src":`, 400, `invalid_argument`},
		{"Route", `{"src":"` + strings.Repeat("x", 1<<20) + `"}`, 429, `resource_exhausted`},
		{"Ask", `{"questions":[{}` + strings.Repeat(",{}", 1024) + `]}`, 400, `atmost1024`},
		{"Prove", `{}`, 400, `nolookup`},
		{"Prove", `{"scan":{"ranges":[{"from":"AA==","to":"gQ=="},{"from":"AA==","to":"gQ=="}]}}`, 400, `range1`},
		{"SubmitChange", `{"change":"AAAA"}`, 400, `failed_precondition`},
	} {
		response, err := c.Post(s.URL()+"/cairn.v1.ViewService/"+tc.call, "application/json", strings.NewReader(tc.body))
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if response.StatusCode != tc.status || !strings.Contains(strings.ReplaceAll(string(body), " ", ""), tc.want) {
			t.Errorf("%s %.60s: got %d %.400s", tc.call, tc.body, response.StatusCode, body)
		}
	}
}

func TestGRPCPagesAndStaleness(t *testing.T) {
	cluster := standin.New(t, standin.Sample())
	cluster.AddFlows("w", 25)
	s := cluster.Servers[0]
	s.SetFresh(false)
	c := pbconnect.NewViewServiceClient(browser(t, s, cluster.Reader), s.URL(), connect.WithGRPC())
	var sizes []int
	for req := (&pb.FlowsRequest{Switch: "w", Limit: 10}); len(sizes) == 0 || len(req.Page) > 0; {
		page, err := c.Flows(t.Context(), req)
		if err != nil || !page.AsOf.Stale {
			t.Fatalf("got %v, %v", page, err)
		}
		sizes, req.Page = append(sizes, len(page.Flows)), page.NextPage
	}
	if !slices.Equal(sizes, []int{10, 10, 5}) {
		t.Errorf("got pages of %v", sizes)
	}
	change, err := cluster.Sign(cluster.Plan, &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 600, Rate: 100}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.SubmitChange(t.Context(), &pb.SubmitChangeRequest{Change: change.Bytes()}); connect.CodeOf(err) != connect.CodeUnavailable || s.Changes.Load() > 0 {
		t.Errorf("a write to a stale controller gave %v", err)
	}
}

func TestOnlyListedKeysMayRead(t *testing.T) {
	cluster := standin.New(t, standin.Sample())
	s := cluster.Servers[0]
	status := func(c *http.Client) error {
		_, err := pbconnect.NewViewServiceClient(c, s.URL()).Status(t.Context(), &pb.StatusRequest{})
		return err
	}
	if err := status(browser(t, s, keys.Generate[keys.Reader]())); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a stranger got %v", err)
	}
	if err := status(browser(t, s, cluster.Servers[1].Signer.Key)); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a controller got %v", err)
	}
	listed := browser(t, s, cluster.Reader)
	if err := status(listed); err != nil {
		t.Fatal(err)
	}
	cluster.Change(&pb.PlanEdit{Access: []*pb.PlanAccess{
		{Key: cluster.Reader.Public().Bytes()},
		{Key: keys.Generate[keys.Reader]().Public().Bytes(), Role: pb.PlanAccessRole_PLAN_ACCESS_ROLE_READER, Name: "new"},
	}})
	if err := status(listed); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a removed reader got %v on its open connection", err)
	}
}

func TestOneKeysPollsKeepNoMirrorWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := anonymous(t)
		poll := func(from string) int {
			request := httptest.NewRequest(http.MethodPost, pbconnect.ViewServiceHeadProcedure, strings.NewReader(`{"certificate":true}`))
			request.Header.Set("Content-Type", "application/json")
			reply := httptest.NewRecorder()
			request.RemoteAddr = from + ":1"
			handler.ServeHTTP(reply, request)
			return reply.Code
		}
		start := time.Now()
		var flood sync.WaitGroup
		for range 256 {
			flood.Go(func() { poll("greedy") })
		}
		synctest.Wait()
		if code := poll("mirror"); code != http.StatusOK || time.Since(start) > 5*time.Millisecond {
			t.Errorf("a mirror's poll gave %d after %v", code, time.Since(start))
		}
		if flood.Wait(); time.Since(start) < 300*time.Millisecond {
			t.Errorf("257 polls took only %v", time.Since(start))
		}
	})
}

// FuzzRequests holds that no request panics the service, or makes it fail on its own account.
func FuzzRequests(f *testing.F) {
	cluster := standin.New(f, standin.Sample())
	cluster.AddFlows("w", 40)
	handler := api.New(api.Config{Ring: cluster.Servers[0].Ring, Admitted: byAddress})
	calls := []string{"Prove", "Ask", "Flows", "Link", "Switch", "NextHop", "Head"}
	for call, seeds := range [][]interface{ MarshalVT() ([]byte, error) }{
		{
			&pb.ProveRequest{Lookup: &pb.ProveRequest_Scan{Scan: &pb.KeyRanges{Ranges: []*pb.KeyRange{{From: []byte{1}, To: []byte{0x81}}}}}},
			&pb.ProveRequest{Lookup: &pb.ProveRequest_Link{Link: &pb.PortName{Switch: "w", Port: "1"}}},
			&pb.ProveRequest{Lookup: &pb.ProveRequest_Stream{Stream: 1 << 31}},
		},
		{&pb.AskRequest{Questions: []*pb.RouteQuestion{{Src: "w", Dst: "e", At: "hub"}, {}}}},
		{&pb.FlowsRequest{Switch: "w", Page: bytes.Repeat([]byte{0xff}, 255), Limit: 1<<32 - 1}},
		{&pb.LinkRequest{Switch: "w", Port: strings.Repeat("1", 300)}},
	} {
		for _, seed := range seeds {
			body, _ := seed.MarshalVT()
			f.Add(uint8(call), body)
		}
	}
	f.Fuzz(func(t *testing.T, call uint8, body []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/cairn.v1.ViewService/"+calls[int(call)%len(calls)], bytes.NewReader(body))
		request.Header.Set("Content-Type", "application/proto")
		response := httptest.NewRecorder()
		if handler.ServeHTTP(response, request); response.Code == http.StatusInternalServerError {
			t.Fatal(response.Body)
		}
	})
}
