package importer

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAnExportedLinkComesBackWithItsFloor(t *testing.T) {
	result := must.Get(Options{}.Import(strings.NewReader(`<graphml><key id="c" for="edge" attr.name="cost"/><key id="f" for="edge" attr.name="floor"/>
		<graph><node id="a"/><node id="b"/><edge source="a" target="b"><data key="c">17</data><data key="f">10</data></edge></graph></graphml>`), "x"))
	if cost := result.Network.Links[0].Cost; cost != 10 {
		t.Errorf("the floor is %d", cost)
	}
}
