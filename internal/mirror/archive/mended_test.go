package archive

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestLogsThatAreDamagedAndMendedAgainAndAgainLoseNothing(t *testing.T) {
	s := newStory()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		disk, rng := memfs.New(), rand.New(rand.NewPCG(seed, 0))
		open := func() *Archive {
			disk.Kill()
			a, _, err := Open(disk, dir, s.Lineage, []int64{stretch, DefaultStretch}[seed%2])
			must.Pass(t, err)
			return a
		}
		a := open()
		for _, step := range s.steps {
			if must.Pass(t, errors.Join(a.Append(step), a.Flush())); rng.IntN(3) == 0 {
				a = open()
			}
		}
		for round := range 6 {
			logs := slices.DeleteFunc(must.Get(a.files()), func(f file) bool { return f.kind != logKind })
			if f := logs[rng.IntN(len(logs))]; rng.IntN(3) == 0 {
				must.Pass(t, disk.Remove(a.path(f)))
			} else {
				disk.Flip(a.path(f), prefaceSize+rng.IntN(len(must.Get(vfs.ReadFile(disk, a.path(f))))-prefaceSize))
				must.Pass(t, a.scrub(t.Context(), f))
			}
			s.mend(t, a, rng)
			a.past.forget()
			if missing, unsearched := s.lacking(t, a), s.unsearched(t, a); len(missing) > 0 || unsearched > 0 {
				t.Fatalf("seed %d, round %d: with no gap it lacks %v, and cannot search %d versions, in %v", seed, round, missing, unsearched, must.Get(disk.List(dir)))
			}
		}
	}
}

// mend fills each gap, with runs that may go on past it.
func (s story) mend(t *testing.T, a *Archive, rng *rand.Rand) {
	for range 2 * steps {
		gaps := must.Get(a.Gaps(s.Lineage)).Blocks
		if len(gaps) == 0 {
			return
		}
		patch := must.Get(a.Patch(gaps[0].Start()))
		for at := gaps[0].After / 2; at < min(gaps[0].Last, patch.Until)/2; {
			end := min(steps, at+1+rng.Uint64N(1+rng.Uint64N(steps)))
			step := Step{From: s.steps[at].From, To: s.steps[end-1].To, Lineage: s.Lineage, Run: &pb.CertifiedRun{Certificate: s.steps[end-1].To.Certificate}}
			for ; at < end; at++ {
				step.Run.Blocks, step.Links = append(step.Run.Blocks, s.steps[at].Run.Blocks...), append(step.Links, s.steps[at].Links...)
			}
			must.Pass(t, patch.Append(step))
		}
		must.Pass(t, patch.Close())
	}
	t.Fatal("the gaps never end")
}

// A start behind damage follows again from there, in a later file. It may stop or leap before it has passed what it had.
func TestRestartsBehindDamageAndLeapsLoseNothing(t *testing.T) {
	s := newStory()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		disk, rng := memfs.New(), rand.New(rand.NewPCG(seed, 1))
		var a *Archive
		for at, round := 0, 0; at < steps; round++ {
			disk.Kill()
			opened, head, err := Open(disk, dir, s.Lineage, []int64{stretch, DefaultStretch}[seed%2])
			must.Pass(t, err)
			a, at = opened, int(head.Header.Version()/2)
			for end := min(steps, at+1+rng.IntN(3)); at < end; at++ {
				must.Pass(t, errors.Join(a.Append(s.steps[at]), a.Flush()))
			}
			if logs := slices.DeleteFunc(must.Get(a.files()), func(f file) bool { return f.kind != logKind }); rng.IntN(3) == 0 && at < steps {
				path := a.path(logs[rng.IntN(len(logs))])
				disk.Flip(path, prefaceSize+rng.IntN(len(must.Get(vfs.ReadFile(disk, path)))-prefaceSize))
			} else if round > 2 && rng.IntN(3) == 0 {
				at = steps
				a.Leap(s.Head, s.Lineage)
			}
		}
		for _, f := range must.Get(a.flushed()) {
			must.Pass(t, a.scrub(t.Context(), f))
		}
		s.mend(t, a, rng)
		for at := range uint64(last) { // The filler starts from these.
			if _, err := a.At(t.Context(), at); err != nil {
				t.Fatalf("seed %d: no replay reaches version %d in %v", seed, at, must.Get(disk.List(dir)))
			}
		}
		if missing, unsearched := s.lacking(t, a), s.unsearched(t, a); len(missing) > 0 || unsearched > 0 {
			t.Fatalf("seed %d: with no gap it lacks %v, and cannot search %d versions, in %v", seed, missing, unsearched, must.Get(disk.List(dir)))
		}
		first, followed := 1+rng.IntN(last), 0
		must.Get(a.Walk(t.Context(), s.Lineage, time.UnixMicro(s.heads[first].Header.Time), time.UnixMicro(s.Head.Header.Time+1), func(v Stop) error {
			if v.Follows && v.Header.Version() >= uint64(first) {
				followed++
			}
			return nil
		}))
		if followed != last-first+1 {
			t.Fatalf("seed %d: a walk from version %d followed %d, in %v", seed, first, followed, must.Get(disk.List(dir)))
		}
	}
}
