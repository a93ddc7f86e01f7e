package main

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestLiarsNeitherCrashNorHoldTheExampleInPython(t *testing.T) {
	cluster, dir := standin.New(t, standin.Sample()), t.TempDir()
	key, list := filepath.Join(dir, "key"), filepath.Join(dir, "cluster.json")
	must.Pass(t, os.WriteFile(key, []byte(cluster.Grant("shop").Secret()), 0o600))
	cluster.SaveWrites()
	for range 2 { // The command may be repeated.
		var out bytes.Buffer
		if cli.Run(t.Context(), []string{"credentials", filepath.Join(dir, "reader.pem"), "--json", "--config", cluster.Config}, nil, &out, t.Output()) != 0 {
			t.Fatal("no credentials")
		}
		must.Pass(t, os.WriteFile(list, out.Bytes(), 0o600))
	}
	for i, lie := range []http.HandlerFunc{
		func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `[[1,1],["a",1]]`) },
		func(w http.ResponseWriter, r *http.Request) {
			for err := error(nil); err == nil && elapsed.Pause(r.Context(), time.Second); err = http.NewResponseController(w).Flush() {
				_, _ = io.WriteString(w, " ")
			}
		},
	} {
		cluster.Servers[i].Behave(func(http.Handler) http.Handler { return lie })
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	// Stand-ins lay no paths, so this is a write that ends with a refusal.
	example := exec.CommandContext(ctx, python(t), filepath.Join("..", "..", "examples", "provision", "provision.py"), list, key, "py", "10.50.0.0/16", "w", "nowhere")
	if out, _ := example.CombinedOutput(); ctx.Err() != nil || !bytes.HasPrefix(out, []byte("refused: ")) {
		t.Errorf("%v\n%s", ctx.Err(), out)
	}
}
