package comet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/bench/peers/front"
	"github.com/cairn-sdn/cairn/lab/bench/peers/load"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A receipt has a stamp in place of a certificate: a height and the view's root at it.
	stampSize = 8 + len(ident.Hash{})
	// proofsPerWorker is how many of a block's receipts one goroutine makes.
	proofsPerWorker = 128
)

// home takes its switches' reports, and gives each a receipt with a Merkle proof.
type home struct {
	pool  *pool
	relay *relay

	mu   sync.Mutex
	ways map[ident.Switch]way
}

// way leads back to a switch until the newest report that it sent to this home is answered.
type way struct {
	back   *front.Pipe
	newest evidence.Position
}

func (h *home) take(e *evidence.Entry, back *front.Pipe) {
	sw := e.Report.Switch
	h.mu.Lock()
	if w, ok := h.ways[sw]; !ok || e.Report.Compare(w.newest) >= 0 {
		h.ways[sw] = way{back, e.Report.Position}
	}
	v := h.pool.latest.Load()
	h.mu.Unlock()
	switch _, isNew, err := h.pool.add(e); {
	case isNew: // Otherwise another home has sent it to everyone.
		h.relay.pass(e.Raw)
	case errors.Is(err, view.ErrReplayed) && e.Report.Compare(v.Position(sw)) <= 0:
		answer(v, sw, back)
	}
}

func (h *home) saved(v *view.View, block []*evidence.Entry) {
	type debt struct {
		sw   ident.Switch
		back *front.Pipe
	}
	var debts []debt
	h.mu.Lock()
	if v.Version() > h.pool.latest.Load().Version() {
		h.pool.latest.Store(v)
	}
	for i, e := range block {
		sw := e.Report.Switch
		w, ok := h.ways[sw]
		if !ok {
			continue
		}
		// A proposer keeps a switch's reports together, and one receipt serves them all.
		if i == 0 || block[i-1].Report.Switch != sw {
			debts = append(debts, debt{sw, w.back})
		}
		if e.Report.Compare(w.newest) >= 0 {
			delete(h.ways, sw)
		}
	}
	h.mu.Unlock()
	for some := range slices.Chunk(debts, proofsPerWorker) {
		go func() {
			v.WarmStreams(func(yield func(ident.Switch) bool) {
				for _, d := range some {
					if !yield(d.sw) {
						return
					}
				}
			})
			for _, d := range some {
				answer(v, d.sw, d.back)
			}
		}()
	}
}

func answer(v *view.View, sw ident.Switch, back *front.Pipe) {
	root := v.Root()
	stamp := append(binary.BigEndian.AppendUint64(make([]byte, 0, stampSize), v.Version()), root[:]...)
	back.Answer(&pb.SwitchRecord{Certificate: stamp, Switch: uint32(sw), Proof: v.ProveStream(sw)})
}

// Checker checks a receipt's proof, and that all receipts of one height name one root. It takes the
// root on trust, since CometBFT certifies an application hash only in a later block.
func Checker(*cert.Lineage) load.Checker {
	var roots sync.Map
	return func(r *pb.SwitchRecord) (load.Answer, error) {
		if len(r.Certificate) != stampSize {
			return load.Answer{}, errors.New("the receipt has no stamp")
		}
		height, root := binary.BigEndian.Uint64(r.Certificate), ident.Hash(r.Certificate[8:])
		if first, _ := roots.LoadOrStore(height, root); first != root {
			return load.Answer{}, fmt.Errorf("two validators have different views at height %d", height)
		}
		return load.Proved(root, r)
	}
}
