package controller_test

import (
	"os"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// A controller can serve any series under its own job, a mirror's too.
func TestTheMirrorsAlertsTakeNoControllersWord(t *testing.T) {
	rules := string(must.Get(os.ReadFile("../../deploy/alerts.yml")))
	if len(matches(`(cairn_mirror_\w+)`, rules)) == 0 {
		t.Fatal("no alert is about a mirror")
	}
	if bare := matches(`(cairn_mirror_\w+)[^\w{]`, rules); len(bare) > 0 {
		t.Errorf("%v are taken from any job", bare)
	}
}
