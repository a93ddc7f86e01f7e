package openflow

import (
	"bytes"
	"io"
	"slices"
	"testing"
)

func FuzzReadMisses(f *testing.F) {
	entry := make([]byte, 128)
	entry[0], entry[103] = 7, 1
	said := appendMessage(appendMessage(nil, typeHello, 0, nil), typeMultipartReply, 1, multipart(multipartTables, entry))
	read := func(said []byte) (Continuing, error) {
		return ReadMisses(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(said), io.Discard})
	}
	if tables, err := read(said); err != nil || slices.Index(tables[:], true) != 7 {
		f.Fatalf("the first table to continue is %d: %v", slices.Index(tables[:], true), err)
	}
	f.Add(said)
	f.Fuzz(func(t *testing.T, said []byte) {
		if _, err := read(said); err == nil && len(said) < 2*headerSize+8 {
			t.Errorf("%x is taken for an answer", said)
		}
	})
}
