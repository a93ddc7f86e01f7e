// Package snapshot writes a controller's whole state, and reads it back. A snapshot starts with
//
//	"CAIRNSNP" format:4 length:4 checksum:4 manifest checksum:4
//
// Integers are little-endian, and each checksum is the CRC-32 of the part before
// it. The manifest is a pb.SnapshotManifest.
//
// In format 1 the view follows, as a stored Merkle tree. Backups have this format.
//
// In format 2, which a [Series] writes, the view is in another file. What follows is
//
//	side:1 count:1 checksum:4 root:32... checksum:4
//
// That file has the snapshot's name, a dot and the side, which is "a" or "b". It holds a stored tree, and
// then the changes to each later one. The count roots are those of the trees before the last.
//
// Every byte of a view is checked against the roots, of which the last is the manifest's. Bytes after the
// end of either file mean nothing: they are written over older ones. A manifest of format 2 may also hold
// the links' costs. No root covers those, so only [Series.Load] uses them.
package snapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/wal"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	magic       = "CAIRNSNP"
	prefaceSize = len(magic) + 8
)

// The formats.
const (
	formatWhole  = 1
	formatSeries = 2
)

var le = binary.LittleEndian

// ErrDamaged means that the bytes are not those that Write wrote.
var ErrDamaged = errors.New("the snapshot is damaged")

// Snapshot is a state, and where its log carries on.
type Snapshot struct {
	durable.State
	// Segment is 0 in a backup.
	Segment wal.Segment
	// Member is whose promises these are, or 0.
	Member ident.Member
	// Recovery and Seal are set if the folder was sealed for that recovery, under that token.
	Recovery, Seal string
	// Pledges are what the controller has said of recoveries, if this is its evidence for one.
	Pledges []*pb.Pledge
	// links are the saved ones, as they were read.
	links []byte
}

// Write writes the snapshot to w.
func (s *Snapshot) Write(w io.Writer) error {
	if err := s.writeManifest(w, formatWhole, nil); err != nil {
		return err
	}
	_, err := s.Head.View.Tree().WriteTo(w)
	return err
}

func (s *Snapshot) writeManifest(w io.Writer, format uint32, links []byte) error {
	manifest, err := (&pb.SnapshotManifest{
		Header: s.Head.Header.Bytes(), Certificate: s.Head.Certificate,
		Trust: s.Lineage.Bytes(), Records: s.Records(), Segment: uint64(s.Segment), Member: uint32(s.Member),
		Recovery: s.Recovery, Seal: s.Seal, Pledges: s.Pledges, Links: links,
	}).MarshalVT()
	if err != nil {
		return err
	}
	preface := le.AppendUint32(le.AppendUint32([]byte(magic), format), uint32(len(manifest)))
	_, err = w.Write(slices.Concat(withChecksum(preface), withChecksum(manifest)))
	return err
}

// Save durably creates or replaces a file with the snapshot.
func (s *Snapshot) Save(disk vfs.FS, path string) error {
	return s.pace().WriteFile(disk, path, s.Write)
}

// pace hurries the snapshot of a controller that has fetched a view, or lost its memory. It cannot vote until
// that is saved, so no vote waits for its log.
func (s *Snapshot) pace() vfs.Pace {
	if s.Awaited || s.Memory.GetLost() != "" {
		return vfs.Quickly
	}
	return vfs.Gently
}

// Load reads a file that Save or a Series wrote. See Read.
func Load(disk vfs.FS, path string) (Snapshot, error) {
	return NewSeries(disk, path).load(func(wal.Segment) {})
}

// SegmentAfter returns where the log carries on from a snapshot, without reading its view.
func SegmentAfter(disk vfs.FS, path string) (wal.Segment, error) {
	m, err := manifestOf(disk, path)
	return wal.Segment(m.GetSegment()), err
}

// HeaderOf returns the header of a snapshot's version, without reading its view.
func HeaderOf(disk vfs.FS, path string) (cert.Header, error) {
	m, err := manifestOf(disk, path)
	if err != nil {
		return cert.Header{}, err
	}
	return cert.ParseHeader(m.Header)
}

func manifestOf(disk vfs.FS, path string) (*pb.SnapshotManifest, error) {
	f, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	m, _, err := readManifest(io.NewSectionReader(f, 0, math.MaxInt64), trusting{})
	return m, err
}

// Read reads what Write wrote. It does not check the certificates. If only the
// view is damaged, it returns the Lineage, Segment and Member with the error.
func Read(r io.Reader) (Snapshot, error) { return ReadGuarded(r, trusting{}) }

func read(r io.Reader, series *Series, early func(wal.Segment), guard Guard) (Snapshot, error) {
	m, format, err := readManifest(r, guard)
	if err != nil {
		return Snapshot{}, err
	}
	s := Snapshot{Segment: wal.Segment(m.Segment), Member: ident.Member(m.Member), Recovery: m.Recovery, Seal: m.Seal, Pledges: m.Pledges}
	if s.Lineage, err = cert.ParseLineage(m.Trust); err != nil {
		return Snapshot{}, err
	}
	h, err := cert.ParseHeader(m.Header)
	if err == nil {
		err = guard.Manifest(m, s.Lineage, h)
	}
	if err != nil {
		return Snapshot{}, err
	}
	early(s.Segment)
	var tree merkle.Tree
	switch {
	case format == formatWhole:
		tree, err = merkle.Read(r, h.Root)
	case series == nil:
		err = errors.New("the snapshot's view is in another file of its data folder")
	default:
		tree, err = series.readView(r, h.Root)
	}
	if err != nil {
		return s, classify(err)
	}
	if err := guard.Tree(tree, h); err != nil {
		return Snapshot{}, err
	}
	v, err := view.FromTree(tree, h.Version(), h.Time, nil)
	if err != nil {
		return Snapshot{}, err
	}
	s.links = m.Links
	s.Head = durable.Head{View: v, Header: h, Certificate: m.Certificate}
	s.State, err = durable.Fold(s.State, m.Records)
	return s, err
}

func readManifest(r io.Reader, guard Guard) (m *pb.SnapshotManifest, format uint32, err error) {
	preface, err := readChecked(r, int64(prefaceSize))
	if err != nil || !bytes.HasPrefix(preface, []byte(magic)) {
		if err == nil || errors.Is(err, ErrDamaged) {
			err = fmt.Errorf("%w, or the file is not a snapshot", ErrDamaged)
		}
		return nil, 0, err
	}
	if format = le.Uint32(preface[len(magic):]); format != formatWhole && format != formatSeries {
		return nil, 0, fmt.Errorf("snapshot format %d needs a newer release; this one reads up to format %d", format, formatSeries)
	}
	size := int64(le.Uint32(preface[len(magic)+4:]))
	if size > guard.MaxManifest() {
		return nil, 0, fmt.Errorf("the manifest has %d bytes; the limit is %d", size, guard.MaxManifest())
	}
	raw, err := readChecked(r, size)
	if err == nil {
		err = guard.Encoded(raw)
	}
	if err != nil {
		return nil, 0, err
	}
	m = new(pb.SnapshotManifest)
	return m, format, m.UnmarshalVT(raw)
}

func withChecksum(b []byte) []byte { return le.AppendUint32(b, crc32.ChecksumIEEE(b)) }

// readChecked reads size bytes and their checksum. It allocates as they arrive,
// so a false size costs nothing.
func readChecked(r io.Reader, size int64) ([]byte, error) {
	var buf bytes.Buffer
	if _, err := io.CopyN(&buf, r, size+crc32.Size); err != nil {
		return nil, classify(err)
	}
	b := buf.Bytes()
	if crc32.ChecksumIEEE(b[:size]) != le.Uint32(b[size:]) {
		return nil, fmt.Errorf("%w: a checksum is wrong", ErrDamaged)
	}
	return b[:size], nil
}

// classify tells bad bytes from a disk that would not give them.
func classify(err error) error {
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%w: it is cut short", ErrDamaged)
	case errors.Is(err, merkle.ErrInvalid):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}
