package trunk

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"

	"golang.org/x/time/rate"
)

// A frame is a stream's number, a size, and that many bytes. These two sizes stand for a stream's start and end.
const (
	headerSize       = 8
	opening, closing = 1<<32 - 1, 0
)

// keptBuffer is the largest buffer that a socket keeps once its bytes are written. That of a load would
// count as a controller's memory for good.
const keptBuffer = 1 << 20

// endsPerSecond is how fast the streams of a socket that has ended hear of that, unless they write first. A
// kernel too closes a dead process's connections one by one. All at once, tens of thousands of agents would
// stand in the scheduler's queue ahead of the receipts of others, which have processors of their own in real life.
const endsPerSecond = 20_000

// socket is one end of a shared connection.
type socket struct {
	raw net.Conn
	// accepted takes the streams that the other end opens.
	accepted chan<- net.Conn

	mu sync.Mutex
	// streams is nil once the socket has ended.
	streams map[uint32]*stream
	lastID  uint32
	out     []byte
	filled  sync.Cond
}

func newSocket(raw net.Conn, accepted chan<- net.Conn) *socket {
	s := &socket{raw: raw, accepted: accepted, streams: map[uint32]*stream{}}
	s.filled.L = &s.mu
	go s.read()
	go s.write()
	return s
}

func (s *socket) ended() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.streams == nil
}

func (s *socket) open() (net.Conn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.streams == nil {
		return nil, net.ErrClosed
	}
	s.lastID++
	s.queue(s.lastID, opening, nil)
	return s.add(s.lastID), nil
}

func (s *socket) add(id uint32) *stream {
	s.streams[id] = &stream{socket: s, id: id, changed: make(chan struct{}, 1)}
	return s.streams[id]
}

func (s *socket) queue(id, size uint32, data []byte) {
	s.out = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(s.out, id), size), data...)
	s.filled.Signal()
}

// send queues data for a stream, or with none its end. It reports whether the stream was open.
func (s *socket) send(id uint32, data []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.streams[id] == nil {
		return false
	}
	if s.queue(id, uint32(len(data)), data); len(data) == closing {
		delete(s.streams, id)
	}
	return true
}

func (s *socket) write() {
	defer s.raw.Close()
	for batch := []byte(nil); ; {
		s.mu.Lock()
		for len(s.out) == 0 && s.streams != nil {
			s.filled.Wait()
		}
		batch, s.out = s.out, batch[:0]
		s.mu.Unlock()
		if _, err := s.raw.Write(batch); err != nil || len(batch) == 0 {
			return
		}
		if cap(batch) > keptBuffer {
			batch = nil
		}
	}
}

func (s *socket) read() {
	defer s.end()
	for in, header := bufio.NewReaderSize(s.raw, 256<<10), make([]byte, headerSize); ; {
		if _, err := io.ReadFull(in, header); err != nil {
			return
		}
		id, size := binary.BigEndian.Uint32(header), binary.BigEndian.Uint32(header[4:])
		switch st := s.find(id, size); size {
		case opening:
			select {
			case s.accepted <- st:
			default:
				_ = st.Close()
			}
		case closing:
			st.deliver(nil, io.EOF)
		default:
			data := make([]byte, size)
			if _, err := io.ReadFull(in, data); err != nil {
				return
			}
			st.deliver(data, nil)
		}
	}
}

// find returns the stream that a frame is for, or nil if this end has closed it.
func (s *socket) find(id, size uint32) *stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch size {
	case opening:
		return s.add(id)
	case closing:
		defer delete(s.streams, id)
	}
	return s.streams[id]
}

func (s *socket) end() {
	_ = s.raw.Close()
	s.mu.Lock()
	streams := s.streams
	s.streams = nil
	s.filled.Signal()
	s.mu.Unlock()
	pace := rate.NewLimiter(endsPerSecond, endsPerSecond/1000)
	for _, st := range streams {
		_ = pace.Wait(context.Background()) // That never ends.
		st.deliver(nil, io.ErrUnexpectedEOF)
	}
}
