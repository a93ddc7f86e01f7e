package workload

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestTheLiarsHaveOneStolenKey(t *testing.T) {
	for lies, want := range map[string]string{
		"postdate mute":    "",
		"JAM":              "c",
		"jam postdate:b":   "b",
		"jam:a postdate:b": "faults.csv: the liars have one stolen key, but both a and \"b\" are named",
		"jam:B":            "faults.csv: there is no switch \"B\" to steal a key from",
	} {
		w, dir := &Workload{Network: line}, t.TempDir()
		for _, text := range strings.Fields(lies) {
			w.Faults = append(w.Faults, Fault{Action: StartLie, Target: "c2", Lie: must.Get(ParseLie(text))})
		}
		must.Pass(t, Write(dir, w))
		w, err := Read(dir)
		if err != nil && err.Error() != want || err == nil && w.Faults[0].Lie.Stolen != want {
			t.Errorf("%s: got %v and %v, want %q", lies, w, err, want)
		}
	}
}
