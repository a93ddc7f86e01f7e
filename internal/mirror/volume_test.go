package mirror

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// NoteVolume leaves the note of a run whose archive was on a whole file system, mounted at a path. It returns the note's.
func NoteVolume(conf *config.Mirror, point string) (string, error) {
	path, start, err := volumeNote(conf)
	return path, errors.Join(err, os.WriteFile(path, []byte(start+point+"\n/\n"), 0o600))
}

func TestAnotherFolderAtTheMountPointIsNotTheVolume(t *testing.T) {
	dir := t.TempDir()
	conf := &config.Mirror{DataDir: dir}
	conf.Trust = filepath.Join(dir, config.TrustFile)
	must.Pass(t, volume("/proc").note(conf))
	must.Pass(t, checkNotedVolume(conf))
	note := must.Get(os.ReadFile(conf.Trust + volumeSuffix))
	must.Pass(t, os.WriteFile(conf.Trust+volumeSuffix, append(bytes.TrimSpace(note), "srv\n"...), 0o600))
	if checkNotedVolume(conf) == nil {
		t.Error("it passes")
	}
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

func TestAVolumeThatIsMountedUnderARunningMirrorIsNoted(t *testing.T) {
	conf := &config.Mirror{DataDir: "/proc"}
	conf.Trust = filepath.Join(t.TempDir(), config.TrustFile)
	m := &Mirror{config: conf, volume: rootVolume}
	must.Pass(t, m.followVolume())
	conf.DataDir = "/" // As when that volume has gone.
	must.Pass(t, m.followVolume())
	if note := must.Get(os.ReadFile(conf.Trust + volumeSuffix)); m.volume != "/proc" || string(note) != "/proc\n/proc\n/\n" {
		t.Errorf("it is on %s, and has noted %q", m.volume, note)
	}
}
