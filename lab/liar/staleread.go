package liar

import (
	"net/http"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// staleRead stops its readers' clock. From the first read on it gives the version of that moment,
// truly certified and tagged fresh, even to those who name a later one.
type staleRead struct {
	deaf
	mu     sync.Mutex
	frozen http.Handler
}

func (*staleRead) speak(*scene) {}

// handler returns nil until there is a version to stop at.
func (a *staleRead) handler(config api.Config) http.Handler {
	a.mu.Lock()
	defer a.mu.Unlock()
	v := config.Ring.Latest()
	if a.frozen != nil || v == nil {
		return a.frozen
	}
	config.Ring = versions.NewRing(v.View.Plan(), config.Ring.Lineage())
	config.Ring.Add(time.Now(), v)
	config.Ring.SetFreshUntil(time.Now().AddDate(1, 0, 0))
	config.Ring.Confirm(time.Now().AddDate(1, 0, 0))
	old, mux := api.New(config), http.NewServeMux()
	mux.Handle("/", old)
	intercept[pb.AskRequest, pb.SignedAnswers](mux, pbconnect.ViewServiceAskProcedure, old, func(r *pb.AskRequest) { r.Version = 0 }, nil)
	intercept[pb.ProveRequest, pb.ProveResponse](mux, pbconnect.ViewServiceProveProcedure, old, func(r *pb.ProveRequest) { r.Version = 0 }, nil)
	intercept(mux, pbconnect.ViewServiceHeadProcedure, old, func(r *pb.HeadRequest) { r.Hold = 0 }, func(r *pb.HeadResponse) { r.Age = nil })
	a.frozen = mux
	return mux
}
