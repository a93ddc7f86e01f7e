package consensus

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/lag"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

func TestPeersThatLagAreAskedForABlockOneByOne(t *testing.T) {
	other, v := newVoter(t, 6), newVoter(t, 7)
	lags := lag.Lags{1: 3, 2: 3, 3: 3, 4: 3, 5: 3, 6: 3}
	v.Retry(lags)
	v.hear(votesFor(cert.Prepare, &other.open(other.Base()).Header, 1, 2, 3)...)
	var asked []ident.Member
	for range 12 {
		v.Retry(lags)
		for _, m := range v.Take().Send {
			if m.Body.GetFetch() != nil {
				asked = append(asked, m.To...)
			}
		}
	}
	if slices.Sort(asked); !slices.Equal(asked, []ident.Member{1, 2, 3}) {
		t.Errorf("in three round trips it asked %v", asked)
	}
}

func TestAnAnswerIsStillTakenJustAfterItsWantHasEnded(t *testing.T) {
	f, hash := newFetcher(), ident.Sum(nil)
	f.asked[hash] = request{next: 1}
	for i, want := range []bool{true, true, false} {
		if f.retry(nil); f.expects(hash) != want {
			t.Errorf("after %d retries, it is expected: %t", i+1, !want)
		}
	}
}
