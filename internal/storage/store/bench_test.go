package store

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// BenchmarkFullSize times a checkpoint of 12,000 switches and 2M flows after 50,000 reports, on the
// real disk, and the slowest restart: one with the next checkpoint due.
func BenchmarkFullSize(b *testing.B) {
	c := chain.New(12000, 1)
	for range 100 {
		c.Next(400, 50)
	}
	path, owner := b.TempDir(), Owner{c.Plan.Cluster(), 1}
	must.Pass(b, Create(vfs.OS{}, path, owner, 1))
	st, state, err := Open(vfs.OS{}, path, owner, c.Genesis)
	must.Pass(b, err)
	state = durable.State{Head: c.Head, Lineage: c.Lineage, Memory: state.Memory}
	b.Run("checkpoint", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			for range 100 {
				c.Next(500, 1)
			}
			state.Head = c.Head
			b.StartTimer()
			must.Pass(b, must.Get(st.Checkpoint(state))())
		}
	})
	updates := 0
	for ; !st.Due(); updates += 20 {
		must.Pass(b, errors.Join(st.Append(c.Records(1, c.Next(20, 1))), st.Sync()))
	}
	must.Pass(b, st.Close())
	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			st, _, err := Open(vfs.OS{}, path, owner, c.Genesis)
			must.Pass(b, err)
			must.Pass(b, st.Close())
		}
		b.ReportMetric(float64(updates), "updates")
	})
}
