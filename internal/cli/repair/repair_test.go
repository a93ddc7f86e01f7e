package repair

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/storage/blocklog"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// expect runs a command line. A want that starts with "!" is part of its error,
// and any other is part of its output. One that starts with "?" is for a backup that is written, but not known to be current.
func expect(t *testing.T, line, want string) {
	t.Helper()
	root := &cobra.Command{SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(Commands(func() string { return config.ClientFile })...)
	var out bytes.Buffer
	root.SetOut(&out)
	root.SetArgs(strings.Fields(strings.Replace(line, "recover draft", "recover draft --mirror=", 1))) // The default mirror is not the test's.
	err := root.Execute()
	want, doubted := strings.CutPrefix(want, "?")
	if doubted != errors.Is(err, rescue.ErrNotCurrent) {
		t.Fatalf("%s: got %v", line, err)
	} else if doubted {
		err = nil
	}
	want, fails := strings.CutPrefix(want, "!")
	if fails != (err != nil) || fails && !strings.Contains(err.Error(), want) || !fails && !strings.Contains(out.String(), want) {
		t.Fatalf("%s: want %q, got %v\n%s", line, want, err, &out)
	}
}

func open(t *testing.T, name string) *store.Store {
	c, err := locate(name)
	must.Pass(t, err)
	s, _, err := store.Open(disk, c.folder.Dir, c.folder.Owner, c.folder.Genesis)
	must.Pass(t, err)
	return s
}

// trial lays out, in the working folder, a cluster that has committed one block.
func trial(t *testing.T) {
	t.Chdir(t.TempDir())
	founded(t, ".", 1, 1)
}

// founded lays out a cluster that has committed some blocks.
func founded(t *testing.T, dir string, seed uint64, blocks int) {
	layOut(t, dir, chain.New(4, seed), blocks)
}

func layOut(t *testing.T, dir string, c *chain.Chain, blocks int) {
	must.Pass(t, install.Trial(dir, c.Cluster))
	for range blocks {
		step := c.Next(3, 3)
		for _, m := range c.Plan.Roster().Members {
			s := open(t, filepath.Join(dir, m.Name))
			must.Pass(t, errors.Join(s.Append(c.Records(m.ID, step)), s.Close()))
		}
	}
}

func TestNoBackupPassesThatCannotBeRestored(t *testing.T) {
	t.Chdir(t.TempDir())
	founded(t, ".", 1, 0)
	expect(t, "inspect c1", "memory   whole")
	expect(t, "backup c1 nightly", "!could not be restored")
	expect(t, "inspect nightly", "!no such file")
	founding := must.Get(must.Get(locate("c1")).folder.Backup())
	must.Pass(t, founding.Save(disk, "earlier"))
	expect(t, "inspect earlier", "!could not be restored")
}

func TestInspectReadsTheBlocksKeptForMirrors(t *testing.T) {
	trial(t)
	c := chain.New(4, 1)
	log := must.Get(blocklog.Open(disk, "c1/data", c.Plan.Cluster(), 1<<20))
	step := c.Next(3, 3)
	log.Add(catchup.Keep(step.Head.Finals([]*pb.Block{step.Block})))
	must.Pass(t, log.Close())
	expect(t, "inspect c1", "memory   whole")
	path := must.Get(filepath.Glob("c1/data/*.blocks"))[0]
	content := must.Get(os.ReadFile(path))
	content[len(content)/2] ^= 1
	must.Pass(t, os.WriteFile(path, content, 0o600))
	expect(t, "inspect c1", "!.blocks is damaged")
}

func TestBackUpAndRestore(t *testing.T) {
	trial(t)
	running := open(t, "c1")
	expect(t, "backup c1/cairn.toml saved", "?version  1 of 2020")
	must.Pass(t, running.Close())
	expect(t, "inspect saved --json", `"version":1`)
	expect(t, "inspect plan", "!not a snapshot")
	expect(t, "restore saved c2", "!already holds")
	must.Pass(t, os.RemoveAll("c2/data"))
	must.Pass(t, os.Mkdir("c2/data", 0o700))
	expect(t, "backup c2 empty", "!holds no version")
	expect(t, "inspect empty", "!no such file")
	expect(t, "restore saved c2", "Restored version 1")
	expect(t, "backup c2 doubtful", "!may be far behind")
	expect(t, "inspect doubtful", "!lost its memory")
	expect(t, "inspect c2", "!lost its memory")
	expect(t, "inspect c3", "memory   whole")
}

func TestANightlyBackupReplacesOnlyAnOlderBackup(t *testing.T) {
	trial(t)
	must.Pass(t, os.RemoveAll("c3/data"))
	must.Pass(t, os.Mkdir("c3/data", 0o700))
	expect(t, "backup c1 nightly", "?version  1")
	expect(t, "backup c2 nightly", "?member 2")
	good := must.Get(os.ReadFile("nightly"))

	expect(t, "restore nightly c3", "Restored")
	expect(t, "backup c3 nightly", "!nightly is kept")
	founded(t, "ahead", 1, 2)
	expect(t, "backup ahead/c1 newer", "?version  2")
	expect(t, "backup c1 newer", "!holds version 2")
	founded(t, "other", 2, 1)
	expect(t, "backup other/c1 nightly", "!a backup of cluster")
	must.Pass(t, os.MkdirAll("nightly.new.tmp/full", 0o700)) // The new copy cannot be written.
	expect(t, "backup c1 nightly", "!nightly.new.tmp")
	must.Pass(t, os.RemoveAll("nightly.new.tmp"))
	if !bytes.Equal(must.Get(os.ReadFile("nightly")), good) {
		t.Fatal("a failed backup changed the good one")
	}

	expect(t, "backup c1 c1/key", "!is not a backup")
	expect(t, "recover seal c4 evidence --for any", "memory   whole")
	expect(t, "backup c1 evidence", "!is not a backup")

	must.Pass(t, os.WriteFile("nightly", good[:len(good)-9], 0o600))
	must.Pass(t, os.WriteFile("nightly.new", good[:9], 0o600)) // as a crash leaves it
	expect(t, "backup c1 nightly", "?version  1")
	expect(t, "inspect nightly", "member 1")
}

func TestNoBackupOrEvidenceTakesTheNameOfADataFoldersOwnFile(t *testing.T) {
	trial(t)
	for _, path := range []string{"c1/data/seal", "c1/data/snapshot.b", "c2/data/seal.tmp"} {
		expect(t, "backup c1 "+path, "!needs that name")
		expect(t, "recover seal c1 "+path+" --for any", "!needs that name")
		if _, err := os.Stat(path); err == nil {
			t.Errorf("%s is written", path)
		}
	}
	expect(t, "backup c1 c1/data/nightly", "?version  1")
	expect(t, "backup c1 snapshot", "?version  1")
}

func TestAnOperatorSignsOneOrderForAnEpoch(t *testing.T) {
	trial(t)
	const key = " --key operators/operator1.key"
	expect(t, "recover begin r", "recover seal")
	for _, name := range []string{"c4", "c5", "c6", "c7"} {
		expect(t, "recover seal "+name+" "+name+".sealed --for "+must.Get(readName("r")), "memory   whole")
	}
	must.Pass(t, os.CopyFS("rival", os.DirFS("r")))
	must.Get(install.NewController("c8", bootstrap.At("c8", "dc4", "127.0.0.1", 9000)))
	const evidence = " c4.sealed c5.sealed c6.sealed c7.sealed --remove c1,c2,c3"
	expect(t, "recover draft r"+evidence, "Not ready")
	expect(t, "recover draft rival"+evidence+" --add c8", "Not ready")
	expect(t, "recover sign r"+key, "signed by 1")
	expect(t, "recover sign r"+key, "signed by 1")
	expect(t, "recover sign rival"+key, "!two orders would split the cluster")
	expect(t, "recover show rival", "signed by 0")
	expect(t, "recover sign rival --force"+key, "!from the same sealed files")
	must.Pass(t, os.Remove("rival/order"))
	expect(t, "recover draft rival"+evidence+" --add c8 --accept-loss", "Not ready")
	expect(t, "recover sign rival --force"+key, "signed by 1")
	expect(t, "recover sign r"+key, "!two orders would split the cluster")
}

func TestRootLeavesAServicesFolderAlone(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("skipped: it needs root")
	}
	trial(t)
	must.Pass(t, os.Chown("c1", 1234, 1234))
	expect(t, "backup c1 saved", "?memory   whole")
	expect(t, "recover seal c1 evidence --for any", "!sudo -u '#1234'")
	must.Pass(t, os.RemoveAll("c1/data"))
	expect(t, "restore saved c1", "!sudo -u '#1234'")
}

func TestRecoverFromTheLossOfASite(t *testing.T) {
	trial(t)
	expect(t, "recover draft c1 c4.bak", "!recover begin")
	expect(t, "recover begin r", "recover seal")
	expect(t, "recover begin r", "!already exists")
	expect(t, "recover draft r --accept-loss", "!nothing to draft from")
	recovery, err := readName("r")
	must.Pass(t, err)
	running := open(t, "c4")
	expect(t, "recover seal c4 c4.sealed --for "+recovery, "!stop c4 first")
	must.Pass(t, running.Close())
	for _, name := range []string{"c4", "c5", "c6", "c7"} {
		expect(t, "backup "+name+" "+name+".bak", "?memory   whole")
		expect(t, "recover seal "+name+" "+name+".sealed --for "+recovery, "memory   whole")
	}
	expect(t, "inspect c4", "sealed   for a recovery")
	expect(t, "recover seal c3 c3.sealed --for another", "memory   whole")
	expect(t, "recover unseal c3", "!abandoned")
	expect(t, "recover unseal c3 --abandon", "may vote again")
	expect(t, "recover draft r c3.sealed c4.bak c5.bak c6.bak c7.bak --remove c1,c2,c3", "!only 0 of the controllers were sealed")
	_, err = install.NewController("c8", bootstrap.At("c8", "dc4", "127.0.0.1", 9000))
	must.Pass(t, err)

	const draft = "recover draft r c4.sealed c5.sealed c6.sealed c7.sealed"
	expect(t, draft, "!no memory: c1, c2, c3")
	expect(t, draft+" --remove c9", `!no controller "c9"`)
	expect(t, "recover draft r c4.sealed c5.sealed c6.bak --remove c1,c2,c3", "!--accept-loss")
	expect(t, draft+" --remove c1,c2,c3 --add c8", "No saved update is lost, if at most 1 of these 4")
	expect(t, draft, "!already holds an order")
	expect(t, "recover show r", `add    "c8" in "dc4"`)
	expect(t, "recover sign r --key operators/operator1.key", "Not ready")
	expect(t, "recover apply r c4", "!signed by 1 of the 2")
	expect(t, "recover sign r --key operators/operator3.key", "ready to apply")

	lineage, err := config.ReadTrust("r/trust")
	must.Pass(t, err)
	_, err = install.Join("c8", "plan", lineage)
	must.Pass(t, err)
	running = open(t, "c8")
	expect(t, "recover apply r c8", "!in use by another process")
	must.Pass(t, running.Close())
	expect(t, "recover apply r c1", "!removes this controller")
	terms := lineage.Roster().Terms
	if kept := lineage.Roster().Kept(); kept != 1 || terms.Start != uint64(terms.Drafted/1000*1000) || time.Since(time.UnixMicro(terms.Drafted)).Abs() > time.Hour {
		t.Errorf("the order of %d keeps version %d, and starts at %d", terms.Drafted, kept, terms.Start)
	}
	for _, name := range []string{"c4", "c5", "c6", "c7", "c8"} {
		expect(t, "recover apply r "+name, "entered epoch 2")
		expect(t, "inspect --json "+name, fmt.Sprintf(`"epoch":2,"version":%d,`, terms.Start))
	}
}

func TestABackupIsWrittenThroughALink(t *testing.T) {
	trial(t)
	must.Pass(t, os.Mkdir("elsewhere", 0o700))
	must.Pass(t, os.Symlink("elsewhere/backup", "nightly"))
	for _, member := range []string{"1", "2"} { // The link leads nowhere on the first night.
		expect(t, "backup c"+member+" nightly", "?version  1")
		expect(t, "inspect elsewhere/backup", "member "+member)
	}
	must.Pass(t, os.Symlink("loop", "loop"))
	expect(t, "backup c1 loop", "!symbolic links")
}
