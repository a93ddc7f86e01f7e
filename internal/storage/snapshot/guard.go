package snapshot

import (
	"io"
	"math"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/storage/wal"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Guard judges each part of a snapshot that a liar may have made, before that part is used.
type Guard interface {
	MaxManifest() int64
	Encoded(manifest []byte) error
	Manifest(m *pb.SnapshotManifest, l *cert.Lineage, head cert.Header) error
	Tree(t merkle.Tree, head cert.Header) error
}

// ReadGuarded is Read, and stops at the guard's first objection.
func ReadGuarded(r io.Reader, guard Guard) (Snapshot, error) {
	return read(r, nil, func(wal.Segment) {}, guard)
}

// trusting is the Guard of a party's own files.
type trusting struct{}

func (trusting) MaxManifest() int64                                              { return math.MaxUint32 }
func (trusting) Encoded([]byte) error                                            { return nil }
func (trusting) Manifest(*pb.SnapshotManifest, *cert.Lineage, cert.Header) error { return nil }
func (trusting) Tree(merkle.Tree, cert.Header) error                             { return nil }
