package remote

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/signed/token"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// lateReader refuses a first call, and reads its body only during the second, as a transport may.
type lateReader struct {
	first  io.Reader
	second []byte
}

func (l *lateReader) RoundTrip(r *http.Request) (*http.Response, error) {
	response := &http.Response{Header: http.Header{}, Body: http.NoBody}
	if l.first == nil {
		l.first = r.Body
		response.Header.Set(ChallengeHeader, token.Audience{1}.String())
		return response, nil
	}
	must.Get(io.ReadAll(l.first))
	l.second = must.Get(io.ReadAll(r.Body))
	return response, nil
}

func TestACallThatAMirrorChallengedIsSentAgainWhole(t *testing.T) {
	transport, body := new(lateReader), strings.NewReader("hello")
	r := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://127.0.0.1/", body))
	r.GetBody = func() (io.ReadCloser, error) { // As Connect does.
		body.Reset("hello")
		return r.Body, nil
	}
	s := &signing{RoundTripper: transport, key: keys.FromSeed[keys.Reader](ident.Sum(nil))}
	response, err := s.RoundTrip(r)
	must.Pass(t, err)
	if must.Pass(t, response.Body.Close()); string(transport.second) != "hello" {
		t.Errorf("the second call has the body %q", transport.second)
	}
}
