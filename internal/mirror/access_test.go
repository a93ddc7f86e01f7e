package mirror_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/signed/token"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestEveryCallerNeedsATokenOfOneOfThePlansReaders(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, false)
	url := "http://" + m.address
	status := func(path string, authorize func(*http.Request)) int {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, url+path, nil))
		authorize(request)
		response, err := http.DefaultClient.Do(request)
		must.Pass(t, err)
		must.Get(io.Copy(io.Discard, response.Body))
		must.Pass(t, response.Body.Close())
		if response.StatusCode == http.StatusUnauthorized && !strings.HasPrefix(response.Header.Get("WWW-Authenticate"), "Basic") {
			t.Error("a browser would not ask for the token")
		}
		return response.StatusCode
	}
	bearer := func(text string) func(*http.Request) {
		return func(r *http.Request) { r.Header.Set("Authorization", "Bearer "+text) }
	}

	other, id, later := keys.FromSeed[keys.Reader]([32]byte{9}), cluster.Plan.Cluster(), time.Now().Add(time.Hour)
	own := token.Audience(cluster.Reader.Public().Array())
	var printed bytes.Buffer
	cli.Run(t.Context(), []string{"token", "--config", cluster.Config, "--mirror", m.address}, nil, &printed, &printed)
	good := strings.TrimSpace(printed.String())
	for _, path := range []string{"/", "/console/state", "/console/chart", pbconnect.ViewServiceStatusProcedure + "?connect=v1&encoding=json&message={}"} {
		for name, text := range map[string]string{
			"none": "", "junk": "junk", "a stranger's": token.New(other, id, own, later), "another mirror's": token.New(cluster.Reader, id, other.Public().Array(), later),
			"an old one": token.New(cluster.Reader, id, own, time.Now().Add(-time.Minute)), "another cluster's": token.New(cluster.Reader, ident.Cluster{1}, own, later),
		} {
			if got := status(path, bearer(text)); got != http.StatusUnauthorized {
				t.Errorf("%s with %s gave %d", path, name, got)
			}
		}
		if a, b := status(path, bearer(good)), status(path, func(r *http.Request) { r.SetBasicAuth("anyone", good) }); a != http.StatusOK || b != http.StatusOK {
			t.Errorf("%s with %q gave %d and %d", path, good, a, b)
		}
	}
	if status("/healthz", bearer("")) != http.StatusOK || status("/metrics", bearer("")) != http.StatusOK {
		t.Error("monitoring needs a token")
	}

	c := must.Get(client.Open(cluster.Config, client.WithMirror(url)))
	defer c.Close()
	cluster.Change(&pb.PlanEdit{Access: []*pb.PlanAccess{{Key: other.Public().Bytes(), Role: plan.Reader, Name: "other"}}})
	must.Eventually(t, func() error {
		_, err := c.Version(t.Context(), client.AtLeast(2))
		return err
	})
	mustEndWithItsKey(t, cluster, url, other)
}

// mustEndWithItsKey watches a mirror with a reader's key, and takes that out of the plan. It returns the reader's connection.
func mustEndWithItsKey(t *testing.T, cluster *standin.Cluster, address string, key keys.Private[keys.Reader]) *remote.Server {
	t.Helper()
	watcher := remote.Mirror(address, cluster.Plan.Cluster(), key)
	t.Cleanup(watcher.Close)
	stream := must.Get(watcher.Watch(t.Context(), new(pb.WatchRequest)))
	defer stream.Close()
	if !stream.Receive() {
		t.Fatal(stream.Err())
	}
	cluster.Change(&pb.PlanEdit{Access: []*pb.PlanAccess{{Key: key.Public().Bytes()}}})
	must.Await(t, "a watch ends with its key", func() bool { return !stream.Receive() })
	return watcher
}

func TestWhatAClientSendsToAFalseMirrorOpensNoTrueOne(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, false)
	challenge := m.challenge()
	m.stop()
	stolen := impersonate(t, cluster, challenge)
	m.start()
	for _, target := range []*running{m, follow(t, cluster, false)} {
		if status, _ := target.get("/console/state", remote.TokenHeader, stolen); status != http.StatusUnauthorized || stolen == "" {
			t.Errorf("%q gave %d", stolen, status)
		}
	}
	m.await(1, false)
	if stolen := impersonate(t, cluster, token.Audience{}.String()); stolen != "" {
		t.Error("the client signed a token for every mirror")
	}
}

func TestAFalseMirrorCannotAskForALastingToken(t *testing.T) {
	cluster := sample(t)
	stolen := impersonate(t, cluster, token.Audience(cluster.Reader.Public().Array()).String())
	if status, _ := follow(t, cluster, false).get("/console/state", remote.TokenHeader, stolen); status != http.StatusUnauthorized || stolen == "" {
		t.Errorf("%q gave %d", stolen, status)
	}
}

// The false mirror speaks plain HTTP and TLS, and tries at the true one all that the client has shown it.
func TestAFalseMirrorCannotRelayATrueOnesChallenge(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, false)
	thief := transport.NewIdentity(keys.Generate[keys.Reader]())
	stolen := impersonateAt(t, cluster, m.challenge(), func(s *httptest.Server) string {
		s.Listener = thief.OptionalTLS(s.Listener)
		return s.Listener.Addr().String()
	})
	if status, _ := m.get("/console/state", remote.TokenHeader, stolen); status != http.StatusUnauthorized {
		t.Errorf("%q gave %d", stolen, status)
	}
	borrowed := thief.ToAnyone()
	borrowed.Certificates[0].Certificate = transport.NewIdentity(cluster.Reader).Certificate().Certificate
	for config, want := range map[*tls.Config]bool{borrowed: false, thief.ToAnyone(): false, transport.NewIdentity(cluster.Reader).ToAnyone(): true} {
		caller := &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
		response, err := caller.RoundTrip(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+m.address, nil)))
		if err == nil {
			must.Pass(t, response.Body.Close())
		}
		if let := err == nil && response.StatusCode == http.StatusOK; let != want {
			t.Errorf("got %v, %v", response, err)
		}
	}
}

func TestAKeyThatIsProvedByTLSReadsOnlyWhileThePlanListsIt(t *testing.T) {
	cluster := sample(t)
	m, other := follow(t, cluster, false), keys.Generate[keys.Reader]()
	cluster.Change(&pb.PlanEdit{Access: []*pb.PlanAccess{{Key: other.Public().Bytes(), Role: plan.Reader, Name: "other"}}})
	m.await(2, false)
	watcher := mustEndWithItsKey(t, cluster, m.address, other)
	if _, err := watcher.Status(t.Context(), new(pb.StatusRequest)); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("a call gives %v", err)
	}
}

func (m *running) challenge() string {
	response, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(m.t.Context(), http.MethodHead, "http://"+m.address, nil)))
	must.Pass(m.t, err)
	defer response.Body.Close()
	return response.Header.Get(remote.ChallengeHeader)
}

// impersonate returns the last token that a client sends to a server which gives it a challenge.
func impersonate(t *testing.T, cluster *standin.Cluster, challenge string) string {
	return impersonateAt(t, cluster, challenge, func(s *httptest.Server) string { return "http://" + s.Listener.Addr().String() })
}

// impersonateAt lets prepare set the server up, and say what the client calls it.
func impersonateAt(t *testing.T, cluster *standin.Cluster, challenge string, prepare func(*httptest.Server) string) string {
	var sent atomic.Value
	impostor := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent.Store(r.Header.Get(remote.TokenHeader))
		w.Header().Set(remote.ChallengeHeader, challenge)
		w.WriteHeader(http.StatusUnauthorized)
	}))
	address := prepare(impostor)
	impostor.Start()
	defer impostor.Close()
	c := must.Get(client.Open(cluster.Config, client.WithMirror(address)))
	defer c.Close()
	if _, err := c.Version(t.Context()); err == nil {
		t.Fatal("the false mirror was believed")
	}
	return sent.Load().(string)
}

func TestAProxyMayShareCallsAmongMirrors(t *testing.T) {
	cluster := sample(t)
	mirrors := []*running{follow(t, cluster, false), follow(t, cluster, false), follow(t, cluster, false)}
	var calls atomic.Int32
	front := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", mirrors[calls.Add(1)%3].address
	}})
	defer front.Close()
	c := must.Get(client.Open(cluster.Config, client.WithMirror(front.URL)))
	defer c.Close()
	must.Get(c.Route(t.Context(), "w", "e"))
}
