package keeper

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// After each of a peer's messages the keeper rests for leastRest, for restFactor times as long as it worked, and
// for as long as its reply takes at serveRate bytes a second.
const (
	leastRest  = 2 * time.Millisecond
	restFactor = 20
	serveRate  = 8 << 20
)

// Receive takes a peer's message. It never waits.
func (k *Keeper) Receive(from ident.Member, m *pb.KeptMessage) {
	k.mu.Lock()
	l := k.lines[from]
	k.mu.Unlock()
	switch {
	case l == nil:
	case m.Reply != nil:
		offer(l.replies, m.Reply)
	default:
		offer(l.queue, m)
	}
}

// meet returns the lines to the peers that are connected. Each new one gets a goroutine that serves it until ctx ends.
func (k *Keeper) meet(ctx context.Context) map[ident.Member]*line {
	lines, peers := map[ident.Member]*line{}, k.Peers()
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, peer := range peers {
		if lines[peer.ID] = k.lines[peer.ID]; lines[peer.ID] == nil {
			l := newLine(peer.Name)
			lines[peer.ID], k.lines[peer.ID] = l, l
			k.serving.Go(func() { k.serve(ctx, peer.ID, l) })
			k.serving.Go(func() { k.copyChanges(ctx, l, l.source(func(m *pb.KeptMessage) { k.Send(peer.ID, m) })) })
		}
	}
	return lines
}

func (k *Keeper) serve(ctx context.Context, peer ident.Member, l *line) {
	for rest := time.Duration(0); elapsed.Pause(ctx, rest); {
		var m *pb.KeptMessage
		select {
		case <-ctx.Done():
			return
		case m = <-l.queue:
		}
		began := time.Now()
		l.hear(m)
		for _, c := range m.Claims {
			if _, err := k.take(c, false); errors.Is(err, errFalse) {
				k.Offence(l.name, err)
				break
			}
		}
		var reply *pb.CatchupReply
		if m.Request != nil {
			reply, _ = k.Blocks.Answer(m.Request, durable.Place{Epoch: math.MaxUint64}) // Other peers have the blocks too.
			k.Send(peer, &pb.KeptMessage{Reply: cmp.Or(reply, &pb.CatchupReply{Id: m.Request.Id})})
		}
		rest = leastRest + min(restFactor*time.Since(began), time.Second) + time.Duration(reply.SizeVT())*time.Second/serveRate
	}
}
