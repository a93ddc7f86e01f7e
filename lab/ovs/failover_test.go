package ovs

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// protectedSite returns the small network with BFD, once both directions of the link a-fw have their backups, through c.
func protectedSite(t *testing.T) *worksite {
	o := small(t)
	o.BFD = 200 * time.Millisecond
	w := worksiteWith(t, o)
	w.says("service status", true, "carrying 2,", "unprotected 0,")
	w.awaitAudit(true, "0 bypasses")
	for _, l := range o.Network.Links {
		for _, end := range l.Ends() {
			must.Pass(t, w.Bridges[end.Switch].Configure(t.Context(), "wait-until Interface %s bfd_status:forwarding=true", end.Name))
		}
	}
	return w
}

func TestBridgesGoRoundASilentCutAndBackWithNoControllerOrAgent(t *testing.T) {
	w, ctx := protectedSite(t), t.Context()
	must.Pass(t, w.StopControllers())
	for sw := range w.Bridges {
		must.Pass(t, w.StopAgent(sw))
	}
	repair, err := w.Cut(ctx, netfile.Port{Switch: "a", Name: firewall}, testbed.OneWay)
	must.Pass(t, errors.Join(err, w.taking(ctx, "b", detour), w.talking(ctx)))
	w.losslessStep("mend the link", direct, func() { must.Pass(t, repair()) })
}

func TestWithNoControllerTrafficReturnsToALinkWithNoLoss(t *testing.T) {
	w, ctx := protectedSite(t), t.Context()
	must.Pass(t, w.StopControllers())
	repair, err := w.Cut(ctx, netfile.Port{Switch: "a", Name: firewall}, testbed.Dark)
	must.Pass(t, errors.Join(err, w.taking(ctx, "b", detour), w.talking(ctx)))
	awaitShut(t, w.Bridges["a"], firewall)
	awaitShut(t, w.Bridges[firewall], "a")
	w.losslessStep("mend the link", direct, func() { must.Pass(t, repair()) })
}

func TestAFalseAlarmOfBFDLosesNoPacket(t *testing.T) {
	w := protectedSite(t)
	w.paused = true
	w.losslessStep("stall the firewall's bridge", direct, func() {
		resume, err := w.Bridges[firewall].Pause()
		must.Pass(t, errors.Join(err, w.Bridges["a"].Configure(t.Context(), "wait-until Interface fw bfd_status:forwarding=false"), resume()))
	})
}

func TestTrafficOutlivesTheLastSwitchsAgent(t *testing.T) {
	w := newWorksite(t, 0, "")
	w.losslessStep("stop the agent until its link is down, and start it again", direct, func() {
		must.Pass(t, w.StopAgent("b"))
		awaitUsable(t, w.Fleet, firewall, "b", false)
		must.Pass(t, errors.Join(w.taking(t.Context(), "b", direct), w.StartAgent("b")))
		awaitUsable(t, w.Fleet, firewall, "b", true)
	})
}
