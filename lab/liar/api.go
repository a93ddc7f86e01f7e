package liar

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// API returns the real API, behind the lies that are told to readers.
func (l *Liar) API(config api.Config) http.Handler {
	if config.Routers == nil {
		config.Routers = new(routers.Cache)
	}
	honest := api.New(config)
	dated := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if lie, ok := l.telling(workload.StaleRead).(*staleRead); ok {
			if old := lie.handler(config); old != nil {
				l.acted(workload.StaleRead, "answer")
				old.ServeHTTP(w, r)
				return
			}
		}
		honest.ServeHTTP(w, r)
	})
	misleading := badRoute{l, config}.handler(dated)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if l.swallows(r) {
			return
		}
		if l.telling(workload.BadRoute) != nil {
			misleading.ServeHTTP(w, r)
			return
		}
		dated.ServeHTTP(w, r)
	})
}

type message[T any] interface {
	*T
	proto.Message
}

type requestKey struct{}

// intercept serves one call by way of next, and may change the request before and the response after.
func intercept[Req, Res any, PReq message[Req], PRes message[Res]](mux *http.ServeMux, procedure string, next http.Handler, before func(PReq), after func(PRes)) {
	handler := connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, req *Req) (*Res, error) {
		if before != nil {
			before(req)
		}
		res := new(Res)
		if err := call(ctx, next, PReq(req), PRes(res)); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
		if after != nil {
			after(res)
		}
		return res, nil
	}, connect.WithCompression("gzip", nil, nil))
	mux.HandleFunc(procedure, func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), requestKey{}, r)))
	})
}

// call makes a Connect call within the process, as the reader whose request ctx carries.
func call(ctx context.Context, next http.Handler, req, res proto.Message) error {
	body, err := proto.Marshal(req)
	if err != nil {
		return err
	}
	outer := ctx.Value(requestKey{}).(*http.Request)
	inner, w := httptest.NewRequestWithContext(ctx, http.MethodPost, outer.URL.Path, bytes.NewReader(body)), httptest.NewRecorder()
	inner.TLS, inner.RemoteAddr = outer.TLS, outer.RemoteAddr
	inner.Header.Set("Content-Type", "application/proto")
	if next.ServeHTTP(w, inner); w.Code != http.StatusOK {
		return fmt.Errorf("%s", w.Body)
	}
	return proto.Unmarshal(w.Body.Bytes(), res)
}
