package card_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/card"
	"github.com/cairn-sdn/cairn/lab/kit/known"
)

func TestAFolderOfCardsLosesNoTable(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string][]byte{"c9.pub": card.OfMember(c9), "dc1.csv": card.OfMember(c10)} {
		if err := os.WriteFile(filepath.Join(dir, name), text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var symptom error
	if set, err := card.Read(dir); err == nil && len(set.Members) != 2 {
		symptom = fmt.Errorf("%d of 2 controllers were read, with no error", len(set.Members))
	}
	known.Bug(t, "csv-cards-passed-over", symptom)
}
