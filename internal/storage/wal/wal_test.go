package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

const testSize = 2048

func reopen(disk vfs.FS, dir string, from Segment) (*Log, []string, error) {
	var got []string
	tail, err := Read(disk, dir, from, func(_ Segment, r []byte) error {
		got = append(got, string(r))
		return nil
	})
	if err != nil {
		return nil, got, err
	}
	l, err := tail.Open(testSize)
	return l, got, err
}

// history is what a writer knows: its records, and how many were synced.
type history struct {
	records []string
	synced  int
}

func (h *history) write(l *Log, rng *rand.Rand, syncs int) error {
	for range syncs {
		if rng.IntN(3) == 0 {
			if err := l.Prepare(); err != nil {
				return err
			}
		}
		for range 1 + rng.IntN(3) {
			r := strings.Repeat(fmt.Sprintf("%08x", rng.Uint32()), rng.IntN(80))
			h.records = append(h.records, r)
			l.Append([]byte(r))
		}
		var err error
		if rng.IntN(6) == 0 {
			_, err = l.Rotate()
		} else {
			err = l.Sync()
		}
		if err != nil {
			return err
		}
		h.synced = len(h.records)
	}
	return nil
}

// recovered reopens the log, which must hold the synced records and either all
// or none of the rest.
func (h *history) recovered(t *testing.T, disk *memfs.FS) *Log {
	t.Helper()
	l, got, err := reopen(disk, ".", 1)
	must.Pass(t, err)
	if !slices.Equal(got, h.records) && !slices.Equal(got, h.records[:h.synced]) {
		t.Fatalf("got %d records; %d were synced and %d appended", len(got), h.synced, len(h.records))
	}
	h.records, h.synced = got, len(got)
	return l
}

func TestCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(20) {
		for cut, finished := 0, false; !finished; cut++ {
			rng := rand.New(rand.NewPCG(seed, 1))
			disk := memfs.New()
			l := must.Get(Create(disk, ".", 1, testSize))
			var h history
			disk.SetFault(memfs.FailAfter(cut, memfs.ErrPowerCut))
			finished = h.write(l, rng, 15) == nil
			// Go on through more deaths, of the process or of the machine.
			for range 4 {
				if rng.IntN(3) == 0 {
					disk.Kill()
				} else {
					disk.Crash(rng.Uint64())
				}
				l = h.recovered(t, disk)
				disk.SetFault(memfs.FailAfter(rng.IntN(8), memfs.ErrPowerCut))
				if err := h.write(l, rng, 10); !errors.Is(err, memfs.ErrPowerCut) {
					t.Fatalf("seed %d, cut %d: %v", seed, cut, err)
				}
			}
		}
	}
}

func written(t testing.TB) (*memfs.FS, history) {
	disk := memfs.New()
	l := must.Get(Create(disk, ".", 1, testSize))
	var h history
	must.Pass(t, h.write(l, rand.New(rand.NewPCG(7, 7)), 12))
	disk.Kill()
	return disk, h
}

func TestNoDamagedByteLosesRecordsSilently(t *testing.T) {
	disk, h := written(t)
	reported := 0
	for _, name := range must.Get(disk.List(".")) {
		for offset := range must.Get(vfs.ReadFile(disk, name)) {
			bad := disk.Clone()
			bad.Flip(name, offset)
			_, got, err := reopen(bad, ".", 1)
			if errors.Is(err, ErrDamaged) {
				reported++
			} else if err != nil || !slices.Equal(got, h.records) {
				t.Fatalf("%s byte %d: %d of %d records, error %v", name, offset, len(got), len(h.records), err)
			}
		}
	}
	if want := len(strings.Join(h.records, "")); reported < want {
		t.Fatalf("%d damaged bytes were reported, but the records alone have %d", reported, want)
	}
}

func TestLostSegmentIsDamage(t *testing.T) {
	disk, _ := written(t)
	last := must.Get(Read(disk, ".", 1, func(Segment, []byte) error { return nil })).number
	if last < 3 {
		t.Fatalf("only %d segments", last)
	}
	for s := Segment(1); s <= last; s++ {
		path := s.path(".")
		for name, harm := range map[string]func(*memfs.FS) error{
			"deleted": func(d *memfs.FS) error { return d.Remove(path) },
			"cut": func(d *memfs.FS) error {
				return vfs.WriteBytes(d, path, must.Get(vfs.ReadFile(d, path))[:firstFrame-1])
			},
			"swapped": func(d *memfs.FS) error {
				return vfs.WriteBytes(d, path, must.Get(vfs.ReadFile(d, (s%last+1).path("."))))
			},
		} {
			bad := disk.Clone()
			must.Pass(t, harm(bad))
			if _, _, err := reopen(bad, ".", 1); !errors.Is(err, ErrDamaged) {
				t.Errorf("segment %d %s: %v", s, name, err)
			}
		}
	}
}

func TestFullDiskFailsForGood(t *testing.T) {
	disk := memfs.New()
	l := must.Get(Create(disk, ".", 1, testSize))
	disk.SetFault(memfs.FailAfter(1, syscall.ENOSPC))
	l.Append([]byte("vote"))
	first := l.Sync()
	disk.SetFault(nil)
	for _, err := range []error{first, l.Sync(), l.Close()} {
		if !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), "0000000000000001.wal") {
			t.Fatalf("got %v", err)
		}
	}
}

func TestNewerFormatIsNotDamage(t *testing.T) {
	disk, _ := written(t)
	file := must.Get(vfs.ReadFile(disk, Segment(1).path(".")))
	file[8]++
	le.PutUint32(file[headerSize-4:], checksum(file[:headerSize-4]))
	must.Pass(t, vfs.WriteBytes(disk, Segment(1).path("."), file))
	if _, _, err := reopen(disk, ".", 1); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestRealDiskWithBackgroundUpkeep(t *testing.T) {
	dir := t.TempDir()
	l := must.Get(Create(vfs.OS{}, dir, 1, testSize))
	wake := make(chan struct{}, 1)
	var upkeep sync.WaitGroup
	upkeep.Go(func() {
		for range wake {
			if err := errors.Join(l.Prepare(), l.Trim(l.Current()-1)); err != nil {
				t.Error(err)
			}
		}
	})
	for range 100 {
		l.Append(bytes.Repeat([]byte{1}, 500))
		must.Pass(t, l.Sync())
		select {
		case wake <- struct{}{}:
		default:
		}
	}
	close(wake)
	upkeep.Wait()
	from := must.Get(l.Rotate())
	l.Append([]byte("kept"))
	must.Pass(t, errors.Join(l.Trim(from), l.Close()))
	l, got, err := reopen(vfs.OS{}, dir, from)
	must.Pass(t, err)
	must.Pass(t, l.Close())
	if left := must.Get(Segments(vfs.OS{}, dir)); !slices.Equal(got, []string{"kept"}) || !slices.Equal(left, []Segment{from}) {
		t.Fatalf("records %q in segments %v", got, left)
	}
}

func FuzzOpen(f *testing.F) {
	seeded, _ := written(f)
	f.Add(must.Get(vfs.ReadFile(seeded, Segment(1).path("."))), []byte{3, 'a', 'b', 'c'})
	f.Fuzz(func(t *testing.T, file, body []byte) {
		// The second file gets an arbitrary body past the checksums.
		framed := append(header{number: 1}.encode(), make([]byte, firstFrame-headerSize+frameHeader)...)
		framed = append(framed, body...)
		finishFrame(framed[firstFrame:], salt{}, firstFrame, false)
		for _, content := range [][]byte{file, framed} {
			disk := memfs.New()
			must.Pass(t, vfs.WriteBytes(disk, Segment(1).path("."), content))
			l, before, err := reopen(disk, ".", 1)
			if err != nil {
				continue
			}
			l.Append([]byte("more"))
			must.Pass(t, l.Close())
			if _, after, err := reopen(disk, ".", 1); err != nil || !slices.Equal(after, append(before, "more")) {
				t.Fatalf("%d records became %d: %v", len(before), len(after), err)
			}
		}
	})
}

// forgetful is a disk whose syncs fail as Linux's can: the write stays readable and counts as clean, so
// only writing it again brings it to the platter, which is the other disk.
type forgetful struct {
	vfs.FS
	platter *memfs.FS
	failing bool
}

type forgetfulFile struct {
	vfs.File
	disk  *forgetful
	path  string
	dirty []func(vfs.File)
}

func (d *forgetful) Edit(path string) (vfs.File, error) {
	f, err := d.FS.Edit(path)
	return &forgetfulFile{File: f, disk: d, path: path}, err
}

func (f *forgetfulFile) WriteAt(p []byte, offset int64) (int, error) {
	p = slices.Clone(p)
	f.dirty = append(f.dirty, func(to vfs.File) { must.Get(to.WriteAt(p, offset)) })
	return f.File.WriteAt(p, offset)
}

func (f *forgetfulFile) Sync() error {
	dirty := f.dirty
	if f.dirty = nil; f.disk.failing {
		return errors.New("input/output error")
	}
	for _, write := range dirty {
		write(must.Get(f.disk.platter.Edit(f.path)))
	}
	return nil
}

func TestWhatOpenVisitsAfterAFailedSyncIsDurable(t *testing.T) {
	for name, sync := range map[string]func(*Log) error{
		"within a segment": (*Log).Sync,
		"at a segment's end": func(l *Log) error {
			_, err := l.Rotate()
			return err
		},
	} {
		cache := memfs.New()
		must.Pass(t, cache.MkdirAll("log"))
		first := must.Get(Create(cache, "log", 1, testSize))
		must.Pass(t, errors.Join(first.Prepare(), first.Close()))
		disk := &forgetful{FS: cache, platter: cache.Clone()}
		l, _, err := reopen(disk, "log", 1)
		must.Pass(t, err)
		l.Append([]byte("a vote"))
		if disk.failing = true; sync(l) == nil {
			t.Fatal("the sync did not fail")
		}
		disk.failing = false
		_, seen, err := reopen(disk, "log", 1)
		must.Pass(t, err)
		if _, kept, err := reopen(disk.platter, "log", 1); err != nil || len(seen) != 1 || !slices.Equal(kept, seen) {
			t.Errorf("%s: a restart read %q, and after a power cut the log holds %q: %v", name, seen, kept, err)
		}
	}
}
