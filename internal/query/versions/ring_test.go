package versions

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func version(n uint64, entries int) *Version {
	return &Version{Header: cert.Header{Height: n, Time: time.Now().UnixMicro()}, Block: &pb.Block{Entries: make([][]byte, entries)}}
}

func TestTheRingIsBoundedByAgeAndByWork(t *testing.T) {
	r, now := NewRing(nil, new(cert.Lineage)), time.Now()
	for n := range uint64(100) {
		r.Add(now.Add(time.Duration(n)*time.Second), version(n, 0))
	}
	if r.At(92) != nil || r.At(93) == nil || r.At(100) != nil {
		t.Errorf("it holds %d versions from %d; want all that were the latest in the last 5 s", len(r.slots), r.slots[0].number)
	}
	for n := range uint64(100) {
		r.Add(now.Add(100*time.Second), version(100+n, maxWork/10))
	}
	if r.At(188) != nil || r.At(189) == nil || r.Latest().Header.Height != 199 {
		t.Errorf("it holds %d versions from %d; want 11", len(r.slots), r.slots[0].number)
	}
	r.Add(now.Add(103*time.Second), version(200, 0))
	if r.At(195) != nil || r.At(196) == nil {
		t.Errorf("it holds %d versions from %d; want only busyWork of those older than busyAge", len(r.slots), r.slots[0].number)
	}
}

func TestAClosingBlockRenewsTheProofAndKeepsTheBlock(t *testing.T) {
	r, ending, closing := NewRing(nil, new(cert.Lineage)), version(7, 1), version(8, 0)
	closing.Header.Closing, closing.Proof = 1, new(pb.VersionProof)
	r.Add(time.Now(), ending, closing)
	if v := r.At(7); v != r.Latest() || v.Block != ending.Block || v.Proof != closing.Proof || len(r.slots) != 1 {
		t.Errorf("version 7 is %+v", v)
	}
}

func TestAwait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRing(nil, new(cert.Lineage))
		time.AfterFunc(time.Second, func() { r.Add(time.Now(), version(1, 0)) })
		time.AfterFunc(2*time.Second, func() { r.Add(time.Now(), version(2, 0)) })
		time.AfterFunc(3*time.Second, func() { r.Add(time.Now(), version(9, 0)) })
		if v, err := r.Await(t.Context(), 2); err != nil || v.Header.Height != 2 {
			t.Errorf("got %v, %v", v, err)
		}
		if _, err := r.Await(t.Context(), 5); !errors.Is(err, ErrGone) {
			t.Errorf("a version that was leapt over gave %v", err)
		}
	})
}

func TestFreshnessLapsesWithoutAWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRing(nil, new(cert.Lineage))
		r.SetFreshUntil(time.Now().Add(500 * time.Millisecond))
		if fresh, _ := r.Fresh(); fresh {
			t.Error("it is fresh with no version")
		}
		r.Add(time.Now(), version(1, 0))
		if fresh, _ := r.Fresh(); !fresh {
			t.Error("it is stale")
		}
		time.Sleep(500 * time.Millisecond)
		if fresh, age := r.Fresh(); fresh || age != 500*time.Millisecond {
			t.Errorf("fresh is %v at age %v", fresh, age)
		}
	})
}

func TestAnAgeNeedsNoRightClockOnceAVersionHasComeWhileFresh(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			r := NewRing(nil, new(cert.Lineage))
			var times []int64
			for n := range uint64(3) {
				v := version(1+n, 0)
				v.Header.Time = time.Now().Add(-ahead).UnixMicro()
				times = append(times, v.Header.Time)
				r.Add(time.Now(), v)
				r.SetFreshUntil(time.Now().Add(2 * time.Second))
				time.Sleep(time.Second)
			}
			time.Sleep(time.Minute)
			if _, age := r.Fresh(); age != 61*time.Second || r.Age(1, times[0]) != 63*time.Second {
				t.Errorf("with a clock %v ahead the newest is %v old, and the first %v", ahead, age, r.Age(1, times[0]))
			}
		})
	}
}
