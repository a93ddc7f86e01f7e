package mirror

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// NoteVolume leaves the note of a run whose archive was on a whole file system, mounted at a path. It returns the note's.
func NoteVolume(conf *config.Mirror, point string) (string, error) {
	path := (&Mirror{config: conf}).volumeNote().Path()
	return path, os.WriteFile(path, []byte(must.Get(filepath.Abs(conf.DataDir))+"\n"+point+"\n/\n"), 0o600)
}

func TestAVolumeThatIsMountedUnderARunningMirrorIsNoted(t *testing.T) {
	conf := &config.Mirror{DataDir: "/proc"}
	conf.Trust = filepath.Join(t.TempDir(), config.TrustFile)
	m := &Mirror{config: conf, volume: "/"}
	must.Pass(t, m.followVolume())
	conf.DataDir = "/" // As when that volume has gone.
	must.Pass(t, m.followVolume())
	if note := must.Get(os.ReadFile(m.volumeNote().Path())); m.volume != "/proc" || string(note) != "/proc\n/proc\n/\n" {
		t.Errorf("it is on %s, and has noted %q", m.volume, note)
	}
}
