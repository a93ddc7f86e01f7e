package client_test

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestTwoLiarsCannotHideAServiceThatIsDown(t *testing.T) {
	cluster := standin.New(t, standin.SampleWithServices())
	cluster.LayServices()
	for _, s := range cluster.Servers[:2] {
		s.Behave(resign(s, func(a *pb.RouteAnswers) { a.Services = &pb.ServicesInfo{Services: 4, Carrying: 4, Protected: 4} }))
	}
	for _, s := range cluster.Servers[5:] {
		s.Stop()
	}
	if lie, _, err := open(t, cluster).Services(t.Context(), 0, client.From("c1")); err != nil || lie.Down != 0 {
		t.Fatalf("the liar says %v, %v", lie, err)
	}
	for range 10 {
		c := open(t, cluster)
		if got, _, err := c.Services(t.Context(), 0); err != nil || got.Down == 0 || got.Breaches != 1 || len(got.Listed) != 3 {
			t.Fatalf("got %v, %v", got, err)
		}
		if got, _, err := c.ServiceStatus(t.Context(), "dark"); err != nil || got.State != "down" {
			t.Fatalf("got %v, %v", got, err)
		}
	}
	for _, name := range []string{"", "nosuch"} {
		if _, _, err := open(t, cluster).ServiceStatus(t.Context(), name); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("the service %q gives %v", name, err)
		}
	}
}
