package mirror

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// NoteVolume leaves the note of a run whose archive was mounted at a path. It returns the note's.
func NoteVolume(conf *config.Mirror, point string) (string, error) {
	return conf.Trust + volumeSuffix, volume(point).note(conf)
}

// A folder that is moved to another disk as a whole must not miss the old one.
func TestTheVolumeOfTheTrustFileIsNotNoted(t *testing.T) {
	dir := t.TempDir()
	conf := &config.Mirror{DataDir: dir}
	conf.Trust = filepath.Join(dir, config.TrustFile)
	if must.Pass(t, must.Get(volumeOf(dir)).note(conf)); len(must.Get(os.ReadDir(dir))) > 0 {
		t.Error("it was noted")
	}
}
