package history

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/tray"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// flushEvery is how long a record may wait in memory.
const flushEvery = 100 * time.Millisecond

// MirrorReader is the name of the readers' file whose answers came from a mirror.
const MirrorReader = "mirror"

// Kind is what a record holds, such as a *Record_Signed.
type Kind = isRecord_Kind

// Writer appends records to one file. It is safe for concurrent use, and adding never waits for the
// disk. A nil Writer discards everything.
type Writer struct {
	pending tray.Tray[[]byte]
	// flushSoon runs only while records are pending, so that a quiet process sleeps.
	flushSoon *time.Timer

	flushing sync.Mutex
	buffer   []byte
	file     *os.File
	err      error
}

// Create starts a new file in the history folder dir, which it makes if need be.
func Create(dir string, role Role, name string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, fmt.Sprintf("%s-%s-%d%s", role, name, time.Now().UnixMicro(), extension))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file}
	w.pending.Put([]byte(magic))
	w.flushSoon = time.AfterFunc(flushEvery, w.Flush)
	return w, nil
}

// Add records something that happens now.
func (w *Writer) Add(kind Kind) { w.AddAt(time.Now(), kind) }

// AddAt records something that happens at the given time.
func (w *Writer) AddAt(at time.Time, kind Kind) {
	if w == nil {
		return
	}
	record := Record{Time: at.UnixMicro(), Kind: kind}
	size := record.SizeVT()
	framed := protowire.AppendFixed32(make([]byte, 0, protowire.SizeFixed32()+size), uint32(size))
	_, _ = record.MarshalToSizedBufferVT(framed[len(framed):cap(framed)]) // cannot fail with a buffer of the right size
	if w.pending.Put(framed[:cap(framed)]) {
		w.flushSoon.Reset(flushEvery)
	}
}

// Reach records a milestone.
func (w *Writer) Reach(at time.Time, stage Stage) {
	w.AddAt(at, &Record_Milestone{&Milestone{Stage: stage}})
}

// Flush hands the records so far to the kernel, so that they outlive the process. Close reports any
// failure.
func (w *Writer) Flush() {
	if w == nil {
		return
	}
	w.flushing.Lock()
	defer w.flushing.Unlock()
	w.buffer = w.buffer[:0]
	for framed := range w.pending.Take() {
		w.buffer = append(w.buffer, framed...)
	}
	if len(w.buffer) > 0 && w.err == nil {
		_, w.err = w.file.Write(w.buffer)
	}
}

// Close records that the part stopped in good order, and ends the file.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	w.Reach(time.Now(), Stage_STAGE_STOPPED)
	w.Flush()
	w.flushing.Lock()
	defer w.flushing.Unlock()
	err := errors.Join(w.err, w.file.Close())
	w.err = os.ErrClosed
	return err
}

// Outline returns the record of a block.
func Outline(b *pb.Block) *Block {
	out := &Block{Header: b.Header, Signature: b.Signature, Opening: b.Opening, Ids: make([]byte, 0, sha256.Size*len(b.Entries))}
	for _, entry := range b.Entries {
		id := sha256.Sum256(entry)
		out.Ids = append(out.Ids, id[:]...)
		if len(entry) == 0 || evidence.Kind(entry[0]) != evidence.KindReport {
			out.Others = append(out.Others, entry)
		}
	}
	return out
}
