package api

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

func TestNoHoldMakesWayForAnother(t *testing.T) {
	hs := holds{ring: versions.NewRing(nil, new(cert.Lineage))}
	for i, step := range []struct {
		reader string
		holder uint64
		taken  bool
	}{
		{"a", 7, true}, {"a", 0, true}, {"a", 0, true}, {"a", 0, true},
		{"a", 0, false}, {"a", 7, false},
		{"b", 1, true}, {"b", 1, true}, {"b", 1, true}, {"b", 1, true},
		{"b", 0, false}, {"c", 0, true}, {"c", 1, false}, {"d", 0, true},
	} {
		if err := hs.add(step.reader, step.holder, &versions.Version{Header: cert.Header{Height: uint64(i + 1)}}, false); (err == nil) != step.taken {
			t.Errorf("the hold of version %d gave %v", i+1, err)
		}
	}
	for number, want := range map[uint64]bool{1: true, 2: true, 3: true, 4: true, 5: false, 6: false, 7: true, 11: false, 12: true} {
		if held := hs.use(number) != nil; held != want {
			t.Errorf("version %d is held: %v", number, held)
		}
	}
}
