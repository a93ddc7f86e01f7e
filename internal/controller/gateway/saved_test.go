package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/net/transport"
)

func TestACookieKeyIsKeptForTwoLivesAndThenErased(t *testing.T) {
	var k cookieKeys
	now := time.Unix(1_800_000_000, 0)
	k.rotate(now)
	first := k.Keys[0]
	if k.rotate(now.Add(datagram.KeyLife-time.Hour)) || !k.rotate(now.Add(datagram.KeyLife)) || k.Keys[0] == first || k.Keys[1] != first {
		t.Fatal("the first rotation comes at the wrong time, or drops the key")
	}
	second := k.Keys[0]
	if k.rotate(now.Add(3 * datagram.KeyLife)); slices.Contains(k.Keys[:], first) || slices.Contains(k.Keys[:], second) {
		t.Fatal("a key outlasts a long stop")
	}
}

func TestALateRotationDoesNotLengthenACookieKeysLife(t *testing.T) {
	var k cookieKeys
	now := time.Unix(1_800_000_000, 0)
	k.rotate(now)
	first := k.Keys[0]
	k.rotate(now.Add(2*datagram.KeyLife - time.Hour))
	second := k.Keys[0]
	if k.rotate(now.Add(2 * datagram.KeyLife)); slices.Contains(k.Keys[:], first) || k.Keys[1] != second {
		t.Error("the first key outlasts two lives, or the second is gone after an hour")
	}
}

func FuzzContactsFile(f *testing.F) {
	f.Add(transport.AppendFrame(transport.AppendFrame(nil, make([]byte, 164)), []byte{8, 1}))
	f.Fuzz(func(t *testing.T, raw []byte) {
		g := &Gateway{Datagrams: datagram.NewServer(datagram.Host{}, datagram.NewCookieKey()), core: delivery.New(delivery.Config{})}
		if g.restoreContacts(nil, raw); g.Census().Contacts > 0 {
			t.Fatal("a contact was restored without its cookie key")
		}
	})
}
