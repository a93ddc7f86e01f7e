package mirror

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// stream is reset when its write deadline passes, whether or not a write is waiting, as in HTTP/2.
type stream struct {
	*httptest.ResponseRecorder
	deadline *time.Timer
	deaf     bool
}

func (s *stream) SetWriteDeadline(at time.Time) error {
	s.deadline.Reset(time.Until(at))
	return nil
}

func (s *stream) Write(p []byte) (int, error) {
	wait := time.Second
	if s.deaf {
		wait = time.Hour
	}
	select {
	case <-s.deadline.C:
		return 0, os.ErrDeadlineExceeded
	case <-time.After(wait):
		return len(p), nil
	}
}

func TestOnlyACallerThatDoesNotReadIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := &stream{ResponseRecorder: httptest.NewRecorder(), deadline: time.NewTimer(24 * time.Hour)}
		impatiently(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write([]byte("news"))
			select {
			case <-caller.deadline.C:
				t.Error("a quiet stream was reset")
			case <-time.After(10 * writeLimit):
			}
			caller.deaf = true
			began := time.Now()
			if _, err := w.Write([]byte("more")); err == nil || (time.Since(began)-writeLimit).Abs() > time.Second {
				t.Errorf("a write that nobody took gave %v after %v", err, time.Since(began))
			}
		})).ServeHTTP(caller, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil))
	})
}
