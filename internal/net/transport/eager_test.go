package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

func hurriedPair(t *testing.T) (*Eager, net.Conn) {
	l, err := TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := TCP{}.Dial(t.Context(), l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	e := &Eager{Conn: near}
	e.Hurry()
	return e, far
}

func TestHurriedWritesNeverWaitAndKeepTheirOrder(t *testing.T) {
	e, far := hurriedPair(t)
	random, sent := rand.NewChaCha8([32]byte{}), []byte{}
	write := func() {
		part := make([]byte, 30_011)
		_, _ = random.Read(part)
		if n, err := e.Write(part); n != len(part) || err != nil {
			t.Fatalf("it took %d bytes: %v", n, err)
		}
		sent = append(sent, part...)
	}
	for !e.Behind() {
		write()
	}
	finished, received := make(chan error), make(chan []byte)
	go func() { finished <- e.Finish() }()
	for range 10 {
		write()
	}
	go func() {
		all, _ := io.ReadAll(far)
		received <- all
	}()
	if err := errors.Join(<-finished, e.Finish(), e.Close()); err != nil {
		t.Fatal(err)
	}
	if got := <-received; !bytes.Equal(got, sent) {
		t.Fatalf("the %d bytes that arrived are not the %d that were sent", len(got), len(sent))
	}
}

func TestWhatIsKeptForAPeerThatNeverReadsIsBounded(t *testing.T) {
	e, _ := hurriedPair(t)
	part := make([]byte, 16<<10)
	var err error
	for err == nil && len(e.kept) <= 2*maxKept {
		_, err = e.Write(part)
	}
	if !errors.Is(err, errBehind) {
		t.Fatalf("it keeps %d bytes, and says %v", len(e.kept), err)
	}
}
