package mirror_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/mirror"
	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/signed/token"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// patience only turns a hang into a failure.
const patience = time.Minute

// running is a mirror, and a client that reads from it.
type running struct {
	*client.Client
	t       testing.TB
	dir     string
	address string
	token   string
	archive bool
	stop    func()
	// opened, if set, sees the mirror before each run.
	opened func(*mirror.Mirror)
	// key, if set, is the mirror's in place of the reader's.
	key *keys.Private[keys.Reader]
}

// start runs a mirror with the reader's key in dir, at a free port.
func start(t testing.TB, dir string, archive bool) *running {
	host, _, err := wan.FreePorts(1) // At an address of its own, nothing takes its port while it restarts.
	must.Pass(t, err)
	m := &running{t: t, dir: dir, address: host + ":0", archive: archive}
	m.start()
	m.Client, err = client.Open(filepath.Join(dir, config.ClientFile), client.WithMirror(m.address))
	must.Pass(t, err)
	t.Cleanup(m.Close)
	return m
}

func (m *running) start() {
	conf, err := config.LoadMirror(filepath.Join(m.dir, config.ClientFile))
	must.Pass(m.t, err)
	conf.Listen, conf.Archive, conf.Hosts = m.address, m.archive, []string{"Cairn.example"}
	if m.key != nil {
		conf.Key = *m.key
	}
	m.token = token.New(conf.Key, conf.Lineage.Cluster(), conf.Key.Public().Array(), time.Now().Add(time.Hour))
	opened, err := mirror.Open(conf, slog.New(slog.NewTextHandler(m.t.Output(), nil)))
	must.Pass(m.t, err)
	if m.opened != nil {
		m.opened(opened)
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- opened.Run(ctx) }()
	m.address, m.stop = opened.Address(), sync.OnceFunc(func() {
		cancel()
		must.Pass(m.t, <-result)
	})
	m.t.Cleanup(m.stop)
}

// follow starts a mirror of stand-in controllers, and waits until it is level with them.
func follow(t testing.TB, cluster *standin.Cluster, archive bool) *running {
	m := start(t, filepath.Dir(cluster.Config), archive)
	m.await(cluster.Head.Header.Version(), false)
	return m
}

// await waits until the mirror has reached a version, and is stale or not.
func (m *running) await(version uint64, stale bool) (asOf client.AsOf) {
	m.t.Helper()
	must.Eventually(m.t, func() (err error) {
		if asOf, err = m.Version(m.t.Context()); err == nil && (asOf.Version < version || asOf.Stale != stale) {
			err = fmt.Errorf("the mirror is at %+v, want version %d with stale %v", asOf, version, stale)
		}
		return err
	})
	return asOf
}

// unlocked returns an address at which the mirror needs no token.
func (m *running) unlocked() string { return newProxy(m.t, m).address }

// get takes pairs of header names and values.
func (m *running) get(path string, headers ...string) (status int, body string) {
	m.t.Helper()
	request, err := http.NewRequestWithContext(m.t.Context(), http.MethodGet, "http://"+m.address+path, nil)
	must.Pass(m.t, err)
	request.Header.Set(remote.TokenHeader, m.token)
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	request.Host, request.Close = request.Header.Get("Host"), true
	response, err := http.DefaultTransport.RoundTrip(request)
	must.Pass(m.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must.Pass(m.t, err)
	return response.StatusCode, string(text)
}

func (m *running) awaitMetric(text string) {
	m.t.Helper()
	must.Eventually(m.t, func() error {
		if _, metrics := m.get("/metrics"); !strings.Contains(metrics, text) {
			return fmt.Errorf("no %s among the metrics", text)
		}
		return nil
	})
}

// picture is what a watcher believes: switches, policies, links by their ends, and flows by switch, priority and prefix.
type picture map[string]proto.Message

func linkKey(l *pb.LinkInfo) string { return fmt.Sprintf("%q", []string{l.A, l.APort, l.B, l.BPort}) }

func flowKey(sw string, f *pb.FlowInfo) string { return fmt.Sprint(sw, " ", f.Priority, " ", f.Prefix) }

func policyKey(p *pb.PolicyInfo) string { return p.FromRegion + " to " + p.ToRegion }

// enrolled returns a switch without the position of its stream, which a watch does not follow.
func enrolled(sw *pb.SwitchInfo) *pb.SwitchInfo {
	if sw = proto.CloneOf(sw); sw != nil {
		sw.Boot, sw.Seq, sw.LastReport, sw.FlowCount = 0, 0, nil, 0
	}
	return sw
}

// read returns the picture that proved reads give of a version.
func read(t testing.TB, c *client.Client, version uint64) picture {
	t.Helper()
	p := picture{}
	network, _, err := c.Network(t.Context(), client.At(version))
	must.Pass(t, err)
	for _, l := range network.Links {
		p[linkKey(l)] = l
	}
	for _, policy := range network.Policies {
		p[policyKey(policy)] = policy
	}
	for _, sw := range network.Switches {
		p[sw.Name] = enrolled(sw)
		flows, _, err := c.Flows(t.Context(), sw.Name, client.At(version))
		must.Pass(t, err)
		for _, f := range flows {
			p[flowKey(sw.Name, f)] = f
		}
	}
	return p
}

// apply fails the test unless each difference starts from what the picture holds.
func (p picture) apply(t testing.TB, differences []*client.Difference) {
	t.Helper()
	for _, d := range differences {
		if l := d.GetLink(); l != nil {
			replace(t, p, linkKey, l.Before, l.After)
		} else if f := d.GetFlow(); f != nil {
			replace(t, p, func(info *pb.FlowInfo) string { return flowKey(f.Switch, info) }, f.Before, f.After)
		} else if policy := d.GetPolicy(); policy != nil {
			replace(t, p, policyKey, policy.Before, policy.After)
		} else if sw := d.GetSwitch(); sw != nil {
			replace(t, p, (*pb.SwitchInfo).GetName, enrolled(sw.Before), enrolled(sw.After))
		}
	}
}

func replace[M proto.Message](t testing.TB, p picture, key func(M) string, before, after M) {
	t.Helper()
	if before.ProtoReflect().IsValid() {
		if !proto.Equal(p[key(before)], before) {
			t.Fatalf("a difference starts from %v, and the watcher holds %v", before, p[key(before)])
		}
		delete(p, key(before))
	}
	if after.ProtoReflect().IsValid() {
		if p[key(after)] != nil {
			t.Fatalf("%v is said to be new, and the watcher holds it", after)
		}
		p[key(after)] = after
	}
}

func (p picture) mustEqual(t testing.TB, want picture) {
	t.Helper()
	for key, m := range want {
		if !proto.Equal(p[key], m) {
			t.Fatalf("%s is %v, want %v", key, p[key], m)
		}
	}
	if len(p) != len(want) {
		t.Fatalf("the picture has %d links and flows, want %d", len(p), len(want))
	}
}
