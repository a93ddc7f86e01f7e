package frame

import (
	"bytes"
	"testing"
)

func FuzzFrame(f *testing.F) {
	f.Add(Frame{Payload: []byte("hello")}.Wrap(NearestBridge, [6]byte{}))
	f.Fuzz(func(t *testing.T, b []byte) {
		Unwrap(b)
		b = b[:min(len(b), 512)]
		if got, ok := Unwrap(Frame{Payload: b}.Wrap(NearestBridge, [6]byte{2})); !ok || !bytes.Equal(got.Payload, b) {
			t.Errorf("%x became %x", b, got.Payload)
		}
	})
}
