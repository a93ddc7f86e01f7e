package tray_test

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/tray"
)

func TestEveryValueIsTakenOnceInItsSendersOrderAndEachLotHasOneFirst(t *testing.T) {
	const senders, each = 8, 5000
	type note struct{ sender, number int }
	var (
		notes   tray.Tray[note]
		firsts  atomic.Int64
		sending sync.WaitGroup
	)
	for sender := range senders {
		sending.Go(func() {
			for number := range each {
				if notes.Put(note{sender, number}) {
					firsts.Add(1)
				}
			}
		})
	}
	var next [senders]int
	var lots int64
	for taken := 0; taken < senders*each; runtime.Gosched() {
		before := taken
		for n := range notes.Take() {
			if n.number != next[n.sender] {
				t.Fatalf("%+v came in place %d", n, next[n.sender])
			}
			next[n.sender]++
			taken++
		}
		if taken > before {
			lots++
		}
	}
	if sending.Wait(); firsts.Load() != lots {
		t.Errorf("%d values were told that they came first, in %d lots", firsts.Load(), lots)
	}
}
