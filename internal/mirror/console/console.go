// Package console is the web page that a mirror serves: a map of the network, and the state of the
// cluster. The page is plain HTML, CSS and JavaScript in the page folder, with no build step. It
// loads nothing from elsewhere, and its policy forbids turning text into markup.
//
// The paths under /console/ serve that page alone, and may change in any release.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cairn-sdn/cairn/internal/query/follow"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/proto/pb"
)

//go:embed page/*.html page/*.css page/*.js page/*.svg
var page embed.FS

const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types painter"

// Config is what the console shows.
type Config struct {
	// Ring must hold a version by the first call.
	Ring *versions.Ring
	// Controllers returns, soon, the statuses of those controllers that answer, by name.
	Controllers func(context.Context) map[string]*pb.ServerStatus
	// Progress, unless nil, returns the state of the mirror's follower.
	Progress func() follow.Progress
}

type console struct {
	Config
	charts charts

	mu      sync.Mutex
	samples []sample // oldest first
	latency latency
}

// New returns the console's handler, for the root path.
func New(config Config) http.Handler {
	c := &console{Config: config}
	files, _ := fs.Sub(page, "page") // The path is valid.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /console/chart", func(w http.ResponseWriter, _ *http.Request) { respond(w, c.charts.of(c.Ring.Plan())) })
	mux.HandleFunc("GET /console/state", func(w http.ResponseWriter, r *http.Request) { respond(w, c.state(r.Context())) })
	mux.HandleFunc("GET /console/evidence/{id}", c.evidence)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		mux.ServeHTTP(w, r)
	})
}

func respond(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // It fails only if the browser has gone.
}

// evidence gives a conviction's proof as a file for cairnctl verify.
func (c *console) evidence(w http.ResponseWriter, r *http.Request) {
	for _, a := range accusations(c.Ring.Latest()) {
		if ident.Sum(a.Proof).String() == r.PathValue("id") {
			text, _ := protojson.Marshal(&pb.Exhibit{Format: accuse.ExhibitFormat, Content: &pb.Exhibit_Accusation{Accusation: a.Proof}}) // It never fails.
			respond(w, json.RawMessage(text))
			return
		}
	}
	http.NotFound(w, r)
}
