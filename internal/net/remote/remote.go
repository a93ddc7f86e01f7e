// Package remote connects to the API of a controller or a mirror. It checks who answers, and
// nothing of what they say.
package remote

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

const (
	dialTimeout = 2 * time.Second
	maxResponse = 32 << 20
	// HTTP/1.1 has no ping, so an idle connection, which may have died, is soon dropped.
	briskConnections, briskIdle = 16, 5 * time.Second
	// An event of a route's history comes whole, with all its causes.
	maxMirrorResponse = 256 << 20
)

// Server is one server's API. It connects at the first call.
type Server struct {
	pbconnect.ViewServiceClient
	// MirrorServiceClient is nil for a controller.
	pbconnect.MirrorServiceClient
	// ArchiveServiceClient is nil for a mirror.
	pbconnect.ArchiveServiceClient
	// Brisk suits a steady stream of small calls that are seldom abandoned. To a controller it speaks
	// HTTP/1.1 on a few connections of its own, which costs a third less a call, and fewer packets.
	Brisk pbconnect.ViewServiceClient
	// Plain makes calls of other kinds to a controller, such as those of a recovery. It is nil for a mirror.
	Plain *http.Client
	// shared is nil for a mirror.
	shared *renewable
	brisk  *http.Transport
}

// Controller reaches a controller over mutual TLS.
func Controller(self *transport.Identity, dial transport.DialFunc, m *cert.Member) *Server {
	secure := func() *http.Transport {
		return &http.Transport{
			DialContext:            dialer(dial),
			TLSClientConfig:        self.Client(m.Key.Public().Array()),
			TLSHandshakeTimeout:    dialTimeout,
			DisableCompression:     true,
			MaxResponseHeaderBytes: maxError,
		}
	}
	shared, brisk := secure(), secure()
	shared.DialContext = hearingOut(shared.DialContext)
	shared.ForceAttemptHTTP2, shared.MaxConnsPerHost, shared.IdleConnTimeout = true, 1, time.Minute
	shared.HTTP2 = &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: dialTimeout}
	brisk.MaxConnsPerHost, brisk.MaxIdleConnsPerHost, brisk.IdleConnTimeout = briskConnections, briskConnections, briskIdle
	current := newRenewable(shared)
	over := func(t http.RoundTripper) (connect.HTTPClient, string, connect.ClientOption, connect.ClientOption) {
		return direct(stating{RoundTripper: bounded{t}}), URL(m), limits(maxResponse), connect.WithCodec(Weighing{})
	}
	current.view = func(t http.RoundTripper) pbconnect.ViewServiceClient { return pbconnect.NewViewServiceClient(over(t)) }
	return &Server{
		ViewServiceClient: current.view(current), ArchiveServiceClient: pbconnect.NewArchiveServiceClient(over(current)),
		Brisk: current.view(brisk), Plain: direct(stating{RoundTripper: bounded{current}}), shared: current, brisk: brisk,
	}
}

// URL returns the base address of a controller's API.
func URL(m *cert.Member) string { return (&url.URL{Scheme: "https", Host: m.APIAddress}).String() }

// ClusterHeader names the cluster that a call to a mirror is about. The mirror of another refuses the call.
const ClusterHeader = "Cairn-Cluster"

// stating puts the client's protocol on each request, and for a mirror the cluster too.
type stating struct {
	http.RoundTripper
	cluster string
}

func (s stating) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(transport.ProtocolHeader, strconv.Itoa(transport.Protocol))
	if s.cluster != "" {
		r.Header.Set(ClusterHeader, s.cluster)
	}
	return s.RoundTripper.RoundTrip(r)
}

// Mirror reaches a cluster's mirror over mutual TLS at a host and port. A URL may be a proxy's, and so gets tokens.
func Mirror(address string, cluster ident.Cluster, key keys.Private[keys.Reader]) *Server {
	connections := mirrorTransport()
	var proving http.RoundTripper = connections
	if isURL(address) {
		proving = &signing{RoundTripper: connections, key: key, cluster: cluster}
	} else {
		connections.TLSClientConfig, connections.TLSHandshakeTimeout = transport.NewIdentity(key).ToAnyone(), 5*dialTimeout
	}
	calls, address := direct(stating{proving, cluster.String()}), mirrorURL("https", address)
	view := pbconnect.NewViewServiceClient(calls, address, limits(maxResponse))
	return &Server{view, pbconnect.NewMirrorServiceClient(calls, address, limits(maxMirrorResponse)), nil, view, nil, nil, connections}
}

func isURL(address string) bool { return strings.Contains(address, "://") }

func mirrorURL(scheme, address string) string {
	if isURL(address) {
		return address
	}
	return (&url.URL{Scheme: scheme, Host: address}).String()
}

func mirrorTransport() *http.Transport {
	return &http.Transport{DialContext: dialer(transport.TCP{}.Dial), DisableCompression: true, MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute}
}

// Close closes the connections that are not in use.
func (s *Server) Close() {
	if s.brisk.CloseIdleConnections(); s.shared != nil {
		s.shared.current.Load().CloseIdleConnections()
	}
}

// direct follows no redirect, which is just a wrong answer.
func direct(transport http.RoundTripper) *http.Client {
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

func limits(size int) connect.ClientOption {
	return connect.WithClientOptions(connect.WithReadMaxBytes(size), connect.WithAcceptCompression("gzip", nil, nil))
}

func dialer(dial transport.DialFunc) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return transport.DialWatched(ctx, dial, address)
	}
}
