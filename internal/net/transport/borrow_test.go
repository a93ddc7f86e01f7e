package transport_test

import (
	"bufio"
	"bytes"
	"fmt"
	"testing"
	"testing/iotest"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

func FuzzBorrowedFramesEqualThoseThatAreRead(f *testing.F) {
	var stream []byte
	for _, size := range []int{0, 5, 28, 3, 29, 40, 1} {
		stream = transport.AppendFrame(stream, bytes.Repeat([]byte{byte(size)}, size))
	}
	for end := range len(stream) + 1 {
		f.Add(stream[:end], uint8(40-end%2*20))
	}
	f.Fuzz(func(t *testing.T, stream []byte, limit uint8) {
		var header transport.FrameReader
		plain, buffered := bytes.NewReader(stream), bufio.NewReaderSize(iotest.HalfReader(bytes.NewReader(stream)), 32)
		for {
			want, wantErr := header.Read(plain, int(limit))
			if got, err := header.Borrow(buffered, int(limit)); !bytes.Equal(got, want) || fmt.Sprint(err) != fmt.Sprint(wantErr) {
				t.Fatalf("got %x, %v; want %x, %v", got, err, want, wantErr)
			}
			if wantErr != nil {
				return
			}
		}
	})
}
