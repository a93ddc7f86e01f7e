package mirror_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestTheConsoleAndTheAPIWarnOfAllThatStatusDoes(t *testing.T) {
	cluster := standin.New(t, standin.SampleWithServices())
	cluster.LayServices()
	cluster.SetFlow("fw", filterLost)
	m := follow(t, cluster, false)
	cluster.Contest("far")
	cluster.Convict(3)
	m.await(cluster.Head.Header.Version(), false)
	must.Eventually(t, func() error {
		var state struct{ Warnings []string }
		_, body := m.get("/console/state")
		must.Pass(t, json.Unmarshal([]byte(body), &state))
		var printed bytes.Buffer
		cli.Run(t.Context(), []string{"status", "--config", cluster.Config}, nil, &printed, &printed)
		warned := slices.DeleteFunc(strings.Split(printed.String(), "\n"), func(line string) bool {
			word, _, _ := strings.Cut(line, " ")
			return word == "" || word[0] < 'A' || word[0] > 'Z' || word == "CONTROLLER" || word == "DRAINED"
		})
		if !slices.Equal(state.Warnings, warned) || len(warned) < 3 {
			return fmt.Errorf("the console warns of %q, and status of %q", state.Warnings, warned)
		}
		return nil
	})
	var services struct{ UnfilteredWaypoints []string }
	_, body := m.get(pbconnect.ViewServiceServicesProcedure + "?connect=v1&encoding=json&message={}")
	must.Pass(t, json.Unmarshal([]byte(body), &services))
	proved, _, err := m.Unfiltered(t.Context())
	if err != nil || len(proved) == 0 || !slices.Equal(services.UnfilteredWaypoints, proved) {
		t.Errorf("the API names %q, and the client %q, %v", services.UnfilteredWaypoints, proved, err)
	}
}

var filterLost = segment.Condition{Kind: segment.FilterLost}.Entry().Flow()

func TestTheConsoleCallsNothingWellBehindAWaypointWithNoFilter(t *testing.T) {
	network := standin.SampleWithServices()
	network.Services = network.Services[1:2]
	cluster := standin.New(t, network)
	cluster.LayServices()
	m := follow(t, cluster, false)
	b := newBrowser(t)
	b.open(m.unlocked(), "#from=w&to=e&switch=fw")
	b.sees("services-counts", "All are carrying")
	cluster.SetFlow("fw", filterLost)
	b.sees("services-counts", "No filter at")
	b.sees("warnings", "NO FILTER at fw")
	b.sees("route", "No filter at")
	b.sees("switch-troubles", "no filter")
	b.sees("switch-reasons", "a filter is lost")
}
