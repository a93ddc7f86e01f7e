package merkle

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
)

// The entries imitate the view: for each switch a stream record, ports and flows.
const fullSwitches, portsEach, flowsEach = 12000, 30, 167

func switchKey(sw int, part byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(make([]byte, 0, 16), 0x80), uint32(sw)), part)
}
func streamKey(sw int) []byte     { return switchKey(sw, 0) }
func portKey(sw, port int) []byte { return append(switchKey(sw, 0x80), byte(port)) }
func flowKey(sw, flow int) []byte {
	return binary.BigEndian.AppendUint32(append(switchKey(sw, 0xc0), 0, 0, 100, 4), uint32(flow)*2654435761)
}

func networkTree(switches int) Tree {
	b, value := Tree{}.Edit(), make([]byte, 80)
	for sw := range switches {
		b.Put(streamKey(sw), value)
		for i := range portsEach {
			b.Put(portKey(sw, i), value[:40])
		}
		for i := range flowsEach {
			b.Put(flowKey(sw, i), value[:6])
		}
	}
	return b.Commit()
}

func applyReports(rng *rand.Rand, t Tree, switches, reports int) Tree {
	b, value := t.Edit(), make([]byte, 80)
	for i := range reports {
		sw := rng.IntN(switches)
		binary.LittleEndian.PutUint64(value, rng.Uint64())
		b.Put(streamKey(sw), value)
		if i%2 == 0 {
			b.Put(portKey(sw, rng.IntN(portsEach)), value[:40])
		} else {
			b.Put(flowKey(sw, rng.IntN(flowsEach)), value[:6])
		}
	}
	return b.Commit()
}

var fullTree = sync.OnceValue(func() Tree { return networkTree(fullSwitches) })

func BenchmarkLoad(b *testing.B) {
	var tree Tree
	for b.Loop() {
		tree = networkTree(fullSwitches)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*tree.Len()), "ns/entry")
	var mem runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&mem)
	b.ReportMetric(float64(mem.HeapAlloc>>20), "heap-MiB")
	runtime.KeepAlive(tree)
}

func BenchmarkReports(b *testing.B) {
	for _, block := range []int{25, 250, 2000} {
		b.Run(fmt.Sprint(block), func(b *testing.B) {
			rng, tree := rand.New(rand.NewPCG(1, 2)), fullTree()
			for b.Loop() {
				tree = applyReports(rng, tree, fullSwitches, block)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*block), "ns/report")
		})
	}
}

func BenchmarkProve(b *testing.B) {
	tree, sw := fullTree(), 0
	for b.Loop() {
		sw = (sw + 7919) % fullSwitches
		tree.AppendProof(nil, streamKey(sw))
	}
	b.ReportMetric(float64(len(tree.AppendProof(nil, streamKey(0)))), "proof-B")
}

func BenchmarkVerify(b *testing.B) {
	tree, key := fullTree(), streamKey(0)
	proof := tree.AppendProof(nil, key)
	for b.Loop() {
		if _, _, err := Verify(tree.Root(), key, proof); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkTransfer(b *testing.B) {
	tree := applyReports(rand.New(rand.NewPCG(1, 2)), fullTree(), fullSwitches, 50000)
	for name, base := range map[string]Tree{"empty": {}, "50000-reports-behind": fullTree()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, rounds, moved := transfer(b, tree, base)
				b.ReportMetric(float64(rounds), "rounds")
				b.ReportMetric(float64(moved)/1e6, "MB-moved")
			}
		})
	}
}

func BenchmarkWrite(b *testing.B) {
	tree := fullTree()
	for b.Loop() {
		if _, err := tree.WriteTo(io.Discard); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkRead(b *testing.B) {
	data := stored(b, fullTree())
	for b.Loop() {
		if _, err := Read(bytes.NewReader(data), fullTree().Root()); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkDiff(b *testing.B) {
	before := fullTree()
	after := applyReports(rand.New(rand.NewPCG(1, 2)), before, fullSwitches, 2000)
	for name, diff := range map[string]func(_, _ Tree, _ Range) iter.Seq[Change]{"copied": Diff, "borrowed": BorrowDiff} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				changes := 0
				for range diff(before, after, Range{}) {
					changes++
				}
				b.ReportMetric(float64(changes), "changes")
			}
		})
	}
}
