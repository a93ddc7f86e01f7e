package read

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestRFC8345MarksAnUnvouchedLinkInBothDirections(t *testing.T) {
	var out strings.Builder
	must.Pass(t, writeRFC8345(&out, client.Network{Links: []*client.Link{
		{A: "a", APort: "1", B: "b", BPort: "1", Usable: true, Unvouched: true},
		{A: "c", APort: "1", B: "d", BPort: "1", Usable: true},
	}}, client.AsOf{}))
	marked := 0
	for line := range strings.Lines(out.String()) {
		if strings.Contains(line, `"cairn-policy:unvouched":true`) && strings.Contains(line, `"b"`) {
			marked++
		}
	}
	if marked != 2 || strings.Count(out.String(), "unvouched") != 2 {
		t.Errorf("got %s", &out)
	}
}
