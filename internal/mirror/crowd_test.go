package mirror_test

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestIdleClientsLockNobodyOut(t *testing.T) {
	m := follow(t, sample(t), false)
	for range 1100 {
		conn := must.Get(net.Dial("tcp", m.address))
		context.AfterFunc(t.Context(), func() { _ = conn.Close() })
		must.Pass(t, conn.SetDeadline(time.Now().Add(patience)))
		must.Get(conn.Write([]byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")))
		must.Get(conn.Read(make([]byte, 1)))
	}
	if status, body := m.get("/metrics"); status != http.StatusOK || !strings.Contains(body, "cairn_log_lines_dropped_total 0") {
		t.Errorf("got %d %s", status, body)
	}
}
