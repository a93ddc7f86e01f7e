package archive

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var firstSeed, seeds = flag.Uint64("seed", 1, "the first seed"), flag.Uint64("seeds", 20, "how many seeds to try")

func TestAWalkVisitsEveryVersionOfItsSpanHoweverTheClocksJumped(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		rng, c := rand.New(rand.NewPCG(seed, 0)), chain.New(2, 1)
		a, _, err := Open(memfs.New(), dir, c.Lineage, 4*stretch)
		must.Pass(t, err)
		times, wrong := []int64{c.Head.Header.Time}, time.Duration(0)
		righted := -2 // Clocks that were put right stay so until the next frame has begun.
		for frame := range 40 {
			step := Step{From: c.Head, Lineage: c.Lineage, Run: new(pb.CertifiedRun)}
			for range 1 + rng.IntN(4) {
				was := wrong
				if frame > righted+1 && rng.IntN(12) == 0 || wrong != 0 && rng.IntN(3) == 0 {
					wrong = []time.Duration{0, 0, 0, 20 * time.Second, time.Hour, -20 * time.Second}[rng.IntN(6)]
				}
				if was != 0 && wrong == 0 {
					righted = frame
				}
				step.Run.Blocks = append(step.Run.Blocks, c.Pause(time.Second+wrong-was).Block)
				times = append(times, c.Head.Header.Time)
			}
			step.To, step.Run.Certificate = c.Head, c.Head.Certificate
			must.Pass(t, errors.Join(a.Append(step), a.Flush()))
		}
		for range 20 {
			since := time.UnixMicro(times[0]).Add(time.Duration(1+rng.IntN(100)) * time.Second)
			until, visited, last := since.Add(time.Duration(1+rng.IntN(30))*time.Second), map[uint64]bool{}, uint64(0)
			_, err := a.Walk(t.Context(), c.Lineage, since, until, func(s Stop) error {
				if s.Follows && s.Header.Version() != last+1 || len(visited) > 0 && s.Header.Version() <= last {
					t.Errorf("seed %d: version %d came after %d, and follows is %v", seed, s.Header.Version(), last, s.Follows)
				}
				last, visited[s.Header.Version()] = s.Header.Version(), true
				return nil
			})
			must.Pass(t, err)
			for version, at := range times {
				rightlyDated := (at-times[0])/1e6 == int64(version)
				if rightlyDated && at >= since.UnixMicro() && at < until.UnixMicro() && !visited[uint64(version)] {
					t.Fatalf("seed %d: the walk from %v for %v missed version %d", seed, since, until.Sub(since), version)
				}
			}
		}
	}
}

// badSector fails every read of one file.
type badSector struct {
	vfs.FS
	path string
}

type unreadable struct{ vfs.File }

func (unreadable) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (d badSector) Open(path string) (vfs.File, error) {
	file, err := d.FS.Open(path)
	if err == nil && path == d.path {
		file = unreadable{file}
	}
	return file, err
}

func TestAnUnreadableFileIsDamageLikeAnyOther(t *testing.T) {
	s, whole := newStory(), memfs.New()
	a, _, _, err := s.resume(whole, dir)
	must.Pass(t, errors.Join(err, a.Close()))
	lacking := 0
	for _, f := range must.Get(a.files()) {
		must.Pass(t, vfs.RemoveIfThere(whole, a.path(f)+paritySuffix))
		damaged, _, _, err := s.resume(badSector{whole.Clone(), a.path(f)}, dir)
		must.Pass(t, err)
		s.lacking(t, damaged)
		s.unsearched(t, damaged)
		lacking += len(must.Get(damaged.Gaps(s.Lineage)).Blocks)
	}
	if lacking == 0 {
		t.Error("no unreadable log was taken for a gap")
	}
}

func TestAnArchiveWithAnUnreadableFileIsStillEvidence(t *testing.T) {
	s, disk := newStory(), memfs.New()
	a, _, _, err := s.resume(disk, dir)
	must.Pass(t, errors.Join(err, a.Close()))
	files := must.Get(a.files())
	for _, f := range files[:len(files)-1] {
		must.Pass(t, vfs.RemoveIfThere(disk, a.path(f)+paritySuffix))
		if head, err := Newest(badSector{disk, a.path(f)}, dir, s.Lineage); err != nil || head.Header.Version() != last {
			t.Errorf("without %s the newest version is %d: %v", f.name(), head.Header.Version(), err)
		}
	}
}

func TestAWalkStartsAtItsSpanThoughTheLogWasRepairedBeforeIt(t *testing.T) {
	c, dir := chain.New(2, 1), t.TempDir()
	a, _, err := Open(vfs.OS{}, dir, c.Lineage, DefaultStretch)
	must.Pass(t, err)
	var steps []Step
	for range 8 {
		step := Step{From: c.Head, Lineage: c.Lineage, Run: new(pb.CertifiedRun)}
		step.Run.Blocks = append(step.Run.Blocks, c.Pause(time.Second).Block)
		step.To, step.Run.Certificate = c.Head, c.Head.Certificate
		steps = append(steps, step)
		must.Pass(t, errors.Join(a.Append(step), a.Flush()))
	}
	must.Pass(t, a.Close())
	for _, f := range must.Get(a.files()) {
		if f.kind == logKind {
			raw := must.Get(os.ReadFile(a.path(f)))
			must.Pass(t, a.readLog(f, func(r logReader) error {
				third := r.frames[2]
				raw[third.offset+int64(third.IndexSize)+int64(third.BodySize)-10] ^= 1
				return os.WriteFile(a.path(f), raw, 0o600)
			}))
		}
	}
	a, _, err = Open(vfs.OS{}, dir, c.Lineage, DefaultStretch)
	must.Pass(t, err)
	patch := must.Get(a.Patch(steps[2].From.Place()))
	for _, step := range steps[2:] {
		must.Pass(t, patch.Append(step))
	}
	must.Pass(t, patch.Close())
	var visited []uint64
	since := time.UnixMicro(steps[5].To.Header.Time + 1)
	_, err = a.Walk(t.Context(), c.Lineage, since, since.Add(time.Millisecond), func(s Stop) error {
		visited = append(visited, s.Header.Version())
		return nil
	})
	if must.Pass(t, errors.Join(err, a.Close())); !slices.Equal(visited, []uint64{6}) {
		t.Errorf("the walk visited %v, want only version 6", visited)
	}
}
