package controller

import (
	"bytes"
	"context"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxUnsettled bounds the certificates that wait to be looked up. Each branch of a fork has many witnesses.
	maxUnsettled = 64
	// A look-up reads a whole file. The next comes after recallRest, and recallEase times as long as that took.
	recallRest, recallEase = 100 * time.Millisecond, 100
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
