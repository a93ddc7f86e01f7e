package datagram_test

import (
	"testing"
	"time"
)

func TestAMutedPathsDatagramsAreNotOpened(t *testing.T) {
	p := newPair(t)
	p.toServer(p.sent(report), here)
	p.path.Mute(time.Hour)
	spoilt := p.sent(report)
	spoilt[0].data[len(spoilt[0].data)-1]++
	if p.toServer(append(spoilt, p.sent(report)...), here); len(p.up) != 1 || p.server.Rejected() != 0 {
		t.Errorf("%d messages came, and %d failed to open", len(p.up), p.server.Rejected())
	}
	p.path.Mute(0)
	if p.toServer(p.sent(report), here); len(p.up) != 2 {
		t.Error("the path stays mute")
	}
}
