// Package logqueue stands between a program and the reader of its log, so that no trouble with that
// reader holds the program up. Lines wait in a bounded queue. Those that find it full, or cannot be
// written, are dropped and counted.
package logqueue

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	maxLines = 4096
	// Farewell is how long a program that is ending waits for its log's reader.
	Farewell = time.Second
)

var dropped atomic.Uint64

// Dropped returns how many lines the process has dropped.
func Dropped() uint64 { return dropped.Load() }

// Open returns a log that never waits for out, and the function that writes what is left at the end.
func Open(out io.Writer, format func(io.Writer) slog.Handler) (log *slog.Logger, closeLog func()) {
	q := &queue{lines: make(chan []byte, maxLines), out: out, direct: format(out)}
	closing, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for {
			select {
			case line := <-q.lines:
				q.pass(line)
			case <-closing:
				for len(q.lines) > 0 {
					q.pass(<-q.lines)
				}
				return
			}
		}
	}()
	return slog.New(format(q)), func() {
		close(closing)
		select {
		case <-done:
		case <-time.After(Farewell):
		}
	}
}

type queue struct {
	lines chan []byte
	out   io.Writer
	// direct writes to out.
	direct slog.Handler
	// untold counts the dropped lines that the log has not yet owned up to.
	untold atomic.Int64
}

// Write takes one line.
func (q *queue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.drop()
	}
	return len(line), nil
}

func (q *queue) drop() {
	dropped.Add(1)
	q.untold.Add(1)
}

func (q *queue) pass(line []byte) {
	if _, err := q.out.Write(line); err != nil {
		q.drop()
		return
	}
	if n := q.untold.Load(); n > 0 && len(q.lines) == 0 {
		notice := slog.NewRecord(time.Now(), slog.LevelWarn, "dropped log lines that their reader did not take", 0)
		notice.Add("lines", n)
		if q.direct.Handle(context.Background(), notice) == nil {
			q.untold.Add(-n)
		}
	}
}
