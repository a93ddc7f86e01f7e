//go:build linux

// Command follow checks and times a drill while it runs, for a history that is too large to keep.
//
//	go run ./lab/bench/follow [-discard] OUT/history
//
// It prints a CSV row for each ten seconds of the schedule. At an interrupt it prints them again with
// any late receipts, then each minute, and what it has checked. See journal/national-marathon.md.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"io"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/lab/check/history"
)

var discard = flag.Bool("discard", false, "give what has been read back to the disk, so that no other checker can read it")

func main() {
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("usage: follow [-discard] OUT/history")
	}
	if !follow(flag.Arg(0)) {
		os.Exit(1)
	}
}

// follow runs until an interrupt, and reports whether the history passed.
func follow(dir string) bool {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	a, t, offsets := newAudit(), newTimer(), map[string]int64{}
	for last := false; !last; time.Sleep(time.Second) {
		last = ctx.Err() != nil
		began := time.Now()
		files, _ := history.Files(dir) // The drill may not have begun.
		for _, f := range files {
			var err error
			if offsets[f.Path], err = consume(f.Path, offsets[f.Path], func(r *history.Record) { t.add(f, r, a.add(r)) }); err != nil {
				log.Print(f.Path, ": ", err)
				return false
			}
		}
		if !last {
			began = began.Add(-20 * time.Second) // Every file has had all of that time by now.
		}
		a.advance(began.UnixMicro())
		t.print(began.UnixMicro())
	}
	t.conclude()
	return a.conclude()
}

func consume(path string, offset int64, visit func(*history.Record)) (int64, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	offset = max(offset, int64(len("cairn history 1\n")))
	info, err := file.Stat()
	if err != nil || info.Size() <= offset {
		return offset, err
	}
	rest := make([]byte, info.Size()-offset)
	if _, err := io.ReadFull(io.NewSectionReader(file, offset, int64(len(rest))), rest); err != nil {
		return 0, err
	}
	for len(rest) >= 4 && len(rest)-4 >= int(binary.LittleEndian.Uint32(rest)) {
		end := 4 + int(binary.LittleEndian.Uint32(rest))
		raw := history.Raw(rest[4:end])
		switch _, kind := raw.Peek(); kind {
		case history.OfSent, history.OfVote, history.OfLock, history.OfBatch, history.OfShown, history.OfCertified:
		default:
			r, err := raw.Copy()
			if err != nil {
				return 0, err
			}
			visit(r)
		}
		rest, offset = rest[end:], offset+int64(end)
	}
	if whole := offset &^ (1<<20 - 1); whole > 0 && *discard {
		err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, whole)
	}
	return offset, err
}
