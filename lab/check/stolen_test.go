package check_test

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/workload"
)

func TestALiarMaySignOnlyWithTheKeyThatItStole(t *testing.T) {
	for name, c := range map[string]struct {
		signer, sw int
		valid      bool
	}{"the stolen key": {2, 0, true}, "another switch's key": {2, 1, false}, "by another controller": {3, 0, false}} {
		d := smallDrill(t, 1, 1)
		d.add(party{history.Supervisor, "c2"}, &history.Record_Fault{Fault: &history.Fault{
			Action: string(workload.StartLie), Controller: "c2", Arg: "jam:" + d.w.Network.Switches[0].Name,
		}})
		entry, last := d.report(c.sw), len(d.files[switchFile])-1
		d.add(controller(c.signer), d.files[switchFile][last].Kind)
		d.files[switchFile] = d.files[switchFile][:last]
		d.commit(entry)
		text := d.checkIn(d.write()).String()
		if strings.Contains(text, "which no switch signed") == c.valid || strings.HasSuffix(text, "no violation\n") != c.valid {
			t.Errorf("%s:\n%s", name, text)
		}
	}
}
