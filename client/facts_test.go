package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestLinksSayWhyTheyAreNotInUse(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.PortDown("hub", "1")
		cluster.LinkUp("w", "2", "hub", "2", 1)
		cluster.LinkUp("w", "9", "e", "9", 1)
		cluster.Change(&pb.PlanEdit{
			Switches: []*pb.PlanSwitchEdit{{Name: "far", Region: "east", Role: "edge", Revoke: true}},
			Drains:   []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: 2}, Until: cluster.Head.Header.Time + time.Hour.Microseconds(), Reason: "new fans"}},
		})
		c := open(t, cluster)
		network, _, err := c.Network(t.Context())
		if err != nil || len(network.Links) != 6 || len(network.Switches) != 5 {
			t.Fatalf("got %v, %v", network, err)
		}
		for i, why := range []string{
			"down: w last reported it up at 2020-01-01T00:00:00Z; hub reported it down at 2020-01-01T00:00:00Z",
			"quarantined: below its cost floor: it costs 1, and the floor is 2",
			"drained until 2020-01-01T01:00:00Z: new fans",
			"",
			"an end is revoked: far",
			"quarantined: not in the planned wiring",
		} {
			listed := network.Links[i]
			if listed.Why != why || listed.Usable != (why == "") || listed.Quarantined != strings.HasPrefix(why, "quarantined") {
				t.Errorf("link %d is %v, want %q", i, listed, why)
			}
			if one, _, err := c.Link(t.Context(), listed.A, listed.APort); err != nil || !proto.Equal(one, listed) {
				t.Errorf("link %d on its own is %v, %v", i, one, err)
			}
		}
		w, _, err := c.Switch(t.Context(), "w")
		if err != nil || len(w.Links) != 3 || !proto.Equal(w.Links[2], network.Links[5]) || w.Silent || w.GetLat() != 52.4 {
			t.Errorf("got %v, %v", w, err)
		}
		if !network.Switches[2].Drained || !network.Switches[4].Revoked {
			t.Errorf("got %v", network.Switches)
		}
	})
}

func TestQuietSwitchesAreFlagged(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Head.Header.Time += (3 * time.Minute).Microseconds()
		cluster.AddFlows("hub", 1)
		c := open(t, cluster)
		for name, silent := range map[string]bool{"w": true, "hub": false} {
			if sw, _, err := c.Switch(t.Context(), name); err != nil || sw.Silent != silent {
				t.Errorf("got %v, %v", sw, err)
			}
		}
	})
}

func TestAbsenceIsProved(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		_, _, noSwitch := c.Switch(t.Context(), "nowhere")
		_, _, noPort := c.Link(t.Context(), "w", "99")
		_, _, noFlows := c.Flows(t.Context(), strings.Repeat("x", 300))
		for _, err := range []error{noSwitch, noPort, noFlows} {
			if !errors.Is(err, client.ErrNotFound) {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestFlowsComeWholeAcrossPages(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		want := map[string]int{"w": 4096, "hub": 9000, "far": 1}
		for _, name := range []string{"w", "hub", "far"} {
			cluster.AddFlows(name, want[name])
		}
		c := open(t, cluster)
		flows, _, err := c.Flows(t.Context(), "hub")
		if err != nil || len(flows) != 9000 || flows[8999].Prefix != "10.0.35.39/32" || flows[0].OutPort != "1" {
			t.Fatalf("got %d flows, %v", len(flows), err)
		}
		_, err = c.AllFlows(t.Context(), func(sw string, _ *client.Flow) error {
			want[sw]--
			return nil
		})
		if err != nil || want["w"] != 0 || want["hub"] != 0 || want["far"] != 0 || len(want) != 3 {
			t.Errorf("missed %v, %v", want, err)
		}
	})
}

func TestAHeldVersionOutlivesTheRing(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.PortDown("w", "1")
		c := open(t, cluster)
		held, err := c.Hold(t.Context())
		if err != nil || held.Version != 2 {
			t.Fatalf("got %+v, %v", held, err)
		}
		cluster.PortDown("w", "2")
		for _, s := range cluster.Servers {
			s.Ring.Add(time.Now().Add(time.Hour), s.Ring.Latest())
			s.Ring.Add(time.Now().Add(2*time.Hour), s.Ring.Latest())
		}
		cluster.Certify()
		for _, s := range cluster.Servers {
			s.Ring.Add(time.Now().Add(3*time.Hour), s.Ring.Latest())
			if s.Ring.At(2) != nil {
				t.Fatal("the ring still has the version")
			}
		}
		if r, err := c.Route(t.Context(), "w", "e", client.At(2)); err != nil || r.Cost != 9 {
			t.Errorf("got %+v, %v", r, err)
		}
		if _, err := c.Route(t.Context(), "w", "e", client.At(1)); err == nil || !strings.Contains(err.Error(), "no longer held") {
			t.Errorf("a version that nobody held gave %v", err)
		}
	})
}

func TestPlanAndItsChanges(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Convict(2)
		c := open(t, cluster)
		p, _, err := change.Reader{Client: c}.Plan(t.Context())
		if err != nil || p.Hash() != cluster.Plan.Hash() || p.NumLinks() != 5 {
			t.Fatalf("got %v, %v", p, err)
		}
		unsigned, err := p.NewChange(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5002}}, "")
		if err != nil {
			t.Fatal(err)
		}
		if err := c.SubmitChange(t.Context(), unsigned.Bytes()); err == nil || cluster.Servers[0].Changes.Load() > 0 {
			t.Fatal("a change with no signature was taken")
		}
		for _, key := range cluster.Operators {
			unsigned.Sign(key)
		}
		if err := c.SubmitChange(t.Context(), unsigned.Bytes()); err != nil {
			t.Fatal(err)
		}
		cluster.Certify(unsigned.Entry())
		for _, version := range []uint64{2, 3} {
			all, _, err := c.Accusations(t.Context(), client.At(version))
			if err != nil || len(all) != 1 || all[0].Controller != "c2" || all[0].Pardoned || !strings.HasPrefix(all[0].What, "double vote") {
				t.Errorf("version %d: got %v, %v", version, all, err)
			}
		}
		if h, _, err := (change.Reader{Client: c}).PlanHead(t.Context()); err != nil || h.Rate != 5002 {
			t.Errorf("got %v, %v", h, err)
		}
	})
}
