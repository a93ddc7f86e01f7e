package volume

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestANoteFromAUnitsSandboxHoldsOutsideIt(t *testing.T) {
	const variable = "CAIRN_TEST_MOUNTS_IN"
	dir := os.Getenv(variable)
	if dir == "" {
		again := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		again.Env, again.SysProcAttr = append(os.Environ(), variable+"="+t.TempDir()), &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
		if out, err := again.CombinedOutput(); errors.Is(err, unix.EPERM) {
			t.Skip("only root may mount")
		} else if err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	disk := filepath.Join(dir, "srv")
	n := Note{Dir: filepath.Join(disk, "data"), Trust: filepath.Join(dir, "trust")}
	must.Pass(t, errors.Join(os.Mkdir(disk, 0o700), unix.Mount("volume", disk, "tmpfs", 0, ""), os.Mkdir(n.Dir, 0o700), unix.Mount(n.Dir, n.Dir, "", unix.MS_BIND, "")))
	must.Pass(t, errors.Join(n.Save(must.Get(Of(n.Dir))), n.Check(), unix.Unmount(n.Dir, 0), n.Check(), unix.Unmount(disk, 0)))
	if n.Check() == nil {
		t.Error("it passes without the volume")
	}
}
