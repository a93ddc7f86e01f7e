package operate

import (
	"os"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/card"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAUsedFolderOfCardsBringsBackNoRemovedKey(t *testing.T) {
	s := founded(t)
	must.Pass(t, os.Mkdir("cards", 0o700))
	for _, name := range []string{"noc", "leaver"} {
		must.Pass(t, os.WriteFile("cards/"+name+".pub", card.Of(name, keys.Generate[keys.Reader]().Public()), 0o600))
	}
	s.says("cairnctl plan draft hire --add cards")
	s.says("cairnctl plan draft leave --after hire --remove-key leaver --add cards")
	s.refuses("cairnctl plan draft later --after leave --add cards", "leaver", "only the new cards")
	s.refuses("cairnctl plan draft later --after leave --add cards/leaver.pub", "was removed")
}
