package web

import (
	"fmt"
	"net/http"
	"strconv"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// Speaking states the server's protocol, and refuses the callers that speak another. One that states none is served.
func Speaking(next http.Handler) http.Handler {
	own, refusals := strconv.Itoa(transport.Protocol), connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(transport.ProtocolHeader, own)
		if theirs := r.Header.Get(transport.ProtocolHeader); theirs != "" && theirs != own {
			err := fmt.Errorf("this server speaks protocol %s, and the caller speaks protocol %.12s; upgrade the older of the two", own, theirs)
			_ = refusals.Write(w, r, connect.NewError(connect.CodeUnimplemented, err)) // It fails only if the caller has gone.
			return
		}
		next.ServeHTTP(w, r)
	})
}
