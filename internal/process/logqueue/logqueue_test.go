package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
)

// reader takes lines once it is awake, but for the first few that it fails.
type reader struct {
	bytes.Buffer
	awake chan struct{}
	fails int
}

func (r *reader) Write(p []byte) (int, error) {
	<-r.awake
	if r.fails--; r.fails >= 0 {
		return 0, syscall.ENOSPC
	}
	return r.Buffer.Write(p)
}

func text(w io.Writer) slog.Handler { return slog.NewTextHandler(w, nil) }

func TestEveryLineIsWrittenOrCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 3 * maxLines
		r, before := &reader{awake: make(chan struct{}), fails: 5}, Dropped()
		log, closeLog := Open(r, text)
		for range lines {
			log.Info("busy")
		}
		close(r.awake)
		closeLog()
		written := strings.Count(r.String(), "msg=busy")
		if lost := lines - written; written < maxLines-5 || Dropped()-before != uint64(lost) || !strings.HasSuffix(r.String(), fmt.Sprintf("lines=%d\n", lost)) {
			t.Errorf("%d lines were written and %d counted, and the log ends in %q", written, Dropped()-before, r.String()[r.Len()-100:])
		}
	})
}
