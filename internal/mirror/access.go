package mirror

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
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

var (
	errUnlisted = errors.New("the plan does not list the caller's key as a reader's")
	errNoPlan   = errors.New("this mirror has no version of the view yet, and so cannot tell who may read; its /readyz says why")
	errNoToken  = errors.New("this mirror needs a token")
)

// admit goes by a certified version's plan, and never by the founding one, whose keys may since have been removed.
func (a *access) admit(reader transport.Key) error {
	switch v := a.ring.Latest(); {
	case v == nil:
		return errNoPlan
	case !v.View.Plan().MayRead(reader):
		return errUnlisted
	}
	return nil
}

// guard refuses the other callers. A browser then asks for a password, which is the token.
func (a *access) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		check := a.checkOf(r)
		reader, err := check()
		if err != nil {
			maps.Copy(w.Header(), a.challenges(r, err))                    // A stream's error would have them only in its body.
			_ = connect.NewErrorWriter().Write(w, r, unauthenticated(err)) // It fails only if the caller has gone.
			return
		}
		web.Admitted(r, reader)
		r = r.WithContext(context.WithValue(r.Context(), callerKey{}, reader))
		if r.URL.Path == pbconnect.MirrorServiceWatchProcedure { // No other call outlasts its token for long.
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), checkKey{}, check)))
			return
		}
		next.ServeHTTP(web.Rechecking(w, r, func() error {
			if a.admit(reader) == nil {
				return nil
			}
			refusal := unauthenticated(errUnlisted)
			maps.Copy(refusal.Meta(), a.challenges(r, errUnlisted))
			return refusal
		}), r)
	})
}

// challenges returns the headers of a refusal, by RFC 9110 and RFC 6750.
func (a *access) challenges(r *http.Request, cause error) http.Header {
	h := http.Header{remote.KeyHeader: {a.key.String()}, remote.ChallengeHeader: {a.challenge.String()}}
	if r.Header.Get("Sec-Fetch-Dest") != "empty" && !errors.Is(cause, errNoPlan) { // A prompt would hide the refusal from the console's script, or from its user.
		h.Add("WWW-Authenticate", `Basic realm="Cairn"`)
	}
	if errors.Is(cause, errNoToken) {
		h.Add("WWW-Authenticate", `Bearer realm="Cairn"`)
	} else {
		h.Add("WWW-Authenticate", `Bearer realm="Cairn", error="invalid_token"`)
	}
	if fresh, _ := a.ring.Fresh(); errors.Is(cause, errNoPlan) || errors.Is(cause, errUnlisted) && !fresh { // A stale plan may be older than the key.
		h.Set("Retry-After", "1")
	}
	return h
}

func unauthenticated(cause error) *connect.Error {
	if !errors.Is(cause, errUnlisted) && !errors.Is(cause, errNoPlan) {
		cause = fmt.Errorf("%w; run `cairnctl token`, and give that as the password or the bearer token", cause)
	}
	return connect.NewError(connect.CodeUnauthenticated, cause)
}

type callerKey struct{}

// callerOf returns the reader that guard has let in.
func callerOf(ctx context.Context) transport.Key { return ctx.Value(callerKey{}).(transport.Key) }

type checkKey struct{}

// admission fails once the caller of a watch may no longer read.
func admission(ctx context.Context) error {
	if _, err := ctx.Value(checkKey{}).(check)(); err != nil {
		return unauthenticated(err)
	}
	return nil
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// provedKey returns the key that a request's caller has proved by TLS, if any.
func provedKey(r *http.Request) (transport.Key, bool) {
	conn, _ := r.Context().Value(connKey{}).(net.Conn)
	return transport.CallerOf(conn)
}

// bearerToken leaves alone the credentials of other schemes, which may be for a proxy.
func bearerToken(r *http.Request) string {
	switch scheme, credentials, spaced := strings.Cut(r.Header.Get("Authorization"), " "); {
	case strings.EqualFold(scheme, "Bearer"):
		return strings.TrimLeft(credentials, " ")
	case !spaced:
		return scheme
	}
	return ""
}

// check names a request's caller, and refuses one who may not read at the time.
type check func() (transport.Key, error)

func (a *access) checkOf(r *http.Request) check {
	key, proved := provedKey(r)
	_, password, _ := r.BasicAuth()
	text := cmp.Or(r.Header.Get(remote.TokenHeader), password, bearerToken(r))
	return func() (transport.Key, error) {
		if proved {
			return key, a.admit(key)
		}
		grant, err := a.grantOf(text)
		return grant.Reader, err
	}
}

func (a *access) grantOf(text string) (token.Grant, error) {
	a.mu.Lock()
	grant, known := a.grants[text]
	a.mu.Unlock()
	if text == "" {
		return grant, errNoToken
	} else if !known {
		var err error
		if grant, err = a.own(text); err != nil {
			return grant, err
		}
	}
	if err := a.admit(grant.Reader); err != nil { // A stranger's tokens take no room.
		return grant, err
	}
	if time.Now().After(grant.Until) {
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
