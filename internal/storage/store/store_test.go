package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	dir         = "data"
	testSegment = 4096
)

// script is a controller's life: its records, and its state after each.
type script struct {
	*chain.Chain
	owner   Owner
	records []*pb.Record
	states  []durable.State // states[i] follows records[:i]
}

func newScript(blocks int) *script {
	c := chain.New(4, 1)
	s := &script{Chain: c, owner: Owner{c.Plan.Cluster(), 1}}
	head, lineage := durable.Founding(c.Plan)
	for i := range blocks {
		if i == blocks/2 {
			last, change := c.Remove(7)
			s.records = append(append(s.records, c.Records(1, last)...), &pb.Record{Kind: &pb.Record_Epoch{Epoch: change}})
		}
		s.records = append(s.records, c.Records(1, c.Next(2, 3))...)
	}
	s.states = []durable.State{{Head: head, Lineage: lineage, Memory: &pb.Memory{Incarnation: lineage.Roster().Member(1).FirstIncarnation}}}
	for i := range s.records {
		s.states = append(s.states, must.Get(durable.Fold(s.states[i], s.records[i:i+1])))
	}
	return s
}

func (s *script) create() *memfs.FS {
	disk := memfs.New()
	return must.Get(disk, Create(disk, dir, s.owner, s.states[0].Memory.Incarnation))
}

func (s *script) open(disk vfs.FS) (*Store, durable.State, error) {
	return folder{disk, dir, s.owner}.open(s.Genesis, testSegment)
}

// play stores the records from one on, until the disk fails. It returns how many
// are known to be synced, and how many may be.
func (s *script) play(st *Store, rng *rand.Rand, from int) (synced, appended int, err error) {
	var write func() error
	for synced, appended = from, from; synced < len(s.records) && err == nil; {
		appended = min(synced+1+rng.IntN(4), len(s.records))
		if err = st.Append(s.records[synced:appended]); err != nil {
			break
		}
		if write == nil && rng.IntN(3) == 0 {
			write, err = st.Checkpoint(s.states[appended])
		} else {
			err = st.Sync()
		}
		if err != nil {
			break
		}
		synced = appended
		if write != nil && rng.IntN(3) == 0 {
			write, err = nil, write()
		} else if rng.IntN(3) == 0 {
			if job := st.Upkeep(); job != nil {
				err = job()
			}
		}
	}
	return synced, appended, err
}

func same(a, b durable.State) bool {
	encode := func(s durable.State) string {
		return string(must.Get((&pb.SnapshotManifest{Header: s.Head.Header.Bytes(), Trust: s.Lineage.Bytes(), Records: s.Records()}).MarshalVT()))
	}
	return encode(a) == encode(b) && a.Head.View.Root() == b.Head.View.Root() && a.Head.View.Version() == b.Head.View.Version()
}

func TestPowerCutAtEveryWrite(t *testing.T) {
	s := newScript(6)
	cuts := 0
	for seed := range uint64(6) {
		for cut, finished := 0, false; !finished; cut++ {
			rng := rand.New(rand.NewPCG(seed, 0))
			disk := s.create()
			synced, appended := 0, 0
			// The first cut is at every operation in turn; later ones also hit the recovery.
			for life, left := 0, cut; life < 4; life, left = life+1, rng.IntN(25) {
				if life < 3 {
					disk.SetFault(memfs.FailAfter(left, memfs.ErrPowerCut))
				}
				st, state, err := s.open(disk)
				if err == nil {
					if same(state, s.states[appended]) {
						synced = appended
					} else if !same(state, s.states[synced]) {
						t.Fatalf("seed %d, cut %d, life %d: version %d, memory %v", seed, cut, life, state.Head.View.Version(), state.Memory)
					}
					synced, appended, err = s.play(st, rng, synced)
				}
				if err != nil && (life == 3 || !errors.Is(err, memfs.ErrPowerCut)) {
					t.Fatalf("seed %d, cut %d, life %d: %v", seed, cut, life, err)
				}
				finished = finished || life == 0 && err == nil
				if cuts++; cuts%4 == 0 {
					disk.Kill()
				} else {
					disk.Crash(uint64(cuts))
				}
			}
		}
	}
	t.Log(cuts, "cuts")
}

// used returns a folder with a snapshot and a log, after the whole script.
func (s *script) used(t testing.TB) *memfs.FS {
	disk := s.create()
	st, _, err := s.open(disk)
	must.Pass(t, err)
	half := len(s.records) * 3 / 4
	must.Pass(t, st.Append(s.records[:half/2]))
	must.Pass(t, must.Get(st.Checkpoint(s.states[half/2]))())
	must.Pass(t, st.Append(s.records[half/2:half]))
	must.Pass(t, must.Get(st.Checkpoint(s.states[half]))())
	for i := half; i < len(s.records); i++ {
		must.Pass(t, errors.Join(st.Append(s.records[i:i+1]), st.Sync()))
	}
	must.Pass(t, st.Close())
	return disk
}

func TestDamageIsLostMemoryForGood(t *testing.T) {
	s := newScript(4)
	good := s.used(t)
	final := s.states[len(s.records)]
	for _, name := range must.Get(good.List(dir)) {
		path := dir + "/" + name
		size := len(must.Get(vfs.ReadFile(good, path)))
		for _, at := range []int{-1, 9, size / 2, size - 50} {
			for cut, opened := 0, false; !opened; cut++ {
				disk := good.Clone()
				if at < 0 {
					must.Pass(t, errors.Join(disk.Remove(path), disk.SyncDir(dir)))
				} else {
					disk.Flip(path, at)
				}
				// However far the mending gets, the loss is not forgotten.
				disk.SetFault(memfs.FailAfter(cut, memfs.ErrPowerCut))
				_, _, err := s.open(disk)
				opened = err == nil
				disk.Crash(uint64(cut))
				st, state, err := s.open(disk)
				must.Pass(t, err)
				if state.Memory.Lost == "" {
					t.Fatalf("%s at %d, cut %d: the memory is not lost", name, at, cut)
				}
				if !strings.HasPrefix(name, snapshotFile) && state.Head.Header.Epoch != final.Head.Header.Epoch {
					t.Fatalf("%s at %d, cut %d: a good snapshot was thrown away", name, at, cut)
				}
				// A rejoin ends it.
				must.Pass(t, errors.Join(st.Append([]*pb.Record{{Kind: &pb.Record_Memory{Memory: &pb.Memory{Incarnation: 5}}}}), st.Close()))
				if _, state, err = s.open(disk); err != nil || state.Memory.Lost != "" {
					t.Fatalf("%s at %d, cut %d, after rejoining: %v, %v", name, at, cut, state.Memory, err)
				}
			}
		}
	}
}

func TestEmptyAndRestoredFoldersHaveNoMemory(t *testing.T) {
	s := newScript(2)
	final := s.states[len(s.records)]
	restored := memfs.New()
	must.Pass(t, Restore(restored, dir, s.owner, final))
	for why, disk := range map[string]*memfs.FS{"empty": memfs.New(), "restored": restored} {
		for range 2 {
			_, state, err := s.open(disk)
			must.Pass(t, err)
			if !strings.Contains(state.Memory.Lost, why) || (state.Head.Header == final.Head.Header) != (why == "restored") {
				t.Fatalf("%s: version %d, %v", why, state.Head.View.Version(), state.Memory)
			}
			disk.Crash(3)
		}
	}
}

func TestSecondProcessIsRefused(t *testing.T) {
	s, path := newScript(0), t.TempDir()+"/data"
	must.Pass(t, Create(vfs.OS{}, path, s.owner, 1))
	first, _, err := Open(vfs.OS{}, path, s.owner, s.Genesis)
	must.Pass(t, err)
	if _, _, err := Open(vfs.OS{}, path, s.owner, s.Genesis); !errors.Is(err, vfs.ErrLocked) {
		t.Fatal(err)
	}
	must.Pass(t, first.Close())
	second, _, err := Open(vfs.OS{}, path, s.owner, s.Genesis)
	must.Pass(t, err)
	must.Pass(t, second.Close())
}

func TestOthersFoldersAreRefusedUntouched(t *testing.T) {
	s := newScript(2)
	disk := s.used(t)
	ownerless := disk.Clone()
	must.Pass(t, ownerless.Remove(dir+"/"+ownerFile))
	for _, d := range []*memfs.FS{disk, ownerless} {
		d.SetFault(memfs.FailAfter(0, errors.New("the folder was written to")))
		for _, other := range []Owner{{ident.Cluster{1}, 1}, {s.owner.Cluster, 2}} {
			if _, _, err := Open(d, dir, other, s.Genesis); !errors.Is(err, ErrForeign) {
				t.Errorf("%v: %v", other, err)
			}
		}
		for _, err := range []error{Create(d, dir, s.owner, 1), Restore(d, dir, s.owner, s.states[0])} {
			if !errors.Is(err, ErrExists) {
				t.Error(err)
			}
		}
	}
}

func TestUnreadableOrNewerFolderIsNotTakenForDamaged(t *testing.T) {
	s := newScript(2)
	for _, name := range must.Get(s.used(t).List(dir)) {
		disk := s.used(t)
		disk.SetFault(func(_ memfs.Op, path string) error { return map[string]error{dir + "/" + name: syscall.EIO}[path] })
		if _, _, err := s.open(disk); !errors.Is(err, syscall.EIO) {
			t.Errorf("%s: %v", name, err)
		}
	}
	disk := s.used(t)
	must.Pass(t, vfs.WriteBytes(disk, dir+"/"+ownerFile, []byte(checkedLine(fmt.Sprintf(ownerPrefix+", and so on", folderFormat+1)))))
	if _, _, err := s.open(disk); err == nil || !strings.Contains(err.Error(), "newer release") {
		t.Fatal(err)
	}
}

func TestFullDiskLosesNothing(t *testing.T) {
	s := newScript(2)
	disk := s.used(t)
	st, state, err := s.open(disk)
	must.Pass(t, err)
	write := must.Get(st.Checkpoint(state))
	disk.SetFault(memfs.FailAfter(1, syscall.ENOSPC))
	if err := write(); !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), "data folder data: cannot write a snapshot") {
		t.Fatal(err)
	}
	disk.Kill()
	_, again, err := s.open(disk)
	must.Pass(t, err)
	if names := must.Get(disk.List(dir)); !same(state, again) || slices.Contains(names, snapshotFile+vfs.TempSuffix) {
		t.Fatalf("memory %v, files %v", again.Memory, names)
	}
}

func TestDiskStaysBoundedBesideBackgroundWork(t *testing.T) {
	s := newScript(2)
	disk := s.used(t)
	st, state, err := s.open(disk)
	must.Pass(t, err)
	old := []*pb.Record{{Kind: &pb.Record_Block{Block: &pb.Block{Header: s.states[0].Head.Header.Bytes(), Entries: [][]byte{make([]byte, 64<<10)}}}}}
	var background sync.WaitGroup
	start := func(job func() error) {
		background.Go(func() {
			if err := job(); err != nil {
				t.Error(err)
			}
		})
	}
	for i := range 5 * minEntryBytes / (64 << 10) {
		must.Pass(t, errors.Join(st.Append(old), st.Sync()))
		if i%8 == 0 {
			background.Wait()
		}
		if st.Due() {
			start(must.Get(st.Checkpoint(state)))
		}
		if job := st.Upkeep(); job != nil {
			start(job)
		}
		if disk.Used() > 2*minEntryBytes {
			t.Fatalf("%d bytes on disk", disk.Used())
		}
	}
	background.Wait()
	if seen := must.Get(Inspect(disk, dir, s.owner, s.Genesis)); !same(seen, state) {
		t.Fatalf("an open folder was inspected as %v", seen.Memory)
	}
}

func TestCheckpointsComeSoonerAtLowerRatesButNotAfterAStart(t *testing.T) {
	s := newScript(0)
	for blockBytes, wants := range map[int][]int{4 << 10: {minEntryBytes, minEntryBytes / 2}, 64 << 10: {minEntryBytes, minEntryBytes}} {
		st, state, err := s.open(s.create())
		must.Pass(t, err)
		block := []*pb.Record{{Kind: &pb.Record_Block{Block: &pb.Block{Entries: [][]byte{make([]byte, blockBytes)}}}}}
		for i, want := range wants {
			logged := 0
			for ; !st.Due(); logged += blockBytes {
				must.Pass(t, st.Append(block))
			}
			if logged != want {
				t.Errorf("with blocks of %d bytes checkpoint %d is due after %d, not %d", blockBytes, i+1, logged, want)
			}
			must.Pass(t, must.Get(st.Checkpoint(state))())
		}
	}
}

func TestCheckpointsReuseTheirFiles(t *testing.T) {
	s := newScript(40)
	for _, links := range []bool{true, false} {
		disk := s.create()
		st, _, err := s.open(disk)
		must.Pass(t, err)
		made := 0
		disk.SetFault(func(op memfs.Op, _ string) error {
			if op == memfs.OpCreate || op == memfs.OpRemove {
				made++
			}
			return map[bool]error{true: syscall.EPERM}[op == memfs.OpLink && !links]
		})
		for i := range s.records {
			if i == len(s.records)/4 {
				made = 0
			}
			if job := st.Upkeep(); job != nil {
				must.Pass(t, job())
			}
			must.Pass(t, errors.Join(st.Append(s.records[i:i+1]), st.Sync()))
			if i%4 == 3 {
				must.Pass(t, must.Get(st.Checkpoint(s.states[i+1]))())
			}
			cut := disk.Clone()
			cut.Crash(uint64(i))
			if _, state, err := s.open(cut); err != nil || !same(state, s.states[i+1]) {
				t.Fatalf("after record %d: memory %v, %v", i, state.Memory, err)
			}
			if i%4 == 3 {
				bare := disk.Clone()
				must.Pass(t, bare.Remove(st.path(snapshotFile)))
				if _, state, err := s.open(bare); err == nil && state.Memory.Lost == "" {
					t.Fatalf("after record %d the spare segments hide the loss of the snapshot", i)
				}
			}
		}
		if (made == 0) != links {
			t.Errorf("with links %v, %d files were made or deleted", links, made)
		}
	}
}

// A reused segment is full of frames that were valid once. None may pass for a record, or for a sign of damage.
func TestPowerCutAtEveryWriteToReusedFiles(t *testing.T) {
	s := newScript(24)
	for cut, finished := 0, false; !finished; cut++ {
		disk := s.create()
		st, _, err := s.open(disk)
		must.Pass(t, err)
		disk.SetFault(memfs.FailAfter(cut, memfs.ErrPowerCut))
		synced, appended, err := s.play(st, rand.New(rand.NewPCG(1, 0)), 0)
		finished = err == nil
		for seed := range uint64(3) {
			left := disk.Clone()
			left.Crash(3*uint64(cut) + seed)
			if _, state, err := s.open(left); err != nil || !same(state, s.states[synced]) && !same(state, s.states[appended]) {
				t.Fatalf("cut %d, seed %d: memory %v, %v", cut, seed, state.Memory, err)
			}
		}
	}
}

func FuzzOwner(f *testing.F) {
	f.Add("cairn data folder, format 1, member 1 of cluster " + ident.Cluster{7}.String())
	f.Fuzz(func(t *testing.T, line string) {
		disk := memfs.New()
		must.Pass(t, vfs.WriteBytes(disk, ownerFile, []byte(checkedLine(line))))
		if o, err := ReadOwner(disk, "."); err == nil {
			must.Pass(t, o.save(disk, "."))
			if again := must.Get(ReadOwner(disk, ".")); again != o {
				t.Fatalf("%v became %v", o, again)
			}
		}
	})
}
