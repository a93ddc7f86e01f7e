package transport

import "sync"

// Outbox writes messages for senders that must never wait. It has a goroutine only while it has something to write.
// The zero value keeps them until Open.
type Outbox struct {
	mu      sync.Mutex
	write   func(frames []byte)
	queued  []byte
	writing bool
}

// Open gives the way to write, which may block.
func (o *Outbox) Open(write func(frames []byte)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.write = write
	o.flush()
}

// Add queues a message, or loses it if more than limit bytes wait.
func (o *Outbox) Add(m Message, limit int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.queued) <= limit {
		o.queued = AppendMessage(o.queued, m)
	}
	o.flush()
}

// Clear loses all that waits.
func (o *Outbox) Clear() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queued = nil
}

func (o *Outbox) flush() {
	if o.write == nil || o.queued == nil || o.writing {
		return
	}
	o.writing = true
	go func() {
		for frames := o.take(); frames != nil; frames = o.take() {
			o.write(frames)
		}
	}()
}

func (o *Outbox) take() (frames []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	frames, o.queued, o.writing = o.queued, nil, o.queued != nil
	return frames
}
