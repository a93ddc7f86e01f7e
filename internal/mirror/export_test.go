package mirror

import (
	"context"
	"net/http"
)

// AsStranger returns the mirror's handler as another user of its machine, or of any other, meets it.
func (m *Mirror) AsStranger() http.Handler {
	handler := m.handler()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), ownerKey{}, func() bool { return false })))
	})
}

var UserOf = userOf
