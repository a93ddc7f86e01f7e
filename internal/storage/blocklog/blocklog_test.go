package blocklog

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const blockSize = 100 << 10

func at(height uint64) durable.Place { return durable.Place{Epoch: 1, Height: height} }

// block has a certificate if its height is even.
func block(height uint64) durable.Final {
	f := durable.Final{Place: at(height), Block: &pb.Block{Entries: [][]byte{bytes.Repeat([]byte{byte(height)}, blockSize)}}}
	f.Block.Entries[0][0] = byte(evidence.KindReport)
	if height%2 == 0 {
		f.Certificate = &pb.Certificate{Header: []byte{byte(height)}}
	}
	return f
}

func add(l *Log, first, last uint64) {
	for height := first; height <= last; height++ {
		l.Add(catchup.Keep([]durable.Final{block(height)}))
	}
}

// reach returns how far runs lead from a height, and checks each of their blocks.
func reach(t *testing.T, l *Log, height uint64) uint64 {
	t.Helper()
	for {
		run := must.Get(l.After(at(height), at(math.MaxUint64)))
		if !run.Answers(nil) {
			return height
		}
		for _, k := range run {
			height++
			if want := catchup.Keep([]durable.Final{block(height)})[0]; k.Place != want.Place || !bytes.Equal(k.Block, want.Block) || !bytes.Equal(k.Certificate, want.Certificate) {
				t.Fatalf("the block after %d is not the one that was added", height-1)
			}
		}
	}
}

func segments(t *testing.T, dir string) (paths []string, size int64) {
	t.Helper()
	paths = must.Get(filepath.Glob(filepath.Join(dir, "*.blocks")))
	for _, path := range paths {
		size += must.Get(os.Stat(path)).Size()
	}
	return paths, size
}

func TestTheNewestBlocksOutliveRestartsWithinTheBudget(t *testing.T) {
	const budget = 2 * segmentSize
	dir, rng := t.TempDir(), rand.New(rand.NewPCG(7, 7))
	for last := uint64(0); last < 300; {
		l := must.Get(Open(vfs.OS{}, dir, ident.Cluster{1}, budget))
		first := last - min(last, rng.Uint64N(10)) + 1 // A start adds some blocks again.
		last += 2 * rng.Uint64N(30)
		add(l, first, last)
		if oldest := last - min(last, budget/blockSize-1); reach(t, l, oldest) != last {
			t.Fatalf("the blocks from %d to %d are not all held", oldest, last)
		}
		must.Pass(t, l.Close())
		paths, size := segments(t, dir)
		if size > budget+segmentSize+syncEvery+blockSize {
			t.Fatalf("the log takes %d bytes", size)
		}
		if len(paths) > 0 && last > 0 { // A crash tears the last frame.
			newest := paths[len(paths)-1]
			must.Pass(t, os.Truncate(newest, must.Get(os.Stat(newest)).Size()-rng.Int64N(blockSize)))
			last -= 2
		}
	}
}

func TestGapsAndDamageCostOnlyTheBlocksThatTheyHit(t *testing.T) {
	dir := t.TempDir()
	l := must.Get(Open(vfs.OS{}, dir, ident.Cluster{1}, 1<<30))
	add(l, 3, 11)
	add(l, 21, 150)
	must.Pass(t, l.Flush())
	paths, _ := segments(t, dir)
	damaged := must.Get(os.ReadFile(paths[1]))
	damaged[len(damaged)/2]++
	must.Pass(t, os.WriteFile(paths[1], damaged, 0o600))
	third, _ := allBlocks.parse(filepath.Base(paths[2]))
	got := []uint64{reach(t, l, 0), reach(t, l, 2), reach(t, l, 15), reach(t, l, third.Height-1)}
	if short := reach(t, l, 20); !slices.Equal(got, []uint64{0, 10, 15, 150}) || short < 60 || short >= third.Height-1 {
		t.Errorf("runs lead to %v, and across the damage to %d", got, short)
	}
	must.Pass(t, l.Close())

	l = must.Get(Open(vfs.OS{}, dir, ident.Cluster{2}, 1<<30))
	add(l, 1, 2)
	if reach(t, l, 0) != 2 || reach(t, l, 20) != 20 {
		t.Error("another cluster's blocks were kept")
	}
	must.Pass(t, l.Close())
}

func FuzzSegments(f *testing.F) {
	ours := preface(ident.Cluster{1})
	frame := appendFrame(nil, catchup.Kept{Place: at(1), Block: []byte("block"), Certificate: []byte("certificate")})
	f.Add(frame)
	f.Add(slices.Concat(appendFrame(nil, catchup.Kept{Place: at(0)}), frame, frame[:len(frame)-1]))
	f.Add(slices.Concat(frame[:len(frame)-4], make([]byte, 4), frame))
	f.Fuzz(func(t *testing.T, body []byte) {
		segment, again := slices.Concat(ours, body), slices.Clone(ours)
		var later []catchup.Kept
		for k, end := range frames(segment, ours) {
			if again = appendFrame(again, k); !bytes.Equal(again, segment[:end]) {
				t.Fatal("a frame does not encode to what it was read from")
			}
			if k.Compare(at(0)) > 0 {
				later = append(later, k)
			}
		}
		disk := memfs.New()
		must.Pass(t, disk.MkdirAll("data"))
		must.Get(must.Get(disk.Create("data/segment")).WriteAt(segment, 0))
		if read := must.Get(readFrames(disk, "data/segment", ours, at(0), endless)); !reflect.DeepEqual(read, later) {
			t.Fatalf("the file has %d frames, and its bytes %d", len(read), len(later))
		}
	})
}

// BenchmarkLookUp reads one block, as for a witness's old certificate.
func BenchmarkLookUp(b *testing.B) {
	const blocks = segmentSize / blockSize
	l := must.Get(Open(vfs.OS{}, b.TempDir(), ident.Cluster{1}, 1<<30))
	add(l, 1, blocks)
	must.Get(l.After(at(0), at(2))) // This writes them.
	b.ReportAllocs()
	for i := uint64(0); b.Loop(); i++ {
		if height := i * 37 % (blocks - 2); len(must.Get(l.After(at(height), at(height+2)))) == 0 {
			b.Fatal("no block follows", height)
		}
	}
	must.Pass(b, l.Close())
}

func TestARunEndsAtTheLastCertificateThatItMayReach(t *testing.T) {
	l := openOn(t, memfs.New())
	add(l, 1, 8)
	for last, want := range map[uint64]int{0: 0, 4: 4, 5: 4, 9: 8} {
		if run := must.Get(l.After(at(0), at(last))); len(run) != want {
			t.Errorf("the run up to %d has %d blocks, not %d", last, len(run), want)
		}
	}
}
