package mirror_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// overPromise is longer than an update stays fresh.
const overPromise = 600 * time.Millisecond

func TestAWatchIsFreshHoweverLongItsConnectionTakesToOpen(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, false)
	tunnel := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer tunnel.Close()
	carry := func(to, from net.Conn) {
		_, _ = io.Copy(to, from) // Either end may hang up.
		_ = to.Close()
	}
	go func() {
		for near, err := tunnel.Accept(); err == nil; near, err = tunnel.Accept() {
			time.Sleep(overPromise)
			if far, err := new(net.Dialer).DialContext(t.Context(), "tcp", m.address); err == nil {
				go carry(near, far)
				go carry(far, near)
			}
		}
	}()
	c := must.Get(client.Open(cluster.Config, client.WithMirror(tunnel.Addr().String())))
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for u, err := range c.Watch(ctx, client.AsOf{}, false) {
		if must.Pass(t, err); !u.Stale {
			return
		}
	}
}

func TestAProxyIsToldNotToHoldAWatchBack(t *testing.T) {
	cluster := sample(t)
	headers := make(chan http.Header, 1)
	c := follow(t, cluster, false).through(cluster, func(mirror http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			defer func() {
				if w.Header().Get("Content-Type") == "application/connect+proto" {
					select {
					case headers <- w.Header().Clone():
					default:
					}
				}
			}()
			mirror.ServeHTTP(w, r)
		})
	})
	for _, err := range c.Watch(t.Context(), client.AsOf{}, false) {
		must.Pass(t, err)
		break
	}
	if got := (<-headers).Get("X-Accel-Buffering"); got != "no" {
		t.Errorf("X-Accel-Buffering is %q", got)
	}
}
