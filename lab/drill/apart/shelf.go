package apart

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/google/renameio/v2"

	"github.com/cairn-sdn/cairn/lab/drill/clock"
)

// mark is a file that a machine puts on its shelf once it has done a step.
type mark string

// The steps, in their order. The judge alone marks founded, started, over, exported and gathered.
const (
	founded  mark = "run.tar"
	ready    mark = "ready"
	loaded   mark = "loaded"
	started  mark = "started" // holds time 0
	settled  mark = "settled" // holds what spoiled the run, if anything did
	over     mark = "over"    // the switches and readers may stop
	exported mark = "exported"
	recorded mark = "out.tar"
	gathered mark = "gathered"
	finished mark = "finished"
)

const (
	pollEvery = 200 * time.Millisecond
	clockPath = "/clock"
)

// shelf serves a folder for reading, and the time.
func shelf(dir string) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServer(http.Dir(dir)))
	mux.HandleFunc("GET "+clockPath, func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(w, time.Now().UnixNano()) })
	return mux
}

func (r *run) mark(m mark, text string) error {
	return renameio.WriteFile(r.path(string(m)), []byte(text), 0o644)
}

func (r *run) marked(m mark) bool {
	_, err := os.Stat(r.path(string(m)))
	return err == nil
}

// markWithFolder makes a mark that holds a whole folder.
func (r *run) markWithFolder(ctx context.Context, m mark, dir string) error {
	partial := r.path(string(m) + ".partial")
	if err := call(ctx, "tar", "-cf", partial, "-C", dir, "."); err != nil {
		return err
	}
	return os.Rename(partial, r.path(string(m)))
}

// get passes a file on a host's shelf to read.
func (m *Machine) get(ctx context.Context, host, path string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+net.JoinHostPort(host, strconv.Itoa(m.Port))+path, nil)
	if err != nil {
		return err
	}
	response, err := direct.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s%s: %s", host, path, response.Status)
	}
	return read(response.Body)
}

// direct uses no proxy, whose delay would count as skew.
var direct = &http.Client{Transport: &http.Transport{ResponseHeaderTimeout: 5 * time.Second}}

// await tries until a host's mark has been read.
func (r *run) await(ctx context.Context, host string, m mark, read func(io.Reader) error) error {
	var err error
	if clock.Poll(ctx, pollEvery, func() bool { err = r.get(ctx, host, "/"+r.name+"/"+string(m), read); return err == nil }) {
		return nil
	}
	return fmt.Errorf("waiting for %q from %s: %w", m, host, err)
}

func (r *run) awaitText(ctx context.Context, host string, m mark) (string, error) {
	var text bytes.Buffer
	err := r.await(ctx, host, m, func(body io.Reader) error {
		text.Reset()
		_, err := text.ReadFrom(body)
		return err
	})
	return text.String(), err
}

func (r *run) awaitFolder(ctx context.Context, host string, m mark, into string) error {
	if err := os.MkdirAll(into, 0o755); err != nil {
		return err
	}
	return r.await(ctx, host, m, func(body io.Reader) error {
		tar := exec.CommandContext(ctx, "tar", "-xf", "-", "-C", into)
		tar.Stdin = body
		return tar.Run()
	})
}
