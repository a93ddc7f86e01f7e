package api

import (
	"context"
	"io"
)

// Each whole part of a request's body counts as one more request in progress, and as partCharge
// requests against the rate. A body can take fifty times its size once decoded, and that happens
// outside the reader's turns.
const partSize, partCharge = 8 << 10, 8

// meteredBody charges a reader for a request's body as it arrives.
type meteredBody struct {
	io.ReadCloser
	ctx    context.Context
	reader *reader
	size   int
	// parts is the weight that it has added, which its owner must give back.
	parts int
}

func (b *meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.size += n
	if more := b.size/partSize - b.parts; more > 0 {
		if err := b.pay(more); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (b *meteredBody) pay(parts int) error {
	b.reader.mu.Lock()
	err := b.reader.enter(parts)
	if b.reader.mu.Unlock(); err != nil {
		return err
	}
	b.parts += parts
	return b.reader.charge(b.ctx, parts*partCharge)
}
