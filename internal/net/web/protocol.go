package web

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// Speaking states the server's protocol, and refuses the callers that speak another. One that states none is served.
func Speaking(next http.Handler) http.Handler {
	own, refusals := strconv.Itoa(transport.Protocol), connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(transport.ProtocolHeader, own)
		if theirs := protocolOf(r); theirs != "" && theirs != own {
			err := fmt.Errorf("this server speaks protocol %s, and the caller speaks protocol %.12s; upgrade the older of the two", own, theirs)
			_ = refusals.Write(w, r, connect.NewError(connect.CodeUnimplemented, err)) // It fails only if the caller has gone.
			return
		}
		next.ServeHTTP(w, r)
	})
}

// protocolOf also knows the clients of the first protocol, which would take today's proofs for lies. They are
// Connect's Go client with all compression turned off, which is not how that comes.
func protocolOf(r *http.Request) string {
	stated := r.Header.Get(transport.ProtocolHeader)
	if stated == "" && strings.HasPrefix(r.UserAgent(), "connect-go/") && r.Header.Get("Connect-Accept-Encoding") == "" &&
		!strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		return strconv.Itoa(transport.FirstProtocol)
	}
	return stated
}
