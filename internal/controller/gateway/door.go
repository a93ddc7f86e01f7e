package gateway

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// door takes a connection from the listener to its handshake.
type door struct {
	ctx       context.Context
	open      atomic.Int64
	lobby     lobby
	admission *admission
	// knock says that a caller has been added.
	knock chan struct{}
}

func (d *door) dismiss(raw net.Conn) {
	_ = raw.Close()
	d.open.Add(-1)
}

// listenTo waits for a connection's first bytes, and then has it wait for its turn.
func (d *door) listenTo(raw net.Conn, leaveLobby func()) {
	defer context.AfterFunc(d.ctx, func() { _ = raw.Close() })()
	hello := make([]byte, helloSize)
	_ = raw.SetReadDeadline(time.Now().Add(handshakeTimeout)) // If it is closed, the read says so.
	n, _ := raw.Read(hello)
	if leaveLobby(); n == 0 {
		d.dismiss(raw)
		return
	}
	d.admission.add(caller{raw, hello[:n], time.Now()})
	select {
	case d.knock <- struct{}{}:
	default:
	}
}

// admit begins each caller's handshake in its turn, until the door's context ends.
func (d *door) admit(g *gate, begin func(caller)) {
	for d.ctx.Err() == nil {
		now := time.Now()
		d.admission.expire(now)
		switch c, more := d.admission.next(now, g.load(now)); {
		case c.conn != nil:
			begin(c)
		case more:
			time.Sleep(admitEvery)
		default:
			select {
			case <-d.knock:
			case <-d.ctx.Done():
			}
		}
	}
}
