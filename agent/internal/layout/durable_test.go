package layout_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestEachChangeOfTheRecordIsSynced(t *testing.T) {
	r := newRig(t, "red")
	database := string(r.Database)
	r.Database = ovsdb.Database(filepath.Join(r.bridge.Folder(), "tap.sock"))
	tap := must.Get(new(net.ListenConfig).Listen(t.Context(), "unix", string(r.Database)))
	defer tap.Close()
	var changes, synced atomic.Int32
	go func() {
		for client, err := tap.Accept(); err == nil; client, err = tap.Accept() {
			var request json.RawMessage
			_ = json.NewDecoder(client).Decode(&request) // The client tells of any failure.
			if bytes.Contains(request, []byte(`"op":"update","row":{"external_ids":["map",[["cairn-layout"`)) {
				if changes.Add(1); bytes.Contains(request, []byte(`"durable":true`)) {
					synced.Add(1)
				}
			}
			server := must.Get(new(net.Dialer).DialContext(t.Context(), "unix", database))
			go func() { _, _ = io.Copy(server, io.MultiReader(bytes.NewReader(request), client)); _ = server.Close() }()
			go func() { _, _ = io.Copy(client, server); _ = client.Close() }()
		}
	}()
	r.adopt("red", tenant)
	must.Pass(t, r.FilterHandover(t.Context(), true))
	must.Pass(t, r.Release(t.Context(), "red"))
	if changes.Load() < 3 || synced.Load() != changes.Load() {
		t.Errorf("%d of %d changes were synced", synced.Load(), changes.Load())
	}
}
