package remote

import (
	"context"
	"net/http"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// renewable is a controller's shared connection, which another can replace.
type renewable struct {
	template *http.Transport
	current  atomic.Pointer[http.Transport]
	view     func(http.RoundTripper) pbconnect.ViewServiceClient
}

func newRenewable(template *http.Transport) *renewable {
	r := &renewable{template: template}
	r.current.Store(template.Clone())
	return r
}

func (r *renewable) RoundTrip(request *http.Request) (*http.Response, error) {
	return r.current.Load().RoundTrip(request)
}

// Renew dials a controller beside its present connection, which may stay silent for seconds after a cut has ended. If the new one is
// answered while the old is still silent, later calls go by it. Those under way are left to end.
func (s *Server) Renew(ctx context.Context, silent func() bool) {
	r := s.shared
	if r == nil {
		return
	}
	spare := r.template.Clone()
	if _, err := r.view(spare).Head(ctx, new(pb.HeadRequest)); err == nil && silent() {
		spare = r.current.Swap(spare)
	}
	spare.CloseIdleConnections()
}
