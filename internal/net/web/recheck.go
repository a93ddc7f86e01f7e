package web

import (
	"net/http"

	"connectrpc.com/connect"
)

// Rechecking returns a writer that gives out an answer only while admitted returns nil. A caller is let in before its request
// is read, but is answered from a later version, whose plan may have removed its key.
func Rechecking(w http.ResponseWriter, r *http.Request, admitted func() error) http.ResponseWriter {
	return &rechecking{ResponseWriter: w, request: r, admitted: admitted}
}

type rechecking struct {
	http.ResponseWriter
	request  *http.Request
	admitted func() error
	begun    bool
	refusal  error
}

// check refuses in the answer's place, or else cuts it short.
func (w *rechecking) check() error {
	if w.refusal != nil {
		return w.refusal
	}
	if w.refusal = w.admitted(); w.refusal != nil {
		if w.begun {
			panic(http.ErrAbortHandler) // To end quietly would pass a part off as the whole.
		}
		clear(w.Header())
		_ = connect.NewErrorWriter().Write(w.ResponseWriter, w.request, w.refusal) // It fails only if the caller has gone.
	}
	w.begun = true
	return w.refusal
}

// Header keeps the handler's trailers out of a refusal.
func (w *rechecking) Header() http.Header {
	if w.refusal != nil && w.begun {
		return http.Header{}
	}
	return w.ResponseWriter.Header()
}

func (w *rechecking) WriteHeader(status int) {
	if w.check() == nil {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *rechecking) Write(b []byte) (int, error) {
	if err := w.check(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(b)
}

func (w *rechecking) Flush() {
	if w.check() == nil {
		_ = http.NewResponseController(w.ResponseWriter).Flush() // It fails only if the caller has gone.
	}
}

func (w *rechecking) Unwrap() http.ResponseWriter { return w.ResponseWriter }
