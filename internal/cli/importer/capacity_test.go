package importer

import (
	"fmt"
	"strings"
	"testing"
)

func TestCapacitiesAreImportedOrRefusedWithTheCause(t *testing.T) {
	for edges, want := range map[string]string{
		`LinkSpeed "10" LinkSpeedUnits "G" LinkSpeedRaw 10000000000.0`: "capacity 10G",
		`LinkSpeed "155" LinkSpeedUnits "M"`:                           "capacity 155M",
		`bandwidth "2.5 Gbit/s"`:                                       "capacity 2.5G",
		`capacity "1G" ] edge [ source 2 target 1 capacity "100M"`:     "capacity 100M",
		`capacity 100`:   `x, line 1: the capacity "100" has no unit`,
		`LinkSpeed "10"`: "has no unit",
		`speed "1 GB/s"`: "may be in bytes",
	} {
		result, err := Options{}.Import(strings.NewReader(fmt.Sprintf("graph [ directed 1 node [ id 1 ] node [ id 2 ] edge [ source 1 target 2 %s ] ]", edges)), "x")
		got := fmt.Sprint(err)
		if err == nil {
			got = result.Network.Links[0].Capacity.Phrase()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s gives %s", edges, got)
		}
	}
}
