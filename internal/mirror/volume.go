package mirror

import "github.com/cairn-sdn/cairn/internal/storage/volume"

// volumeNote keeps a start off the archive's bare mount point. That would pass for a new disk, which takes over the
// archive's claim, and lets the controllers delete what the absent volume lacks.
func (m *Mirror) volumeNote() volume.Note {
	return volume.Note{Dir: m.config.DataDir, Trust: m.config.Trust}
}

// followVolume takes and notes the archive's volume at first, and then any that is mounted below it. One above would only show that it has gone.
func (m *Mirror) followVolume() error {
	now, err := volume.Of(m.config.DataDir)
	if err != nil || len(now) <= len(m.volume) {
		return err
	}
	m.volume = now
	if err := m.volumeNote().Save(now); err != nil { // A full disk must not stop the reads.
		m.log.Warn("cannot note the archive's volume, so the next start may not miss it", "error", err)
	}
	return nil
}
