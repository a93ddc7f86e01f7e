package lag

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

func TestALagCountsThePingsSinceTheNewestAnswered(t *testing.T) {
	var m Meter
	var lags Lags
	for nonce := range uint64(100) {
		lags, _ = m.Ping(nonce, []ident.Member{1, 2, 3, 4, 5})
		m.Pong(1, nonce)
		m.Pong(2, nonce-3)
		m.Pong(3, nonce+1000)
		if m.Pong(4, nonce-1); nonce%2 == 0 { // Half of its pings are lost, and an old answer undoes nothing.
			m.Pong(5, nonce)
			m.Pong(5, nonce-2)
		}
	}
	for peer, want := range (Lags{1: 0, 2: 3, 3: Most, 4: 1, 5: 0}) {
		if lags[peer] != want {
			t.Errorf("c%d lags by %d, not %d", peer, lags[peer], want)
		}
	}
}

func TestBulkIsFollowedByPingsUntilOneIsAnswered(t *testing.T) {
	var m Meter
	peers := []ident.Member{1, 2}
	m.SentBulk(peers[1:])
	for nonce := range uint64(5) {
		if lags, bulk := m.Ping(nonce, peers); lags[1] != 0 || lags[2] != Lag(nonce) || !slices.Equal(bulk, peers[1:]) {
			t.Fatalf("ping %d: lags %v, and %v are pinged behind their bulk", nonce, lags, bulk)
		}
		m.Pong(1, nonce)
		m.Pong(2, nonce)
	}
	m.Pong(2, BulkNonce(4))
	if lags, bulk := m.Ping(5, peers); lags[2] != 0 || bulk != nil {
		t.Errorf("lags %v, and %v are still pinged", lags, bulk)
	}
}

func TestLiarsCannotLengthenAQuorumsLag(t *testing.T) {
	if got := (Lags{1: Most, 2: Most, 3: 0, 4: 1, 5: 2, 6: 0}).Quorum(5); got != 2 {
		t.Errorf("it is %d", got)
	}
}

func TestHoldersThatLagByMoreThanDistanceAreAskedOneByOne(t *testing.T) {
	for lag, want := range map[Lag][][]ident.Member{1: {0: {1, 2, 3}, 7: nil}, 2: {3: {1}, 6: {2}, 9: {3}, 10: nil}} {
		var s Search
		var asked [][]ident.Member
		for now := range want {
			asked = append(asked, s.Next(now, []ident.Member{1, 2, 3}, 3, Lags{1: lag, 2: lag, 3: lag}))
		}
		if !slices.EqualFunc(asked, want, slices.Equal) {
			t.Errorf("at a lag of %d it asked %v", lag, asked)
		}
	}
}

func TestLiarsThatLagDoNotPutOffAskingTheOthers(t *testing.T) {
	var s Search
	for now := range 3 {
		if asked := s.Next(now, []ident.Member{1, 2, 3, 3, 4, 5, 6}, 3, Lags{1: Most, 2: Most}); !slices.Equal(asked, []ident.Member{3, 4, 5}) {
			t.Errorf("it asked %v", asked)
		}
	}
}
