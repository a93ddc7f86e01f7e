package main

import (
	"context"
	"fmt"
	"go/build"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/table"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

func TestTheDriverCouldLiveInAnotherModule(t *testing.T) {
	for _, path := range must.Get(build.ImportDir(".", 0)).Imports {
		if strings.Contains(path, "/internal/") || strings.Contains(path, "/lab/") {
			t.Errorf("it imports %s", path)
		}
	}
}

// The controllers are real. The testbed's bridges stay unused.
func TestThreeToysCarryAService(t *testing.T) {
	testbed.Require(t)
	network := &netfile.Network{
		Links:    []netfile.Link{{A: "a", APort: "b", B: "b", BPort: "a", Cost: 1}, {A: "b", APort: "c", B: "c", BPort: "b", Cost: 1}},
		Services: []netfile.Service{{Name: "chat", Prefix: netip.MustParsePrefix("10.2.0.0/24"), From: "a", FromPort: "in", To: "c", ToPort: "out"}},
	}
	toys, delivered := map[string]*toy{}, make(chan string, 1<<16)
	for _, name := range []string{"a", "b", "c"} {
		network.Switches, toys[name] = append(network.Switches, netfile.Switch{Name: name, Region: "r", Role: netfile.Edge}), newToy()
		toys[name].deliver = func(to table.Circuit, p packet) { delivered <- fmt.Sprint(name, ":", to.Port, ":", p.Text) }
	}
	bed := must.Get(testbed.New(t.Context(), testbed.Options{Network: network, Controllers: 4, Logs: t.TempDir()}))
	defer func() { must.Pass(t, bed.Close()) }()
	for _, l := range network.Links {
		near, far := must.Get(net.ListenPacket("udp", "127.0.0.1:0")), must.Get(net.ListenPacket("udp", "127.0.0.1:0"))
		must.Pass(t, near.Close())
		must.Pass(t, toys[l.A].addPort(fmt.Sprintf("%s=%s,%s", l.APort, near.LocalAddr(), far.LocalAddr())))
		must.Pass(t, far.Close())
		must.Pass(t, toys[l.B].addPort(fmt.Sprintf("%s=%s,%s", l.BPort, far.LocalAddr(), near.LocalAddr())))
	}
	for name, toy := range toys {
		stop := testbed.Background(func(ctx context.Context) error {
			return run(ctx, toy, install.SwitchKeyPath(bed.Home(), name), filepath.Join(bed.Home(), "trust"), strings.NewReader(""))
		})
		defer func() { must.Pass(t, stop()) }()
	}
	must.Pass(t, testbed.Until(t.Context(), func() error {
		status, _, err := bed.Client.ServiceStatus(t.Context(), "chat")
		if err == nil && (!status.InForce || !slices.Equal(status.Path, []string{"a", "b", "c"})) {
			err = fmt.Errorf("the service is %v", status)
		}
		return err
	}))
	must.Await(t, "a ping is answered", func() bool {
		pinged, _ := bed.Client.Ping(t.Context(), "chat", 1)
		return len(pinged.RoundTrips) == 1
	})
	must.Await(t, "a packet is delivered", func() bool {
		for _, line := range []string{"send other 10.2.0.1 stranger", "send in 10.3.0.1 astray", "send in 10.2.0.1 hello"} {
			must.Pass(t, toys["a"].obey(line, 0))
		}
		return len(delivered) > 0
	})
	if first := <-delivered; first != "c:out:hello" {
		t.Errorf("%s was delivered", first)
	}
}
