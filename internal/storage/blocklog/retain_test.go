package blocklog

import (
	"bytes"
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var history = backfill.Spans{{Epoch: 1, Last: backfill.Endless}}

type byKey = [][]backfill.Spans

func lacking(after, last uint64) backfill.Spans {
	return backfill.Spans{{Epoch: 1, After: after, Last: last}}
}

// small returns a log with a budget of one byte, and a segment for each of the first n spans of 2,000 blocks. Only their ends are there.
func small(t *testing.T, disk *memfs.FS, n uint64) *Log {
	must.Pass(t, disk.MkdirAll("data"))
	l := must.Get(Open(disk, "data", ident.Cluster{1}, 1))
	for i := range n {
		must.Pass(t, l.Fill(runOf(2000*(i+1), 2000*(i+1))))
	}
	return l
}

func runOf(first, last uint64) *pb.CertifiedRun {
	run := &pb.CertifiedRun{Certificate: &pb.Certificate{Header: (&cert.Header{Epoch: 1, Height: last}).Bytes()}}
	for height := first; height <= last; height++ {
		run.Blocks = append(run.Blocks, block(height).Block)
	}
	return run
}

// ends returns which of small's segments are on the disk.
func ends(disk *memfs.FS) (held []uint64) {
	for _, name := range must.Get(disk.List("data")) {
		if first, ok := allBlocks.parse(name); ok {
			held = append(held, first.Height/2000)
		}
	}
	return held
}

func TestWhatIsKeptForArchives(t *testing.T) {
	const plenty, segment = 1 << 40, blockSize + 1024
	for name, c := range map[string]struct {
		lacks byKey
		free  int64
		want  []uint64
		drops bool
	}{
		"no archive":              {nil, plenty, []uint64{8}, false},
		"one that is away":        {byKey{{lacking(9000, backfill.Endless)}}, plenty, []uint64{5, 6, 7, 8}, false},
		"one with an old gap":     {byKey{{lacking(3000, 4000)}}, plenty, []uint64{2, 8}, false},
		"a gap's certificate":     {byKey{{lacking(3000, 3500)}}, plenty, []uint64{2, 8}, false},
		"another that has it all": {byKey{{nil}, {lacking(11000, backfill.Endless)}}, plenty, []uint64{6, 7, 8}, false},
		"too little room":         {byKey{{lacking(0, backfill.Endless)}}, segment, []uint64{1, 2, 3, 8}, true},
		"one with a long old gap": {byKey{{lacking(0, 8000)}, {lacking(11000, backfill.Endless)}}, segment, []uint64{1, 6, 7, 8}, true},
		"many under one key":      {byKey{{lacking(0, 2000), lacking(3000, 4000), lacking(5000, 6000), lacking(7000, 8000)}, {lacking(9000, backfill.Endless)}}, segment, []uint64{5, 6, 7, 8}, true},
		"two under one key":       {byKey{{lacking(0, backfill.Endless), lacking(11000, backfill.Endless)}}, segment, []uint64{1, 6, 7, 8}, true},
		"one that is long gone":   {byKey{{lacking(0, backfill.Endless)}, {lacking(11000, backfill.Endless)}}, segment, []uint64{1, 6, 7, 8}, true},
	} {
		disk := memfs.New()
		must.Pass(t, small(t, disk, 8).SetClaims([]Claim{{ArchiveClaim: &pb.ArchiveClaim{Epoch: 1}}}, true))
		l := small(t, disk, 0)
		if must.Pass(t, l.Flush()); len(ends(disk)) != 8 {
			t.Fatalf("before it knew what the archives lack, a start left %v", ends(disk))
		}
		for range 8 {
			must.Pass(t, l.blocks.scrub())
		}
		retention := Retention{Lacks: c.lacks, Free: c.free}
		l.Retain(retention)
		must.Pass(t, l.Flush())
		if u := l.Retain(retention); !slices.Equal(ends(disk), c.want) || u.Dropped > 0 != c.drops {
			t.Errorf("%s: it keeps %v, want %v; %+v", name, ends(disk), c.want, u)
		}
	}
}

func TestALogAsksOnlyForWhatItWouldKeep(t *testing.T) {
	l := small(t, memfs.New(), 2)
	l.Retain(Retention{Lacks: byKey{{lacking(3000, backfill.Endless)}}, Free: 1 << 40})
	if newest, forArchives := l.Missing(history); newest != nil || !slices.Equal(forArchives, lacking(3000, 3999)) {
		t.Errorf("it asks for %v, and for the archives %v", newest, forArchives)
	}
	l.Retain(Retention{Lacks: byKey{{lacking(3000, backfill.Endless)}}})
	if _, forArchives := l.Missing(history); forArchives != nil {
		t.Errorf("at its limit it asks for %v", forArchives)
	}
}

func (l *Log) serves(t *testing.T, height uint64) bool {
	reply := must.Get(l.Answer(&pb.CatchupRequest{Epoch: 1, Height: height - 1, Kind: &pb.CatchupRequest_Run{Run: &pb.RunRequest{InParts: true}}}, durable.Place{Epoch: math.MaxUint64}))
	if reply != nil && !bytes.Equal(reply.GetRun().Blocks[0].Entries[0], block(height).Block.Entries[0]) {
		t.Fatalf("block %d is wrong", height)
	}
	return reply != nil
}

func TestGapsAndDamageAreFoundAndFilledThroughRestarts(t *testing.T) {
	for _, restart := range []bool{false, true} {
		disk := memfs.New()
		l := openOn(t, disk)
		again := func() {
			if restart {
				must.Pass(t, l.Close())
				l = openOn(t, disk)
			}
			for range 4 * scrubEvery {
				must.Pass(t, l.blocks.scrub())
			}
		}
		add(l, 5, 10)
		add(l, 21, 70)
		must.Pass(t, l.Flush())
		disk.Flip(l.blocks.path(at(5)), 8*blockSize+blockSize/2) // It is in block 23.
		again()
		missing, _ := l.Missing(history)
		if len(missing) != 3 || missing[0] != lacking(0, 4)[0] || missing[1] != lacking(10, 20)[0] || missing[2].After != 22 {
			t.Fatalf("it misses %v", missing)
		}
		for _, gap := range missing {
			must.Pass(t, l.Fill(runOf(gap.After+1, gap.Last)))
		}
		again()
		add(l, 71, 72)
		for height := uint64(1); height <= 72; height++ {
			if !l.serves(t, height) {
				t.Fatalf("block %d is not served", height)
			}
		}
		disk.Flip(l.blocks.path(at(5)), 8*blockSize+blockSize/2)
		must.Pass(t, Check(disk, "data", ident.Cluster{1}, at(70)))
	}
}

func TestAPeerMayAskForTheFirstBlocksAfterAGap(t *testing.T) {
	l := openOn(t, memfs.New())
	add(l, 7, 8)
	must.Pass(t, l.Flush())
	reply := must.Get(l.Answer(&pb.CatchupRequest{Epoch: 1, Kind: &pb.CatchupRequest_Run{Run: &pb.RunRequest{Skip: true}}}, at(8)))
	if len(reply.GetRun().GetBlocks()) != 2 || l.serves(t, 1) {
		t.Errorf("it gave %d blocks", len(reply.GetRun().GetBlocks()))
	}
}

func FuzzIndex(f *testing.F) {
	f.Add(must.Get((&pb.KeptIndex{Files: []*pb.KeptFile{{Name: allBlocks.name(at(1)), Size: 5}}, Claims: []*pb.ArchiveClaim{{}}}).MarshalVT()))
	f.Fuzz(func(t *testing.T, raw []byte) {
		disk := memfs.New()
		must.Pass(t, disk.MkdirAll("data"))
		must.Pass(t, vfs.WriteBytes(disk, filepath.Join("data", indexName), appendFrame(preface(ident.Cluster{1}), catchup.Kept{Block: raw})))
		must.Pass(t, openOn(t, disk).Close())
		must.Pass(t, Check(disk, "data", ident.Cluster{1}, at(0)))
	})
}
