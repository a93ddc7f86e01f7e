package front

import (
	"net"
	"sync"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// maxBacklog is how many bytes may wait for a reader that has stopped. Later frames are dropped.
const maxBacklog = 16 << 20

// Pipe writes frames to a connection without making the sender wait. Frames that come during a
// write share the next one.
type Pipe struct {
	conn net.Conn

	mu      sync.Mutex
	backlog []byte
	writing bool
}

// NewPipe returns a Pipe to conn.
func NewPipe(conn net.Conn) *Pipe { return &Pipe{conn: conn} }

// Send queues a message.
func (p *Pipe) Send(m transport.Message) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.backlog) < maxBacklog {
		p.backlog = transport.AppendMessage(p.backlog, m)
	}
	if !p.writing {
		p.writing = true
		go p.write()
	}
}

func (p *Pipe) write() {
	for b := p.take(); len(b) > 0; b = p.take() {
		_, _ = p.conn.Write(b) // The connection's reader sees it fail.
	}
}

func (p *Pipe) take() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	b := p.backlog
	p.backlog, p.writing = nil, len(b) > 0
	return b
}
