package controller

import (
	"sort"
	"sync"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// earliest remembers what the kept blocks have shown of a loss.
type earliest struct {
	sync.Mutex
	of    *replica.Loss
	first *pb.Certificate
}

// firstLost returns the controller's oldest certificate of a version that a recovery order neither keeps nor gives up, or
// nil. Its time says whether the order is void. The replica's own oldest may be from after the last checkpoint.
func (c *controller) firstLost() *pb.Certificate {
	loss := c.status.Load().Lost
	if loss == nil {
		return nil
	}
	c.earliest.Lock()
	defer c.earliest.Unlock()
	if c.earliest.of != loss {
		c.earliest.of, c.earliest.first = loss, c.firstKept(loss)
	}
	return c.earliest.first
}

// firstKept searches the kept blocks, of which the oldest may be gone.
func (c *controller) firstKept(loss *replica.Loss) *pb.Certificate {
	first := loss.First
	top, _ := cert.ParseHeader(first.Header) // The replica has read it.
	from := max(loss.Order.LastKept(top.Epoch), loss.Order.AnchorOf(top.Epoch).Height)
	sort.Search(int(top.Height-from), func(i int) bool {
		// A disk that fails for real stops the controller at its next write.
		run, _ := c.blocks.After(durable.Place{Epoch: top.Epoch, Height: from + uint64(i)}, durable.Place{Epoch: top.Epoch, Height: top.Height})
		for n := range run {
			if len(run[n].Certificate) == 0 {
				continue
			}
			kept := run[n : n+1].Reply(0).GetRun().Certificate
			h, _ := cert.ParseHeader(kept.Header) // It was verified before it was kept.
			if loss.Order.Spares(h) == nil {
				break
			}
			first = kept
			return true
		}
		return false
	})
	return first
}
