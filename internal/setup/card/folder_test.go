package card_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/card"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAFolderOfCardsLosesNoTable(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string][]byte{"c9.pub": card.OfMember(c9), "dc1.csv": card.OfMember(c10)} {
		if err := os.WriteFile(filepath.Join(dir, name), text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if set, err := card.Read(dir); err != nil || len(set.Members) != 2 {
		t.Errorf("%d of 2 controllers were read: %v", len(set.Members), err)
	}
}

func TestOneOperatorHasOneKey(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"ana.pub", "ana-old.pub"} {
		must.Pass(t, os.WriteFile(filepath.Join(dir, name), card.Of("ana", keys.Generate[keys.Operator]().Public()), 0o600))
	}
	if _, err := card.Read(dir); err == nil || !strings.Contains(err.Error(), "gives ana another key") {
		t.Errorf("got %v", err)
	}
}
