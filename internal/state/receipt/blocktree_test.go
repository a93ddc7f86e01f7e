package receipt_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

// BenchmarkBlockTree is a prototype of a tree over one block's reports.
func BenchmarkBlockTree(b *testing.B) {
	const reports = 2048
	nodes, leaf, path := make([]byte, 64*reports), make([]byte, 56), []byte(nil)
	b.Run("Build", func(b *testing.B) {
		for b.Loop() {
			for i := 2*reports - 1; i > 0; i-- {
				content := leaf
				if i < reports {
					content = nodes[64*i:][:64]
				}
				sum := sha256.Sum256(content)
				copy(nodes[32*i:], sum[:])
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*reports), "ns/report")
	})
	b.Run("Prove", func(b *testing.B) {
		for n := 0; b.Loop(); n++ {
			path = append(path[:0], nodes[:703]...)
			for i := reports + n%reports; i > 1; i /= 2 {
				path = append(path, nodes[32*(i^1):][:32]...)
			}
		}
	})
	b.Run("Check", func(b *testing.B) {
		for b.Loop() {
			sum := sha256.Sum256(leaf)
			for sibling := range slices.Chunk(path[703:], 32) {
				sum = sha256.Sum256(append(append(make([]byte, 0, 64), sum[:]...), sibling...))
			}
		}
	})
}

// BenchmarkPadding applies link-downs of switches with no flows.
func BenchmarkPadding(b *testing.B) {
	for _, rules := range []evidence.Rules{evidence.Rules1, evidence.Rules2} {
		n := vt.New(b, vt.Ring(12000, 2))
		n.Rules = rules
		n.Boot().Connect()
		var entries []*evidence.Entry
		for i := range 2000 {
			s := n.S[i*7919%12000]
			entries = append(entries, s.Report(s.Down("e0")))
		}
		b.Run(fmt.Sprint(rules), func(b *testing.B) {
			for b.Loop() {
				ed := n.View.Edit()
				for _, e := range entries {
					_ = ed.Apply(e, n.View.Time())
				}
				ed.Finish(9, n.View.Time())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*2000), "ns/report")
			b.ReportMetric(float64(n.View.Tree().Size())/12000, "B/switch")
		})
	}
}
