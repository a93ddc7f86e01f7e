package mirror_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/signed/token"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/rig"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func admitting(key keys.Private[keys.Reader]) *pb.PlanEdit {
	return &pb.PlanEdit{Access: []*pb.PlanAccess{{Key: key.Public().Bytes(), Role: plan.Reader, Name: "other"}}}
}

func removing(key keys.Private[keys.Reader]) *pb.PlanEdit {
	return &pb.PlanEdit{Access: []*pb.PlanAccess{{Key: key.Public().Bytes()}}}
}

func clientWith(t *testing.T, dir string, key keys.Private[keys.Reader], options ...client.Option) *client.Client {
	c := must.Get(client.New(string(config.KeyText(key)), must.Get(os.ReadFile(filepath.Join(dir, config.TrustFile))), options...))
	t.Cleanup(c.Close)
	return c
}

// begin takes a watch's first update, and returns what checks that it then ends with ErrDenied.
func begin[U any](t *testing.T, what string, watch iter.Seq2[U, error]) (mustBeDenied func()) {
	next, stop := iter.Pull2(watch)
	t.Cleanup(stop)
	_, err, _ := next()
	must.Pass(t, err)
	return func() {
		for err == nil {
			_, err, _ = next()
		}
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("%s ends with %v", what, err)
		}
	}
}

func TestWatchesOfAMirrorEndWhenTheirKeyIsRemoved(t *testing.T) {
	cluster, key, ctx := sample(t), keys.Generate[keys.Reader](), within(t)
	m := follow(t, cluster, false)
	cluster.Grant("shop")
	cluster.Change(admitting(key))
	m.await(cluster.Head.Header.Version(), false)
	var checks []func()
	for _, address := range []string{m.address, "http://" + m.address} {
		c := clientWith(t, m.dir, key, client.WithMirror(address))
		checks = append(checks, begin(t, "a watch of "+address, c.Watch(ctx, client.AsOf{}, false)), begin(t, "a watch of services at "+address, c.WatchServices(ctx, "shop")))
	}
	cluster.Change(removing(key))
	for _, check := range checks {
		check()
	}
}

func TestWhatFollowsTheControllersSaysThatItsKeyIsRemoved(t *testing.T) {
	t.Parallel()
	c, key, ctx := cluster{rig.New(t, 4), t, map[string]func() error{}, false}, keys.Generate[keys.Reader](), within(t)
	c.start(c.Names...)
	c.AwaitReady(c.Names...)
	c.Change(admitting(key))
	grant := (&plan.Grant{Name: "shop", Quota: plan.MaxQuota}).Wire()
	grant.Key = keys.Generate[keys.Application]().Public().Bytes()
	c.Change(&pb.PlanEdit{Grants: []*pb.PlanGrant{grant}})
	reader := clientWith(t, c.Dir, key)
	var local *client.Copy
	c.Until(func() (err error) {
		local, err = reader.Copy(ctx)
		return err
	})
	m := start(t, c.Dir, false)
	m.stop()
	m.key = &key
	m.start()
	m.await(1, false)
	ofCopy, ofMirror := begin(t, "a copy's watch", local.Watch(ctx, client.AsOf{})), begin(t, "a watch of the removed mirror", m.Watch(ctx, client.AsOf{}, false))
	c.Until(func() error {
		_, _, err := m.ListServices(ctx, "shop")
		return err
	})
	ofServices := begin(t, "a watch of services at the removed mirror", m.WatchServices(ctx, "shop"))

	c.Change(removing(key))
	ofCopy()
	ofMirror()
	ofServices()
	for what, read := range map[string]func() (client.AsOf, error){
		"a read": func() (client.AsOf, error) { return reader.Version(ctx) }, "a sync": func() (client.AsOf, error) { return local.Sync(ctx) },
	} {
		must.Await(t, what+" is denied", func() bool {
			_, err := read()
			return errors.Is(err, client.ErrDenied)
		})
	}
}

// A mirror with no archive starts from the founding plan.
func TestAWatchOutlastsAMirrorThatHasYetToLearnOfItsKey(t *testing.T) {
	t.Parallel()
	c := cluster{rig.New(t, 4), t, map[string]func() error{}, false}
	m := start(t, c.Dir, false)
	later := remote.Mirror(m.address, must.Get(config.ReadTrust(filepath.Join(c.Dir, config.TrustFile))).Cluster(), keys.Generate[keys.Reader]())
	defer later.Close()
	refusal := func() error {
		stream := must.Get(later.Watch(t.Context(), new(pb.WatchRequest)))
		defer stream.Close()
		stream.Receive()
		return stream.Err()
	}
	if err := refusal(); connect.CodeOf(err) != connect.CodeUnauthenticated || remote.Denied(err) {
		t.Errorf("before it has reached the cluster, its refusal is final: %v", err)
	}
	c.start(c.Names...)
	must.Await(t, "its refusal is final", func() bool { return remote.Denied(refusal()) })
	for _, name := range c.Names {
		must.Pass(t, c.stops[name]())
	}
	m.await(1, true)
	if err := refusal(); connect.CodeOf(err) != connect.CodeUnauthenticated || remote.Denied(err) {
		t.Errorf("once it is cut off, its refusal is final: %v", err)
	}
}

func TestAMirrorWithNoVersionTakesNoKeyOfTheFoundingPlan(t *testing.T) {
	t.Parallel()
	c := cluster{rig.New(t, 4), t, map[string]func() error{}, false}
	m := start(t, c.Dir, false)
	for _, page := range []string{"/console/chart", "/console/state"} {
		if status, body := m.get(page); status != http.StatusUnauthorized || !strings.Contains(body, "cannot tell who may read") {
			t.Errorf("%s gives %d: %s", page, status, body)
		}
	}
	if _, err := m.Version(t.Context()); err == nil || errors.Is(err, client.ErrDenied) {
		t.Errorf("a reader gets %v", err)
	}
	c.start(c.Names...)
	m.await(1, false)
}

func TestAClustersIdMayBeInCapitals(t *testing.T) {
	cluster := sample(t)
	id := strings.ToUpper(cluster.Head.View.Plan().Cluster().String())
	if status, body := follow(t, cluster, false).get("/console/chart", remote.ClusterHeader, id); status != http.StatusOK {
		t.Errorf("it gives %d: %s", status, body)
	}
}

func TestAWatchWhoseTokenRunsOutSaysSo(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, false)
	ctx, call := connect.NewClientContext(within(t))
	call.RequestHeader().Set(remote.TokenHeader, token.New(cluster.Reader, cluster.Plan.Cluster(), cluster.Reader.Public().Array(), time.Now().Add(2*time.Second)))
	stream := must.Get(pbconnect.NewMirrorServiceClient(http.DefaultClient, "http://"+m.address).Watch(ctx, new(pb.WatchRequest)))
	defer stream.Close()
	for stream.Receive() {
	}
	if err := stream.Err(); connect.CodeOf(err) != connect.CodeUnauthenticated || !strings.Contains(err.Error(), "ran out") {
		t.Errorf("it ends with %v", err)
	}
}

func TestAMirrorFollowsTheRulesOfHTTP(t *testing.T) {
	m := follow(t, sample(t), false)
	const plain, invalid, basic = `Bearer realm="Cairn"`, `Bearer realm="Cairn", error="invalid_token"`, `Basic realm="Cairn"`
	for _, c := range []struct {
		headers    string
		status     int
		challenges []string
	}{
		{"Authorization: bearer TOKEN", http.StatusOK, nil},
		{"Authorization: BEARER   TOKEN", http.StatusOK, nil},
		{"Host: cairn.EXAMPLE.:7480\r\nAuthorization: Bearer TOKEN", http.StatusOK, nil},
		{"Host: other.example\r\nAuthorization: Bearer TOKEN", http.StatusMisdirectedRequest, nil},
		{"Host: localhost", http.StatusUnauthorized, []string{basic, plain}},
		{"Authorization: Negotiate TOKEN", http.StatusUnauthorized, []string{basic, plain}},
		{"Authorization: Bearer junk", http.StatusUnauthorized, []string{basic, invalid}},
		{"Sec-Fetch-Dest: empty", http.StatusUnauthorized, []string{plain}},
	} {
		conn := must.Get(net.Dial("tcp", m.address))
		must.Get(fmt.Fprintf(conn, "GET /console/chart HTTP/1.0\r\n%s\r\n\r\n", strings.ReplaceAll(c.headers, "TOKEN", m.token)))
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must.Pass(t, err)
		if got := response.Header.Values("WWW-Authenticate"); response.StatusCode != c.status || !slices.Equal(got, c.challenges) {
			t.Errorf("%q gets %d and %q", c.headers, response.StatusCode, got)
		}
		must.Pass(t, errors.Join(response.Body.Close(), conn.Close()))
	}
}

func TestATokenForAnUnlistedNameSaysWhichSettingLacksIt(t *testing.T) {
	m := follow(t, sample(t), false)
	misnaming := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: m.address})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Host = "other.example"
		misnaming.ServeHTTP(w, r)
	}))
	defer front.Close()
	if _, err := remote.MirrorKey(t.Context(), front.URL); !strings.Contains(fmt.Sprint(err), "list it under hosts") {
		t.Errorf("it gives %v", err)
	}
}

func TestAnUnlistedNameIsRefusedInTheCallersProtocol(t *testing.T) {
	m := follow(t, sample(t), false)
	misnaming := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", m.address)
	}}}
	for _, protocol := range []connect.ClientOption{connect.WithProtoJSON(), connect.WithGRPCWeb()} {
		_, err := pbconnect.NewViewServiceClient(misnaming, "http://other.example", protocol).Head(t.Context(), new(pb.HeadRequest))
		if !remote.Denied(err) || !strings.Contains(err.Error(), "list it under hosts") {
			t.Errorf("a call gives %v", err)
		}
	}
}

// within only turns a hang into a failure.
func within(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}
