package datagram_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// A client chooses its association, and shows it in every datagram.
func TestAnotherKeyCannotTakeAClientsPlace(t *testing.T) {
	p, thief := newPair(t), newPair(t)
	p.host.Listed = func(k transport.Key) *keys.Verifier[keys.Switch] { return keys.NewEnrolled[keys.Switch](k) }
	p.server = datagram.NewServer(p.host, p.key)
	thief.socket.Namesake(p.link, thief.sw, verifier, thief).Greet(there)
	thief.toClient(p.toServer(thief.near.take(), here))
	for i, sender := range []*pair{thief, p, thief, p} {
		if p.toServer(sender.sent(report), here); len(p.up) != i+1 || p.path.Holder() != sender.sw.Public().Array() {
			t.Fatalf("message %d is lost, or taken for the other key's", i)
		}
	}
}

// FuzzSealedParts stands for a peer that has the key. Each four bytes give a part's number, index, count and length.
func FuzzSealedParts(f *testing.F) {
	f.Add([]byte{1, 0, 2, 9, 2, 1, 2, 9, 2, 1, 2, 9, 255, 0, 0, 134, 3, 0, 1, 1}, uint8(0))
	f.Fuzz(func(t *testing.T, script []byte, shift uint8) {
		p := newPair(t)
		p.toServer(p.sent(report), here)
		longest := map[uint64]int{}
		for p.up = nil; len(script) >= 4; script = script[4:] {
			number, data := uint64(script[0])<<(shift%64)-1, make([]byte, script[3])
			if _, known := longest[number]; !known && len(longest) == datagram.MaxRuns {
				break
			}
			up, down := p.link.SealBothWays(number, script[1], script[2], data)
			answers := append(p.toServer([]packet{{data: up}}, here), p.toClient([]packet{{data: down}})...)
			if longest[number] = max(longest[number], len(data)); len(answers) > 2 {
				t.Fatalf("two datagrams drew %d", len(answers))
			}
		}
		for _, taken := range [][][]byte{p.up, p.down} {
			spare := 0
			for _, size := range longest {
				spare += size
			}
			for _, message := range taken {
				if spare -= len(message); spare < 0 || len(message) == 0 {
					t.Fatal("a number is taken twice, or a message is empty")
				}
			}
		}
	})
}
