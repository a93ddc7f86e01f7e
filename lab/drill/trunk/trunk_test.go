package trunk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestEachStreamArrivesWholeWhileAnotherIsNotRead(t *testing.T) {
	raw := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	l, dial := listen(raw), Dialer(transport.TCP{}.Dial)
	defer l.Close()
	ignored := must.Get(dial(t.Context(), raw.Addr().String()))
	must.Get(l.Accept())
	must.Get(ignored.Write(make([]byte, 8<<20)))
	go transport.Accept(t.Context(), l, func(c net.Conn) { go func() { _, _ = io.Copy(c, c) }() })
	var echoing sync.WaitGroup
	for i := range 200 {
		echoing.Go(func() {
			c, sent := must.Get(dial(t.Context(), raw.Addr().String())), make([]byte, 100*i)
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(sent)
			for part := range slices.Chunk(sent, 1+7*i) {
				must.Get(c.Write(part))
			}
			got := make([]byte, len(sent))
			if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(got, sent) {
				t.Errorf("stream %d was changed: %v", i, err)
			}
		})
	}
	echoing.Wait()
}

func TestAReadEndsAtItsDeadlineAtTheStreamsEndAndAtTheSockets(t *testing.T) {
	raw := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	l, dial, address := listen(raw), Dialer(transport.TCP{}.Dial), raw.Addr().String()
	closed, cut := must.Get(dial(t.Context(), address)), must.Get(dial(t.Context(), address))
	far := must.Get(l.Accept())
	must.Pass(t, far.SetReadDeadline(time.Now().Add(time.Millisecond)))
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("past the deadline: %v", err)
	}
	must.Get(far.Write([]byte("last")))
	must.Pass(t, far.Close())
	if got, err := io.ReadAll(closed); string(got) != "last" || err != nil {
		t.Errorf("a closed stream gave %q, %v", got, err)
	}
	must.Pass(t, l.Close())
	if _, err := io.ReadAll(cut); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("with the socket gone: %v", err)
	}
	defer listen(must.Get(net.Listen("tcp", address))).Close()
	must.Get(dial(t.Context(), address))
}

func TestAnIdleStreamCallsItsReaderForDataAndForItsEnd(t *testing.T) {
	raw := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	l := listen(raw)
	defer l.Close()
	near := must.Get(Dialer(transport.TCP{}.Dial)(t.Context(), raw.Addr().String()))
	far, results := must.Get(l.Accept()), make(chan error)
	for _, want := range []error{nil, io.EOF} {
		bell := far.(gateway.Bell)
		if !bell.Idle() {
			t.Fatal("a stream with nothing to read is not idle")
		}
		bell.WhenReadable(func() {
			_, err := far.Read(make([]byte, 1))
			results <- err
		})
		if want == nil {
			must.Get(near.Write([]byte{1}))
		} else {
			must.Pass(t, near.Close())
		}
		if err := <-results; !errors.Is(err, want) {
			t.Errorf("the reader got %v, want %v", err, want)
		}
	}
}
