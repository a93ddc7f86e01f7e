package datagram_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// A gateway pushes by the path of the last message.
func TestAWithheldDatagramCannotBringBackAPathThatTheClientHasLeft(t *testing.T) {
	p := newPair(t)
	p.toServer(p.sent(report), here)
	withheld := p.sent(report)
	p.fetchKeys(t, elsewhere)
	p.toServer(p.sent(report), elsewhere)
	p.toServer(withheld, here)
	p.path.Send(report)
	known.Wrong(t, "pushes-go-to-old-address", p.far.take()[0].address, elsewhere, here)
}
