package bootstrap_test

import (
	"bytes"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

var pair = &netfile.Network{
	Switches: []netfile.Switch{{Name: "a", Region: "r", Role: netfile.Edge}, {Name: "b", Region: "r", Role: netfile.Core}},
	Links: []netfile.Link{
		{A: "b", APort: "1", B: "a", BPort: "2", Cost: 5},
		{A: "a", APort: "8", B: "a", BPort: "9", Cost: 1},
	},
}

func mustFound(t *testing.T, opts bootstrap.Options) *bootstrap.Cluster {
	t.Helper()
	c, err := bootstrap.New(pair, opts)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestEverySizeFounds(t *testing.T) {
	for n := 4; n <= 31; n++ {
		p, err := plan.ParseGenesis(mustFound(t, bootstrap.Options{N: n}).Genesis)
		if err != nil {
			t.Fatal(err)
		}
		want := plan.Link{A: 0, B: 1, APort: "2", BPort: "1", Floor: 5}
		if p.Roster().N() != n || p.NumLinks() != 1 || p.Link(0) != want {
			t.Fatalf("n = %d: %d controllers, %d links", n, p.Roster().N(), p.NumLinks())
		}
	}
	for _, opts := range []bootstrap.Options{{N: 3}, {N: 32}, {N: -1}, {Threshold: 4}, {Threshold: -1}, {Operators: -1}, {Rate: -1}} {
		if _, err := bootstrap.New(pair, opts); err == nil {
			t.Errorf("%+v was accepted", opts)
		}
	}
}

func TestOnlyASeedRepeatsKeys(t *testing.T) {
	if !bytes.Equal(mustFound(t, bootstrap.Options{Seed: 1}).Genesis, mustFound(t, bootstrap.Options{Seed: 1}).Genesis) {
		t.Error("one seed gave two plans")
	}
	if a, b := mustFound(t, bootstrap.Options{}), mustFound(t, bootstrap.Options{}); a.Reader.Public() == b.Reader.Public() {
		t.Error("two clusters share a key")
	}
}
