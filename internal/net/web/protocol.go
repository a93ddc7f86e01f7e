package web

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// checked are the calls that no plain caller makes.
var checked = []string{"Ask", "Prove", "Catchup", "Follow"}

// Speaking states the server's protocol, and refuses the callers that speak another. One that states none is served.
func Speaking(next http.Handler) http.Handler {
	own, refusals := strconv.Itoa(transport.Protocol), connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(transport.ProtocolHeader, own)
		var err error
		if theirs := r.Header.Get(transport.ProtocolHeader); theirs != "" && theirs != own {
			err = mismatch(theirs)
		} else if slices.Contains(checked, path.Base(r.URL.Path)) {
			err = RefuseFirst(r.Header)
		}
		if err != nil {
			_ = refusals.Write(w, r, err) // It fails only if the caller has gone.
			return
		}
		next.ServeHTTP(w, r)
	})
}

// RefuseFirst is for a call whose answer the caller checks. It refuses the clients of the first protocol, which would take today's
// proofs for lies. They state none, and are Connect's Go client with all compression turned off, which is not how that comes.
func RefuseFirst(h http.Header) error {
	if h.Get(transport.ProtocolHeader) == "" && strings.HasPrefix(h.Get("User-Agent"), "connect-go/") &&
		h.Get("Connect-Accept-Encoding") == "" && !strings.Contains(h.Get("Accept-Encoding"), "gzip") {
		return mismatch(strconv.Itoa(transport.FirstProtocol))
	}
	return nil
}

func mismatch(theirs string) error {
	return connect.NewError(connect.CodeUnimplemented,
		fmt.Errorf("this server speaks protocol %d, and the caller speaks protocol %.12s; upgrade the older of the two", transport.Protocol, theirs))
}
