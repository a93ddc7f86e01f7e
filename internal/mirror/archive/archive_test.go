package archive

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var fixture = flag.String("fixture", "", "write the stored archive to this folder under testdata")

const (
	dir = "/archive"
	// A new view is due every few steps.
	stretch = 4000
	// Each step has two blocks, and says that a link changed at the first.
	steps, last = 12, 2 * steps
)

type story struct {
	*chain.Chain
	steps []Step
	heads []durable.Head // by version
}

func newStory() story {
	s := story{Chain: chain.Earlier(4, 1)}
	s.heads = append(s.heads, s.Head)
	for range steps {
		from := s.Head
		a, b := s.Next(1, 2), s.Next(1, 2)
		link := &pb.ArchivedLink{Version: a.Head.Header.Version(), Link: &pb.LinkInfo{A: "s0", APort: "1", B: "s1", BPort: "2"}}
		run := &pb.CertifiedRun{Blocks: []*pb.Block{a.Block, b.Block}, Certificate: b.Head.Certificate}
		s.steps, s.heads = append(s.steps, Step{from, b.Head, s.Lineage, run, []*pb.ArchivedLink{link}}), append(s.heads, a.Head, b.Head)
	}
	return s
}

// resume opens an archive and writes the rest of the story. It returns the version that was last flushed.
func (s story) resume(disk vfs.FS, dir string) (a *Archive, opened, flushed uint64, err error) {
	a, head, err := Open(disk, dir, s.Lineage, stretch)
	if err != nil {
		return nil, 0, 0, err
	}
	opened, flushed = head.Header.Version(), head.Header.Version()
	for _, step := range s.steps[opened/2:] {
		if err := errors.Join(a.Append(step), a.Flush()); err != nil {
			return a, opened, flushed, err
		}
		flushed = step.To.Header.Version()
	}
	return a, opened, flushed, nil
}

// lacking returns the versions that the archive says it lacks, and checks all the others.
func (s story) lacking(t *testing.T, a *Archive) (missing []uint64) {
	t.Helper()
	for number := uint64(1); number <= last; number++ {
		v, err := a.Version(t.Context(), s.Lineage, number)
		if errors.Is(err, ErrMissing) {
			missing = append(missing, number)
			continue
		}
		must.Pass(t, err)
		if h, err := s.Lineage.VerifyVersion(v.Proof); err != nil || h != s.heads[number].Header || v.View.Root() != h.Root {
			t.Fatalf("version %d came back wrong: %v", number, err)
		}
	}
	return missing
}

// unsearched pages through the link's history. Each change must be listed once, or be said to be missing.
func (s story) unsearched(t *testing.T, a *Archive) (missing int) {
	t.Helper()
	told := make([]int, last+1)
	for request := (&pb.HistoryRequest{Switch: "s1", Port: "2", Limit: 5, Before: last + 1}); request.Before != 0; {
		page, err := a.History(t.Context(), s.Plan, s.Lineage, last, request)
		must.Pass(t, err)
		for _, e := range page.Events {
			told[e.Version]++
		}
		for _, r := range page.Missing {
			for v := r.First; v <= r.Last; v++ {
				told[v]++
				missing++
			}
		}
		request.Before = page.Next
	}
	for v := 1; v < last; v += 2 {
		if told[v] != 1 {
			t.Fatalf("the change at version %d was told %d times", v, told[v])
		}
	}
	return missing
}

func TestACrashAtAnyWriteLosesNothingFlushed(t *testing.T) {
	s := newStory()
	for n := 0; ; n++ {
		disk := memfs.New()
		disk.SetFault(memfs.FailAfter(n, syscall.EIO))
		_, _, flushed, failure := s.resume(disk, dir)
		disk.Crash(uint64(n))
		a, opened, _, err := s.resume(disk, dir)
		must.Pass(t, err)
		if missing := s.lacking(t, a); opened < flushed || len(missing) > 0 || s.unsearched(t, a) > 0 {
			t.Fatalf("after a crash at write %d it opened at version %d of %d, and lacks %v", n, opened, flushed, missing)
		}
		if failure == nil {
			if n < 4*steps {
				t.Fatalf("only %d writes were tried", n)
			}
			return
		}
	}
}

func TestDamageIsAGapAndNeverAWrongAnswer(t *testing.T) {
	s, whole := newStory(), memfs.New()
	a, _, _, err := s.resume(whole, dir)
	must.Pass(t, errors.Join(err, a.Close()))
	files, err := a.files()
	must.Pass(t, err)
	gaps := 0
	for _, f := range files {
		content, err := vfs.ReadFile(whole, a.path(f))
		must.Pass(t, err)
		for offset := prefaceSize; offset < len(content); offset += 997 {
			disk := whole.Clone()
			disk.Flip(a.path(f), offset)
			must.Pass(t, vfs.RemoveIfThere(disk, a.path(f)+paritySuffix))
			damaged, _, _, err := s.resume(disk, dir)
			must.Pass(t, err)
			missing := s.lacking(t, damaged)
			if gaps += s.unsearched(t, damaged); slices.Contains(missing, last) {
				t.Fatalf("after damage to %s at %d it never got back to the newest version", f.name(), offset)
			}
		}
	}
	if gaps == 0 {
		t.Error("no damage was ever noticed")
	}
}

func TestLeapsAndDeletedFilesAreGaps(t *testing.T) {
	s, disk := newStory(), memfs.New()
	a, _, err := Open(disk, dir, s.Lineage, DefaultStretch)
	must.Pass(t, err)
	for _, step := range slices.Concat(s.steps[:2], s.steps[4:]) {
		must.Pass(t, a.Append(step))
	}
	if missing := s.lacking(t, a); !slices.Equal(missing, []uint64{5, 6, 7}) || s.unsearched(t, a) != 4 {
		t.Errorf("after a leap from 4 to 8 it lacks %v", missing)
	}
	must.Pass(t, errors.Join(disk.Remove(a.path(file{number: 1, version: 0, kind: viewKind})), disk.Remove(a.path(file{number: 2, version: 0, kind: logKind}))))
	if missing := s.lacking(t, a); len(missing) != 7 || s.unsearched(t, a) != 8 {
		t.Errorf("without its oldest files it lacks %v", missing)
	}
}

func TestWhatIsRefused(t *testing.T) {
	s, disk := newStory(), memfs.New()
	a, _, _, err := s.resume(disk, dir)
	must.Pass(t, err)
	if _, _, err := Open(disk, dir, s.Lineage, stretch); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("a second mirror: %v", err)
	}
	must.Pass(t, a.Close())
	if _, _, err := Open(disk, dir, chain.New(4, 2).Lineage, stretch); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("another cluster's mirror: %v", err)
	}
	must.Pass(t, vfs.WriteBytes(disk, a.path(file{number: 99, version: last, kind: logKind}), append(le.AppendUint32([]byte(magic), format+1), "frames of another kind"...)))
	if _, _, err := Open(disk, dir, s.Lineage, stretch); err == nil || !strings.Contains(err.Error(), "newer release") {
		t.Errorf("a newer format: %v", err)
	}
}

// Every later release must open each folder under testdata.
func TestStoredArchivesOpen(t *testing.T) {
	s := newStory()
	if *fixture != "" {
		a, _, _, err := s.resume(vfs.OS{}, filepath.Join("testdata", *fixture))
		must.Pass(t, errors.Join(err, a.Close(), os.Remove(filepath.Join("testdata", *fixture, "lock"))))
	}
	stored, err := filepath.Glob("testdata/format*")
	if err != nil || len(stored) == 0 {
		t.Fatal("no stored archive", err)
	}
	for _, folder := range stored {
		copied := t.TempDir()
		must.Pass(t, os.CopyFS(copied, os.DirFS(folder)))
		a, opened, _, err := s.resume(vfs.OS{}, copied)
		must.Pass(t, err)
		if missing := s.lacking(t, a); opened != last || len(missing) > 0 || s.unsearched(t, a) > 0 {
			t.Errorf("%s opened at version %d, and lacks %v", folder, opened, missing)
		}
		must.Pass(t, a.Close())
	}
}

func FuzzLog(f *testing.F) {
	step := newStory().steps[0]
	f.Add(append(preface(), encodeFrame(1, 2, &pb.ArchiveFrame{Runs: []*pb.CertifiedRun{step.Run}, Links: step.Links})...))
	f.Fuzz(func(t *testing.T, raw []byte) {
		r, _ := newLogReader(bytes.NewReader(raw), int64(len(raw)))
		_ = r.readOn(int64(len(raw)))
		for _, f := range r.frames {
			_, indexErr := r.index(f)
			c, bodyErr := r.content(f)
			must.Pass(t, errors.Join(unlessDamaged(indexErr), unlessDamaged(bodyErr)))
			p := replayer{head: step.From, limit: newest}
			if p.add(c.blocks) == nil && p.apply() == nil && p.head.View.Root() != p.head.Header.Root {
				t.Fatal("a replay ended at another root than its header's")
			}
		}
	})
}

// stalling is a disk on which a log opens only when the test lets it.
type stalling struct {
	vfs.FS
	opened chan struct{}
}

func (d stalling) Open(path string) (vfs.File, error) {
	if strings.HasSuffix(path, logKind) {
		d.opened <- struct{}{}
	}
	return d.FS.Open(path)
}

func TestRebuildingEndsWhenItsAskerHasGone(t *testing.T) {
	s := newStory()
	a, _, _, err := s.resume(vfs.OS{}, t.TempDir())
	must.Pass(t, err)
	defer a.Close()
	kept := must.Get(a.Version(t.Context(), s.Lineage, 1))
	disk := stalling{a.disk, make(chan struct{})}
	a.disk = disk
	ctx, leave := context.WithCancel(t.Context())
	results := make(chan error)
	for number := uint64(2); number <= last; number++ {
		go func() {
			_, err := a.Version(ctx, s.Lineage, number)
			results <- err
		}()
	}
	<-disk.opened
	if v, err := a.Version(t.Context(), s.Lineage, 1); v != kept {
		t.Errorf("a version that is at hand gave %v", err)
	}
	leave()
	for ended := 0; ended < last-1; {
		select {
		case <-disk.opened:
		case err := <-results:
			if ended++; !errors.Is(err, context.Canceled) {
				t.Errorf("an abandoned read gave %v", err)
			}
		}
	}
}

func TestAWalkGoesByTimeAndShowsItsGaps(t *testing.T) {
	s := newStory()
	a, _, err := Open(vfs.OS{}, t.TempDir(), s.Lineage, stretch)
	must.Pass(t, err)
	defer a.Close()
	for _, step := range slices.Concat(s.steps[1:5], s.steps[7:]) { // It holds versions 2 to 10, and from 14 on.
		must.Pass(t, errors.Join(a.Append(step), a.Flush()))
	}
	at := func(version int) time.Time { return time.UnixMicro(s.heads[version].Header.Time) }
	for first := 1; first < last; first++ {
		for end := max(first+1, 3); end <= last; end += 5 {
			var got, want []string
			start := max(first-1, 2)
			if start > 10 && start <= 14 {
				start = 10
			}
			for version := start; version < end; version++ {
				if version == start || version == 14 {
					want = append(want, fmt.Sprint("found ", version))
				} else if version <= 10 || version > 14 {
					want = append(want, fmt.Sprint(version))
				}
			}
			must.Get(a.Walk(t.Context(), s.Lineage, at(first), at(end), func(v Stop) error {
				text := fmt.Sprint(v.View.Version())
				if !v.Follows {
					text = "found " + text
				}
				if got = append(got, text); v.View.Root() != s.heads[v.View.Version()].Header.Root {
					t.Errorf("version %s is wrong", text)
				}
				return nil
			}))
			if !slices.Equal(got, want) {
				t.Errorf("from %d up to %d: got %q, want %q", first, end, got, want)
			}
		}
	}
}

// counting is a disk that counts the views that are opened.
type counting struct {
	vfs.FS
	views *int
}

func (d counting) Open(path string) (vfs.File, error) {
	if strings.HasSuffix(path, viewKind) {
		*d.views++
	}
	return d.FS.Open(path)
}

func TestAskingAgainGoesOnFromWhereTheLastAskerLeft(t *testing.T) {
	s, views := newStory(), 0
	a, _, _, err := s.resume(counting{vfs.OS{}, &views}, t.TempDir())
	must.Pass(t, err)
	defer a.Close()
	views = 0 // Each was read once for its parity.
	gone, leave := context.WithCancel(t.Context())
	leave()
	if _, err := a.headAt(gone, must.Get(a.flushed()), last); !errors.Is(err, context.Canceled) {
		t.Fatalf("an abandoned replay gave %v", err)
	}
	if v, err := a.Version(t.Context(), s.Lineage, last); err != nil || v.View.Root() != s.heads[last].Header.Root || views != 1 {
		t.Errorf("%d views were read: %v", views, err)
	}
}

func TestAFlippedBitInALogsFormatLosesNothing(t *testing.T) {
	s, disk := newStory(), memfs.New()
	a, _, _, err := s.resume(disk, dir)
	must.Pass(t, errors.Join(err, a.Close()))
	for _, f := range must.Get(a.files()) {
		if f.kind == logKind {
			disk.Flip(a.path(f), len(magic))
		}
	}
	a, head, err := Open(disk, dir, s.Lineage, stretch)
	must.Pass(t, err)
	if missing := s.lacking(t, a); head.Header.Version() != last || len(missing) > 0 {
		t.Errorf("it opens at version %d, and lacks %v", head.Header.Version(), missing)
	}
}

func TestTheLossOfTheOpenLogCostsOnlyWhatItHeld(t *testing.T) {
	s, disk := newStory(), memfs.New()
	a, _, err := Open(disk, dir, s.Lineage, DefaultStretch)
	must.Pass(t, err)
	defer a.Close()
	for i, step := range s.steps {
		if must.Pass(t, errors.Join(a.Append(step), a.Flush())); i == 0 {
			must.Pass(t, disk.Remove(a.path(a.end.newest)))
		}
	}
	if gaps := must.Get(a.Gaps(s.Lineage)).Blocks; gaps.Blocks() != 2 {
		t.Errorf("the log had 2 blocks, and the archive lacks %v", gaps)
	}
}
