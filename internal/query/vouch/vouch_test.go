package vouch

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const f, quorum, promise = 2, 5, 500 * time.Millisecond

var start = time.Unix(1_700_000_000, 0)

func version(t *rapid.T) uint64 { return rapid.Uint64Range(1, 20).Draw(t, "version") }

// Each rule is held to its definition: count the controllers that have said so.
func TestATallyCallsSavedAndFreshWhatEnoughControllersDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type saying struct {
			Lease
			stale bool
		}
		tally, said := Tally{F: f, Quorum: quorum}, make([][]saying, rapid.IntRange(0, 7).Draw(t, "controllers"))
		for i := range said {
			w := new(Word)
			for range rapid.IntRange(0, 3).Draw(t, "answers") {
				until := start.Add(time.Duration(rapid.IntRange(1, 9).Draw(t, "lease")))
				s := saying{Lease{version(t), until, promise}, rapid.Bool().Draw(t, "stale")}
				if said[i] = append(said[i], s); s.stale {
					w.Shows(s.Version)
				} else {
					w.Grants(s.Lease)
				}
			}
			tally.Words = append(tally.Words, w)
		}
		count := func(holds func(saying) bool) (n int) {
			for _, all := range said {
				if slices.ContainsFunc(all, holds) {
					n++
				}
			}
			return n
		}
		v, now := version(t), start.Add(time.Duration(rapid.IntRange(0, 9).Draw(t, "now")))
		backed := count(func(s saying) bool { return !s.stale && s.Version >= v }) > f
		saved := backed || count(func(s saying) bool { return s.Version >= v }) >= quorum
		fresh := count(func(s saying) bool { return !s.stale && s.Version <= v && s.Until.After(now) }) > f
		for _, w := range tally.Words {
			w.Expire(now)
		}
		until, _ := tally.FreshUntil(v, promise)
		if v <= tally.Backed() != backed || v <= tally.Saved() != saved || until.After(now) != fresh {
			t.Fatalf("version %d: want backed %v, saved %v and fresh %v", v, backed, saved, fresh)
		}
	})
}

func TestLiarsCanNeitherHideASavedVersionFromABarrierNorInventOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lies := rapid.SliceOfN(rapid.Uint64(), 0, f).Draw(t, "lies")
		honest := rapid.SliceOfN(rapid.Custom(version), 0, quorum).Draw(t, "honest")
		passed := slices.Concat(lies, honest)
		switch v, ok := Linearizable(passed, f); {
		case ok != (len(passed) > f):
			t.Fatalf("%d answers give %v", len(passed), ok)
		case ok && v < slices.Min(honest), len(passed) > 2*f && v > slices.Max(honest):
			t.Fatalf("it reads at %d", v)
		}
	})
}

func TestAStaleLoneServerSavesNothing(t *testing.T) {
	var w Word
	w.Shows(7)
	if saved := (&Tally{Quorum: 1, Words: []*Word{&w}}).Saved(); saved != 0 {
		t.Errorf("version %d counts as saved", saved)
	}
}

func TestAShorterPromiseShortensTheLeasesUnderWay(t *testing.T) {
	var w Word
	w.Grants(Lease{1, start.Add(promise), promise})
	tally := Tally{Quorum: 1, Words: []*Word{&w}}
	for now, want := range map[time.Duration]time.Duration{promise / 5: promise / 5, 2 * promise: promise} {
		if until, _ := tally.FreshUntil(1, now); until.Sub(start) != want {
			t.Errorf("under a promise of %v the lease lasts for %v, not %v", now, until.Sub(start), want)
		}
	}
}
