package main

import (
	"encoding/json"
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/check/result"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestADrillFollowsServicesThroughTheirBypasses(t *testing.T) {
	b := newBench(t, 1)
	b.run("gen", "small", "net", "--seconds", "2", "--rate", "50", "--services", "40")
	b.judge("drill", "net", "--out", "out", "--controllers", "4")
	var r result.Result
	if err := json.Unmarshal(b.read("out/result.json"), &r); err != nil {
		t.Fatal(err)
	}
	if s := r.Services; s.Planned != 40 || s.FailedOver == 0 || s.Protected == 0 || s.LeftOut > 0 || r.Checked["roots"] == 0 {
		t.Errorf("got %+v, and checked %v", s, r.Checked)
	}
}

func TestAMirrorTellsEachServicesHistoryInAStorm(t *testing.T) {
	b := newBench(t, 1)
	b.run("gen", "small", "net", "--seconds", "2", "--rate", "100", "--services", "20", "--lines", "4")
	host, port, err := wan.FreePorts(1)
	must.Pass(t, err)
	address, began := net.JoinHostPort(host, strconv.Itoa(port)), time.Now()
	up, await := b.start("up", "net", "--run", "run", "--controllers", "4", "--play", "--reads", "0", "--mirror", address)
	defer b.interrupt(up)
	await("ready")
	c := must.Get(client.Open(b.path("run/client.toml"), client.WithMirror(address)))
	defer c.Close()
	must.Eventually(t, func() error {
		services, asOf, err := c.PlannedServices(t.Context())
		if err != nil {
			return err
		}
		cut := map[bool]bool{}
		for _, s := range services {
			var last *client.ServiceChange
			for change, err := range c.ServiceHistory(t.Context(), s.Name, began, asOf.Time.Add(time.Microsecond)) {
				if last = change; err != nil {
					return err
				}
				if strings.Contains(change.Cause, "is now down") && len(change.Evidence) > 0 {
					cut[s.Prefix == client.EthernetLine] = true
				}
			}
			if last.Version <= asOf.Version && (last.State != s.State || !slices.Equal(last.Path, s.Path)) {
				t.Fatalf("at version %d the status is %v, and the history ends with %v", asOf.Version, s, last)
			}
		}
		if len(cut) < 2 {
			return errors.New("no history of a line, or none of an IP service, has a cut link yet")
		}
		return nil
	})
}
