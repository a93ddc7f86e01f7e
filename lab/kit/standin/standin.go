// Package standin serves the real API of seven controllers, over real TLS, from
// versions that a test certifies by hand. It lets readers be tested against any
// mix of honest, lagging and lying controllers: on the loopback address with
// New, or in memory and on a fake clock with Simulate.
package standin

import (
	"context"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Cluster is a chain of versions, and the servers that give them out.
type Cluster struct {
	*chain.Chain
	Servers []*Server
	// Config is the path of a reader's client.toml.
	Config string
	// Dial reaches the servers.
	Dial transport.DialFunc

	tb testing.TB
	// net signs as the switches.
	net    *viewtest.Net
	offers offers
}

// Server is one controller's API.
type Server struct {
	Ring   *versions.Ring
	Feed   *api.Feed
	Signer cert.Signer
	// Frozen keeps Publish from giving it newer versions.
	Frozen bool
	// BarrierTakes is how long a quorum needs to confirm its version.
	BarrierTakes time.Duration
	// Older, if set, answers for the blocks that Feed lacks.
	Older atomic.Pointer[api.Older]
	// Requests counts the requests that have reached it, and Changes the plan changes that it took.
	Requests, Changes atomic.Int64

	http    *httptest.Server
	honest  http.Handler
	current atomic.Pointer[http.Handler]
}

// New starts a fresh cluster in which every switch has booted and every link is up at its floor.
func New(tb testing.TB, network *netfile.Network) *Cluster {
	tb.Helper()
	return start(tb, network, transport.TCP{}.Dial, httptest.NewUnstartedServer)
}

func start(tb testing.TB, network *netfile.Network, dial transport.DialFunc, newServer func(http.Handler) *httptest.Server) *Cluster {
	tb.Helper()
	c := &Cluster{Dial: dial, tb: tb}
	controllers := bootstrap.Local(7)
	for i := range controllers {
		s := new(Server)
		s.http = newServer(http.HandlerFunc(s.serve))
		controllers[i].APIAddress, c.Servers = s.http.Listener.Addr().String(), append(c.Servers, s)
	}
	c.Chain = chain.Found(network, bootstrap.Options{Controllers: controllers, Seed: 1})
	c.net = viewtest.Of(tb, c.Cluster)
	for i, s := range c.Servers {
		s.Ring, s.Signer = versions.NewRing(c.Plan, c.Lineage), c.Signer(ident.Member(i+1))
		s.Feed = api.NewFeed(func(r *pb.CatchupRequest, head durable.Place) (*pb.CatchupReply, error) {
			if older := s.Older.Load(); older != nil {
				return (*older)(r, head)
			}
			return nil, nil
		})
		s.start(controllers[i].Name, &c.offers)
		tb.Cleanup(s.Stop)
	}
	dir := tb.TempDir()
	c.Config = filepath.Join(dir, config.ClientFile)
	must.Pass(tb, os.WriteFile(c.Config, config.ClientText(), 0o600))
	must.Pass(tb, os.WriteFile(filepath.Join(dir, config.KeyFile), config.KeyText(c.Reader), 0o600))
	must.Pass(tb, config.SaveTrust(filepath.Join(dir, config.TrustFile), c.Lineage))
	must.Pass(tb, os.WriteFile(filepath.Join(dir, config.GenesisFile), c.Cluster.Genesis, 0o600))
	c.certify(append(c.net.Boots(), c.net.Ups()...))
	return c
}

// Certify commits a block of entries, and publishes it.
func (c *Cluster) Certify(entries ...[]byte) { c.Publish(c.Commit(entries...)) }

// Publish gives a version to the servers that are not frozen.
func (c *Cluster) Publish(step chain.Step) {
	v := step.Version()
	for _, s := range c.Servers {
		if !s.Frozen {
			s.Ring.SetLineage(c.Lineage)
			s.Feed.Add(time.Now(), catchup.Keep(step.Head.Finals([]*pb.Block{step.Block})), step.Head)
			s.Ring.Add(time.Now(), v)
		}
	}
}

func (s *Server) start(name string, offers *offers) {
	s.SetFresh(true)
	s.honest = api.New(api.Config{
		Ring: s.Ring, Feed: s.Feed, Signer: &s.Signer, Offer: offers.add,
		Status: func() *pb.ServerStatus { return &pb.ServerStatus{Name: name, Phase: "voting", Term: 1, Leader: "c1"} },
		Barrier: func(ctx context.Context) error {
			if fresh, _ := s.Ring.Fresh(); !fresh || !elapsed.Pause(ctx, s.BarrierTakes) {
				return context.DeadlineExceeded
			}
			return nil
		},
		Submit: func([]byte) error {
			s.Changes.Add(1)
			return nil
		},
	})
	s.Behave(nil)
	s.http.TLS = transport.NewIdentity(s.Signer.Key).Server(func(transport.Key) error { return nil })
	s.http.EnableHTTP2, s.http.Config.ErrorLog = true, log.New(io.Discard, "", 0)
	s.http.StartTLS()
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	s.Requests.Add(1)
	(*s.current.Load()).ServeHTTP(w, r)
}

// URL returns the server's base address.
func (s *Server) URL() string { return s.http.URL }

// Stop closes the server and its connections.
func (s *Server) Stop() {
	_ = s.http.Config.Close()
	s.http.Close()
}

// SetFresh says whether the server believes itself in touch with a quorum.
func (s *Server) SetFresh(fresh bool) {
	var until time.Time
	if fresh {
		until = time.Now().Add(time.Hour)
	}
	s.Ring.SetFreshUntil(until)
}

// Behaviour changes what a server does with requests.
type Behaviour func(honest http.Handler) http.Handler

// Behave replaces the server's behaviour. Nil is honest.
func (s *Server) Behave(b Behaviour) {
	handler := s.honest
	if b != nil {
		handler = b(handler)
	}
	s.current.Store(&handler)
}

// Hang never answers those procedures, or with "" any.
func Hang(procedures ...string) Behaviour {
	return func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !slices.Contains(procedures, "") && !slices.Contains(procedures, r.URL.Path) {
				honest.ServeHTTP(w, r)
				return
			}
			_, _ = io.Copy(io.Discard, r.Body) // Until then, HTTP/1.1 does not notice a caller leave.
			<-r.Context().Done()
		})
	}
}

// Tamper alters the answers of one procedure, whose type is M.
func Tamper[M any, P interface {
	*M
	proto.Message
}](procedure string, alter func(P)) Behaviour {
	return func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			recorded := httptest.NewRecorder()
			honest.ServeHTTP(recorded, r)
			body, answer := recorded.Body.Bytes(), P(new(M))
			if r.URL.Path == procedure && recorded.Code == http.StatusOK && proto.Unmarshal(body, answer) == nil {
				alter(answer)
				body, _ = proto.Marshal(answer)
			}
			maps.Copy(w.Header(), recorded.Header())
			w.Header().Del("Content-Length")
			w.WriteHeader(recorded.Code)
			_, _ = w.Write(body)
		})
	}
}
