package sha16

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNothingPastAMessageIsRead(t *testing.T) {
	page := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 2*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	if err := unix.Mprotect(memory[page:], unix.PROT_NONE); err != nil {
		t.Fatal(err)
	}
	for i := range page {
		memory[i] = byte(i)
	}
	var messages [][]byte
	for size := range longest {
		messages = append(messages, memory[page-size:page], memory[page-longest:page])
	}
	for _, h := range hashers() {
		checkSums(t, h, messages)
	}
}
