package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/token"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// maxGrants bounds the tokens whose signatures are remembered.
const maxGrants = 4096

// access lets in the callers that show a token. It needs none from root or the mirror's own user on the same machine, who can read its key.
type access struct {
	*Mirror
	mu     sync.Mutex
	grants map[string]token.Grant
}

var errUnlisted = errors.New("the plan does not list the token's key as a reader's")

type ownerKey struct{}

// noteOwner gives a connection's requests the means to learn, once, whether a user who needs no token made it.
func noteOwner(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, ownerKey{}, sync.OnceValue(func() bool {
		user, known := userOf(c.RemoteAddr().(*net.TCPAddr), c.LocalAddr().(*net.TCPAddr))
		return known && (user == 0 || user == uint64(os.Geteuid()))
	}))
}

// userOf returns the user whose process on this machine has made a connection. The kernel lists a socket that
// has been closed as root's, but with no inode.
func userOf(from, to *net.TCPAddr) (user uint64, known bool) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, false
	}
	for _, list := range []func() (procfs.NetTCP, error){proc.NetTCP, proc.NetTCP6} { //nolint:staticcheck // Netlink is quicker, but this runs once for a connection with no token.
		sockets, _ := list() // The machine may have no IPv6.
		for _, s := range sockets {
			if s.Inode != 0 && s.LocalAddr.Equal(from.IP) && s.LocalPort == uint64(from.Port) && s.RemAddr.Equal(to.IP) && s.RemPort == uint64(to.Port) {
				return s.UID, true
			}
		}
	}
	return 0, false
}

// proxied reports whether a proxy says that it passes the request on. Its user is not the caller's.
func proxied(r *http.Request) bool {
	return slices.ContainsFunc([]string{"Forwarded", "Via", "X-Forwarded-For", "X-Real-Ip"}, func(name string) bool { return r.Header.Get(name) != "" })
}

// guard refuses the other callers. A browser then asks for a password, which is the token.
func (a *access) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, password, _ := r.BasicAuth()
		bearer, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
		text := cmp.Or(r.Header.Get(remote.TokenHeader), password, bearer)
		grant, err := a.check(text)
		if err == nil && r.URL.Path == pbconnect.MirrorServiceWatchProcedure { // No other call outlasts its token for long.
			ctx, end := context.WithCancel(r.Context())
			defer end()
			go func() {
				defer end()
				for lapsed := error(nil); lapsed == nil && elapsed.Pause(ctx, time.Second); {
					_, lapsed = a.check(text)
				}
			}()
			r = r.WithContext(ctx)
		}
		if err != nil && (proxied(r) || !r.Context().Value(ownerKey{}).(func() bool)()) {
			w.Header().Set("WWW-Authenticate", `Basic realm="Cairn"`)
			err = fmt.Errorf("%w; run `cairnctl token`, and give that as the password or the bearer token", err)
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnauthenticated, err)) // It fails only if the caller has gone.
			return
		}
		if err == nil {
			w = web.Rechecking(w, r, func() error {
				if a.ring.Plan().MayRead(grant.Reader) {
					return nil
				}
				return connect.NewError(connect.CodeUnauthenticated, errUnlisted)
			})
		}
		next.ServeHTTP(w, r)
	})
}

func (a *access) check(text string) (token.Grant, error) {
	a.mu.Lock()
	grant, known := a.grants[text]
	a.mu.Unlock()
	if text == "" {
		return grant, errors.New("this mirror needs a token")
	} else if !known {
		var err error
		if grant, err = token.Verify(a.config.Lineage.Cluster(), text); err != nil {
			return grant, err
		}
	}
	if !a.ring.Plan().MayRead(grant.Reader) {
		return grant, errUnlisted
	} else if time.Now().After(grant.Until) {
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
