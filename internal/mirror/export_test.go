package mirror

import (
	"github.com/cairn-sdn/cairn/internal/storage/volume"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// MountAt makes a mirror take a path for the mount point of its archive. A symbolic link can then stand in for a mount.
func (m *Mirror) MountAt(path string) { m.volume = volume.Point(path) }

// Volume returns the mount point of the mirror's archive.
func (m *Mirror) Volume() string { return string(m.volume) }

// Claimed returns what the archive last told the controllers, or nil.
func (m *Mirror) Claimed() *pb.ArchiveClaim { return m.claimed.Load() }
