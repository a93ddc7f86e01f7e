package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// FrameHeaderSize is the length of a frame's prefix, the big-endian size of its payload.
const FrameHeaderSize = 4

// ErrFrameSize reports a frame over the reader's limit. The stream cannot be read further.
var ErrFrameSize = errors.New("oversized frame")

// Message is a generated protobuf message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// AppendFrame appends a frame that holds payload.
func AppendFrame(b, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(payload))), payload...)
}

// AppendMessage appends a frame that holds m. Write many frames at once: the system call is the cost.
func AppendMessage(b []byte, m Message) []byte {
	size := m.SizeVT()
	b = binary.BigEndian.AppendUint32(slices.Grow(b, FrameHeaderSize+size), uint32(size))
	end := len(b) + size
	_, _ = m.MarshalToSizedBufferVT(b[len(b):end]) // It never fails.
	return b[:end]
}

// ReadFrame returns the next payload, in new memory that the caller may keep. It returns io.EOF
// only between frames. A tls.Conn needs no buffer in front of it, as it has its own.
func ReadFrame(r io.Reader, limit int) ([]byte, error) { return new(FrameReader).Read(r, limit) }

// FrameReader is room for a frame's header. A reader that keeps one allocates only payloads.
type FrameReader [FrameHeaderSize]byte

// Read is ReadFrame.
func (header *FrameReader) Read(r io.Reader, limit int) ([]byte, error) {
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if uint64(size) > uint64(limit) {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrFrameSize, size, limit)
	}
	payload := make([]byte, size)
	if _, err := io.ReadFull(r, payload); err != nil {
		return nil, cutShort(err, true)
	}
	return payload, nil
}

// Borrow is Read for a caller that has finished with a payload by its next read. One that fits in r's buffer is
// returned where it lies.
func (header *FrameReader) Borrow(r *bufio.Reader, limit int) ([]byte, error) {
	start, err := r.Peek(FrameHeaderSize)
	if err != nil {
		return nil, cutShort(err, len(start) > 0)
	}
	size := uint64(binary.BigEndian.Uint32(start))
	if size > uint64(min(limit, r.Size()-FrameHeaderSize)) {
		return header.Read(r, limit)
	}
	frame, err := r.Peek(FrameHeaderSize + int(size))
	if err != nil {
		return nil, cutShort(err, true)
	}
	_, _ = r.Discard(len(frame)) // It is in the buffer.
	return frame[FrameHeaderSize:], nil
}

// cutShort makes an error of the stream's end, if that has come within a frame.
func cutShort(err error, within bool) error {
	if within && errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// FrameBuffered reports whether a whole frame can be read without waiting.
func FrameBuffered(r *bufio.Reader) bool {
	rest := r.Buffered() - FrameHeaderSize
	if rest < 0 {
		return false
	}
	header, _ := r.Peek(FrameHeaderSize)
	return uint64(binary.BigEndian.Uint32(header)) <= uint64(rest)
}
