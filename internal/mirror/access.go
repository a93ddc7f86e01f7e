package mirror

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/token"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// maxGrants bounds the tokens whose signatures are remembered.
const maxGrants = 4096

// access lets in the callers that prove a reader's key by TLS, or show its token for this mirror.
type access struct {
	*Mirror
	key, challenge token.Audience

	mu     sync.Mutex
	grants map[string]token.Grant
}

func newAccess(m *Mirror) *access {
	a := &access{Mirror: m, key: m.config.Key.Public().Array(), grants: map[string]token.Grant{}}
	rand.Read(a.challenge[:])
	return a
}

var errUnlisted = errors.New("the plan does not list the caller's key as a reader's")

// guard refuses the other callers. A browser then asks for a password, which is the token.
func (a *access) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		check := a.checkOf(r)
		reader, err := check()
		if err != nil {
			if r.Header.Get("Sec-Fetch-Dest") != "empty" { // A prompt would keep the refusal from the console's script.
				w.Header().Set("WWW-Authenticate", `Basic realm="Cairn"`)
			}
			w.Header().Set(remote.KeyHeader, a.key.String())
			w.Header().Set(remote.ChallengeHeader, a.challenge.String())
			if !errors.Is(err, errUnlisted) {
				err = fmt.Errorf("%w; run `cairnctl token`, and give that as the password or the bearer token", err)
			}
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnauthenticated, err)) // It fails only if the caller has gone.
			return
		}
		if r.URL.Path == pbconnect.MirrorServiceWatchProcedure { // No other call outlasts its token for long.
			ctx, end := context.WithCancel(r.Context())
			defer end()
			go func() {
				defer end()
				for lapsed := error(nil); lapsed == nil && elapsed.Pause(ctx, time.Second); {
					_, lapsed = check()
				}
			}()
			r = r.WithContext(ctx)
		}
		w = web.Rechecking(w, r, func() error {
			if a.ring.Plan().MayRead(reader) {
				return nil
			}
			return connect.NewError(connect.CodeUnauthenticated, errUnlisted)
		})
		next.ServeHTTP(w, r)
	})
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// checkOf returns what names a request's caller, and refuses one who may not read at the time.
func (a *access) checkOf(r *http.Request) func() (transport.Key, error) {
	conn, _ := r.Context().Value(connKey{}).(net.Conn)
	key, proved := transport.CallerOf(conn)
	_, password, _ := r.BasicAuth()
	bearer, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	text := cmp.Or(r.Header.Get(remote.TokenHeader), password, bearer)
	return func() (_ transport.Key, err error) {
		grant := token.Grant{Reader: key}
		if !proved {
			grant, err = a.grantOf(text)
		}
		if err == nil && !a.ring.Plan().MayRead(grant.Reader) {
			err = errUnlisted
		}
		return grant.Reader, err
	}
}

func (a *access) grantOf(text string) (token.Grant, error) {
	a.mu.Lock()
	grant, known := a.grants[text]
	a.mu.Unlock()
	if text == "" {
		return grant, errors.New("this mirror needs a token")
	} else if !known {
		var err error
		if grant, err = a.own(text); err != nil {
			return grant, err
		}
	}
	switch {
	case !a.ring.Plan().MayRead(grant.Reader): // A stranger's tokens take no room.
		return grant, errUnlisted
	case time.Now().After(grant.Until):
		return grant, fmt.Errorf("by the mirror's clock the token ran out at %s", grant.Until.UTC().Format(time.RFC3339))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.grants) == maxGrants {
		clear(a.grants)
	}
	a.grants[text] = grant
	return grant, nil
}

// own returns that one of a caller's tokens which is for this mirror.
func (a *access) own(tokens string) (token.Grant, error) {
	for _, text := range strings.SplitN(tokens, " ", remote.MaxTokens) {
		grant, err := token.Verify(a.config.Lineage.Cluster(), text)
		if err != nil || slices.Contains([]token.Audience{a.key, a.challenge.Answer(), {}}, grant.Audience) {
			return grant, err
		}
	}
	return token.Grant{}, errors.New("the token is for another mirror")
}
