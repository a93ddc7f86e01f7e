package importer

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAnExportedLinkComesBackWithItsFloor(t *testing.T) {
	result := must.Get(Options{}.Import(strings.NewReader(`<graphml><key id="c" for="edge" attr.name="cost"/><key id="f" for="edge" attr.name="floor"/>
		<graph><node id="a"/><node id="b"/><edge source="a" target="b"><data key="c">17</data><data key="f">10</data></edge></graph></graphml>`), "x"))
	if cost := result.Network.Links[0].Cost; cost != 10 {
		t.Errorf("the floor is %d", cost)
	}
}

func TestNetBoxsPortsAreNotJudgedByTheirNames(t *testing.T) {
	result := must.Get(Options{}.Import(strings.NewReader(
		"ID;Device A;Termination A;Device B;Termination B;Type;Status\n1;a;e1;b;e2;CAT6;Connected\n2;a;e2;c;Front;CAT6;Connected\n"), "x"))
	known.Wrong(t, "netbox-ports-guessed", len(result.Network.Links), 2, 1)
}
