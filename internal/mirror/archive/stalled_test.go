package archive

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestADiskThatIsFullForAWhileLeavesOnlyAGapToFill(t *testing.T) {
	s := newStory()
	for n, failed := 0, true; failed; n++ {
		disk := memfs.New()
		a, _, err := Open(disk, dir, s.Lineage, stretch)
		must.Pass(t, err)
		disk.SetFault(memfs.FailAfter(n, syscall.ENOSPC))
		for _, step := range s.steps[:steps/2] {
			failed = errors.Join(a.Append(step), a.Flush()) != nil
		}
		s.lacking(t, a) // What it has can be read meanwhile.
		s.unsearched(t, a)

		disk.SetFault(nil)
		if must.Pass(t, a.Flush()); must.Get(a.Gaps(s.Lineage)).Newest.Height != last/2 {
			t.Fatalf("after the disk filled at write %d it waits for another block before it asks for any", n)
		}
		for _, step := range s.steps[steps/2:] {
			must.Pass(t, a.Append(step))
		}
		s.fill(t, a)
		if missing := s.lacking(t, a); len(missing) > 0 || s.unsearched(t, a) > 0 {
			t.Fatalf("after the disk filled at write %d it lacks %v", n, missing)
		}
	}
}

func TestAnArchiveOnANewDiskFetchesWhatItCouldNotWrite(t *testing.T) {
	for _, away := range []int{0, 4} {
		s, disk := newStory(), memfs.New()
		a, _, err := Open(disk, dir, s.Lineage, DefaultStretch)
		must.Pass(t, err)
		write := func(steps []Step) (err error) {
			for _, step := range steps {
				err = errors.Join(a.Append(step), a.Flush())
			}
			return err
		}
		must.Pass(t, write(s.steps[:2]))
		disk.SetFault(memfs.FailAfter(0, syscall.EIO))
		if err := write(s.steps[2 : 2+away]); (err != nil) != (away > 0) {
			t.Fatal(err)
		}
		disk.SetFault(nil)
		for _, f := range must.Get(a.files()) {
			must.Pass(t, disk.Remove(a.path(f)))
		}
		must.Pass(t, write(s.steps[2+away:]))
		s.fill(t, a)
		if missing := s.lacking(t, a); !slices.Equal(missing, []uint64{1, 2, 3}) {
			t.Errorf("after %d steps with no disk it lacks %v", away, missing)
		}
	}
}

func (s story) fill(t *testing.T, a *Archive) {
	for _, gap := range must.Get(a.Gaps(s.Lineage)).Blocks {
		patch := must.Get(a.Patch(gap.Start()))
		for _, step := range s.steps[gap.After/2 : gap.Last/2] {
			must.Pass(t, patch.Append(step))
		}
		must.Pass(t, patch.Close())
	}
}

// The controllers keep only what an archive says that it lacks, and its queue does not outlive a restart.
func TestWhatWaitsForTheDiskIsWantedAndCountedEvenWithNoView(t *testing.T) {
	s := newStory()
	for _, written := range []int{0, 2} {
		disk := memfs.New()
		a, _, err := Open(disk, dir, s.Lineage, DefaultStretch)
		for _, step := range s.steps[:written] {
			must.Pass(t, errors.Join(err, a.Append(step), a.Flush()))
		}
		for _, f := range must.Get(a.files()) { // As on a bare mount point.
			must.Pass(t, disk.Remove(a.path(f)))
		}
		disk.SetFault(memfs.FailAfter(0, syscall.ENOSPC))
		for i, step := range s.steps[written : written+3] {
			must.Pass(t, a.Append(step))
			if g := must.Get(a.Gaps(s.Lineage)); g.Newest.Height != uint64(2*written) || g.Unwritten != uint64(2*i+2) {
				t.Errorf("with %d steps written and %d more given, it claims to have %v, and counts %d blocks", written, i+1, g.Newest, g.Unwritten)
			}
		}
	}
}
