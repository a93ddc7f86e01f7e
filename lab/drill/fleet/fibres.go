package fleet

import (
	"bufio"
	"context"
	"encoding/binary"
	"net"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
)

const (
	// A frame between processes is led by the places of its switch and port. The port's first byte, which no place needs, is the frame's kind.
	// In an upgrade's drill, link frames pass between this release and the last.
	labelSize, kindAt = 8, 4
	// maxFrame has room for a probe in JSON, with the most hops.
	maxFrame = 4 * agent.MaxProbe
	// maxBacklog bounds the bytes that wait for one neighbour. A link may lose frames.
	maxBacklog = 16 << 20
	// The pause between dials grows, as thousands of processes take a while to start.
	redialFirst, redialLimit = 50 * time.Millisecond, 5 * time.Second
)

type frameKind byte

const (
	linkFrame frameKind = iota
	probeFrame
)

// fibres carries frames: in memory within the share, and to each other share over one socket
// that has the delay between their sites.
type fibres struct {
	share   *runfolder.Share
	deliver func(to runfolder.End, kind frameKind, frame []byte)
	cables  map[int]*cable
}

// cable is the frames on their way to one other share.
type cable struct {
	mu      sync.Mutex
	backlog []byte
	wake    chan struct{}
}

func listen(ctx context.Context, share *runfolder.Share, deliver func(runfolder.End, frameKind, []byte)) (*fibres, error) {
	l, err := transport.TCP{}.Listen(share.Place.Address)
	if err != nil {
		return nil, err
	}
	f := &fibres{share: share, deliver: deliver, cables: map[int]*cable{}}
	for number, place := range share.Neighbours {
		sites := wan.Map{RoundTrips: share.RoundTrips, SiteOf: func(string) string { return place.Site }}
		f.cables[number] = &cable{wake: make(chan struct{}, 1)}
		go f.cables[number].run(ctx, sites.Dialer(share.Place.Site), place.Address)
	}
	go transport.Accept(ctx, l, func(c net.Conn) { go f.read(ctx, c) })
	return f, nil
}

func (f *fibres) send(to runfolder.End, kind frameKind, frame []byte) {
	t := f.cables[to.Share]
	if t == nil {
		f.deliver(to, kind, frame)
		return
	}
	labelled := make([]byte, 0, labelSize+len(frame))
	labelled = binary.BigEndian.AppendUint32(labelled, uint32(to.Switch))
	labelled = binary.BigEndian.AppendUint32(labelled, uint32(to.Port))
	labelled[kindAt] = byte(kind)
	t.mu.Lock()
	if len(t.backlog) < maxBacklog {
		t.backlog = transport.AppendFrame(t.backlog, append(labelled, frame...))
	}
	t.mu.Unlock()
	select {
	case t.wake <- struct{}{}:
	default:
	}
}

func (f *fibres) read(ctx context.Context, c net.Conn) {
	defer c.Close()
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	for in := bufio.NewReader(c); ; {
		b, err := transport.ReadFrame(in, labelSize+maxFrame)
		if err != nil || len(b) < labelSize {
			return
		}
		kind := frameKind(b[kindAt])
		b[kindAt] = 0
		sw, port := binary.BigEndian.Uint32(b), binary.BigEndian.Uint32(b[4:])
		if all := f.share.Switches; sw >= uint32(len(all)) || port >= uint32(len(all[sw].Ports)) {
			return
		}
		f.deliver(runfolder.End{Switch: int(sw), Port: int(port)}, kind, b[labelSize:])
	}
}

func (t *cable) run(ctx context.Context, dial transport.DialFunc, address string) {
	for pause := time.Duration(0); clock.Until(ctx, time.Now().Add(pause)); pause = min(max(4*pause, redialFirst), redialLimit) {
		if c, err := dial(ctx, address); err == nil {
			t.write(ctx, c)
			_ = c.Close()
		}
	}
}

func (t *cable) write(ctx context.Context, c net.Conn) {
	var sending []byte
	for {
		select {
		case <-t.wake:
		case <-ctx.Done():
			return
		}
		t.mu.Lock()
		sending, t.backlog = t.backlog, sending[:0]
		t.mu.Unlock()
		if _, err := c.Write(sending); err != nil {
			return
		}
	}
}
