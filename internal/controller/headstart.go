package controller

import (
	"crypto/rand"
	"encoding/binary"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// headStartTick is how often the peers' messages are taken while the folder opens.
const headStartTick = 2 * time.Millisecond

// headStart runs a replica.HeadStart, which has the mesh to itself until end returns.
type headStart struct {
	newest chan cert.Header
	end    func() replica.Event
}

func (c *controller) headStart() *headStart {
	var random [2]uint64
	_ = binary.Read(rand.Reader, binary.LittleEndian, &random) // It never fails.
	machine := replica.NewHeadStart(c.signer.ID, c.config.Lineage.Roster(), random)
	h, stop := &headStart{newest: make(chan cert.Header, 1)}, make(chan struct{})
	var running sync.WaitGroup
	h.end = sync.OnceValue(func() replica.Event {
		close(stop)
		running.Wait()
		return machine.End()
	})
	running.Go(func() {
		for ticks := time.Tick(headStartTick); ; {
			select {
			case <-stop:
				return
			case newest := <-h.newest:
				machine.Logged(newest)
			case <-ticks:
			}
			now := time.Now()
			c.mesh.Drain(func(from ident.Member, m *pb.PeerMessage) { machine.Receive(now, from, m) })
			for _, e := range machine.Flush(now) {
				c.mesh.Send(now, e.To, mesh.Normal, e.Message)
			}
			c.mesh.Flush()
		}
	})
	return h
}

// logged is a store.Logged.
func (h *headStart) logged(newest cert.Header) { h.newest <- newest }
