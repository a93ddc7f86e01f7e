package controller

import (
	"bytes"
	"context"
	"iter"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxUnsettled bounds the certificates that wait to be looked up. Each branch of a fork has many witnesses.
	maxUnsettled = 64
	// A look-up may read a whole file. The next comes after recallRest, and recallEase times as long as that took.
	recallRest, recallEase = 100 * time.Millisecond, 100
	// A start reads the kept blocks once, with rememberRest after every rememberAtOnce bytes: half a minute for 512 MiB.
	rememberRest, rememberAtOnce = 250 * time.Millisecond, 4 << 20
)

// queueUnsettled never waits.
func (c *controller) queueUnsettled(shown []*pb.Certificate) {
	for _, certificate := range shown {
		select {
		case c.unsettled <- certificate:
		default:
		}
	}
}

// recall compares witnesses' old certificates with the kept blocks, until ctx ends.
func (c *controller) recall(ctx context.Context) error {
	for rest := time.Duration(0); elapsed.Pause(ctx, rest); {
		select {
		case <-ctx.Done():
		case shown := <-c.unsettled:
			began := time.Now()
			if kept := c.keptRival(shown); kept != nil {
				c.post(replica.Recalled{Kept: kept, Shown: shown})
			}
			rest = recallRest + min(recallEase*time.Since(began), 5*time.Second)
		}
	}
	return nil
}

// keptHeaders yields those of the kept blocks that a trail would have, had the controller not been started, until ctx ends.
func (c *controller) keptHeaders(ctx context.Context) iter.Seq[cert.Header] {
	return func(yield func(cert.Header) bool) {
		from, read := c.opened, 0
		from.Height -= min(from.Height, delivery.TrailLength)
		// A disk that fails for real stops the controller at its next write.
		_ = c.blocks.Each(from, func(k catchup.Kept) bool {
			if read += len(k.Block); read >= rememberAtOnce {
				read = 0
				elapsed.Pause(ctx, rememberRest)
			}
			var block pb.Block
			_ = block.UnmarshalVTUnsafe(k.Block) // It has passed its checksum.
			h, err := cert.ParseHeader(block.Header)
			return ctx.Err() == nil && k.Compare(c.opened) <= 0 && (err != nil || yield(h))
		})
	}
}

// keptRival returns a certificate of the same height or the next, if another block is kept at that height.
func (c *controller) keptRival(shown *pb.Certificate) *pb.Certificate {
	h, _ := cert.ParseHeader(shown.Header) // The replica has read it.
	// A disk that fails for real stops the controller at its next write.
	kept, _ := c.blocks.After(durable.Place{Epoch: h.Epoch, Height: h.Height - 1}, durable.Place{Epoch: h.Epoch, Height: h.Height + 1})
	if kept == nil {
		return nil
	}
	if run := kept.Reply(0).GetRun(); !bytes.Equal(run.Blocks[0].Header, shown.Header) {
		return run.Certificate
	}
	return nil
}
