package card_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/card"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

var (
	switchKey = keys.FromSeed[keys.Switch]([32]byte{1})
	c9        = bootstrap.Member{Controller: bootstrap.At("c9", "=North, East", "::1", 7400), Key: keys.FromSeed[keys.Controller]([32]byte{2}).Public(), Incarnation: 1<<64 - 1}
	c10       = bootstrap.Member{Controller: bootstrap.At("c10", "dc1", "ten.example", 7400), Key: keys.FromSeed[keys.Controller]([32]byte{3}).Public(), Incarnation: 5}
	joined    = string(card.OfMember(c10)) + string(card.OfMember(c9)) + string(card.Of("-s1", switchKey.Public()))
)

func read(t *testing.T, text string) (bootstrap.Keys, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "all.pub")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return card.Read(path, filepath.Dir(path))
}

func TestJoinedCardsReadBack(t *testing.T) {
	for _, text := range []string{joined, "\ufeff" + strings.ReplaceAll(joined, "\n", "\r\n\r\n")} {
		set, err := read(t, text)
		if err != nil || !reflect.DeepEqual(set.Members, []bootstrap.Member{c9, c10}) || set.Switches["-s1"] != switchKey.Public() {
			t.Errorf("%+v, %v", set, err)
		}
	}
}

func TestBadCardsAreNamedAndQuoteNoSecret(t *testing.T) {
	secret, other := switchKey.Secret(), keys.FromSeed[keys.Switch]([32]byte{9}).Public()
	for text, want := range map[string]string{
		"name,key\ns1," + secret: "expected a public key",
		secret:                   "all.pub",
		"name,key\ns1,switch:" + strings.Repeat("A", 43):       "small order",
		joined + "-s1," + other.String():                       "another key",
		"name,key\nc1," + c9.Key.String():                      "site",
		strings.Replace(joined, "i0000000000000005", "5e0", 1): "incarnation",
	} {
		_, err := read(t, text)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), secret[14:24]) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(joined)
	f.Fuzz(func(t *testing.T, text string) {
		set, err := read(t, text)
		if err != nil {
			return
		}
		for _, m := range set.Members {
			if again, err := read(t, string(card.OfMember(m))); err != nil || again.Members[0] != m {
				t.Fatalf("%+v does not read back: %v", m, err)
			}
		}
	})
}
