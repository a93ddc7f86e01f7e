package forwarding_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (w *world) cast(sw, role string) {
	w.Commit(w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: sw, Region: "west", Role: role}}}))
}

// follow brings switches back from a recovery.
func (w *world) follow(switches string) {
	for sw := range strings.FieldsSeq(switches) {
		w.bootAgain(sw)
		w.survey(sw)
	}
}

func TestNoPathGoesOnThroughAFirewallThatOnlyTheLostChangesKnew(t *testing.T) {
	t.Parallel()
	for _, back := range []string{"w", "m", "e", "w m fw e"} {
		t.Run(back, func(t *testing.T) {
			w := wired(t, "w-m:1 m-x:1 x-e:1 m-fw:5 fw-e:5")
			w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
			w.settle()
			backup := w.View
			w.cast("x", "firewall")
			w.settle()
			w.want("w m x e", trace.Delivered)
			w.restore(backup)
			w.follow(back)
			if w.watch(3 * 64); len(back) > 1 {
				w.want("w m fw e", trace.Delivered)
			}
		})
	}
}

// The backup shows m sending to fw. Since then it has turned to x, and neither is back when x loses its role.
func TestTwoSwitchesThatAreNotBackHideNoFormerFirewall(t *testing.T) {
	t.Parallel()
	for _, back := range []string{"w", "e", "w fw e"} {
		t.Run(back, func(t *testing.T) {
			w := wired(t, "w-m:1 m-fw:1 fw-e:1 m-x:5 x-e:5")
			w.cast("x", "firewall")
			w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
			w.settle()
			backup := w.View
			w.cut(w.linkAt("m", "fw"))
			w.settle()
			w.want("w m x e", trace.Delivered)
			w.restore(backup)
			w.follow(back)
			w.carry(64)
			w.cast("x", "core")
			w.watch(3 * 64)
		})
	}
}

// The path has moved since the backup, and none of the changes touches its firewall.
func TestAChangeOfThePlanSparesAPathWhoseSwitchesAreNotBack(t *testing.T) {
	t.Parallel()
	for _, back := range []string{"w", "e", "w fw e"} {
		t.Run(back, func(t *testing.T) {
			w := wired(t, "w-a:1 a-fw:1 w-b:5 b-fw:5 fw-e:1 e-x:1")
			w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
			w.settle()
			backup := w.View
			w.cut(w.linkAt("a", "fw"))
			w.settle()
			w.restore(backup)
			w.follow(back)
			for _, role := range []string{"core", "firewall", "edge"} {
				w.cast("x", role)
				w.cast("b", role)
				w.carry(2 * 64)
			}
			w.want("w b fw e", trace.Delivered)
		})
	}
}

// No recovery is needed. The view shows w dropping, and x, which hears nothing, holds the only rule that is wrong by itself.
func TestASilentFormerFirewallIsLeftByATurnThatWasNeverReported(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-x:1 x-e:1 w-fw:5 fw-e:5")
	w.cast("x", "firewall")
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
	w.run(2)
	w.turnUnseen()
	w.want("w x e", trace.Delivered)
	w.devices[w.id("x")].deaf = true
	w.cast("x", "core")
	w.watch(3 * 64)
}

// A revoked switch's rules are not read, and the first switch does not listen.
func TestARevokedFormerFirewallIsLeftAtOnce(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-x:1 x-e:1 w-fw:5 fw-e:5")
	w.cast("x", "firewall")
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
	w.settle()
	w.devices[w.id("w")].deaf, w.devices[w.id("x")].deaf = true, true
	w.Commit(w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "x", Region: "west", Role: "core", Revoke: true}}}))
	w.watch(3 * 64)
}

// The way round the cut passes a second firewall. The path keeps its own, and so needs nothing of its ends.
func TestARepairKeepsItsFirewall(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-fw:1 fw-e:1 m-x:2 x-fw:2")
	w.cast("x", "firewall")
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
	w.settle()
	w.devices[w.id("w")].deaf, w.devices[w.id("e")].deaf = true, true
	w.cut(w.linkAt("m", "fw"))
	w.carry(4)
	w.want("w m x fw e", trace.Delivered)
}

// The keys of fw and x ask for one name, and their numbers are 16,383 apart. Nobody hears from x, nor from the
// first switch, which has turned into the path without saying so.
func TestAFormerFirewallHidesBehindNoNamesake(t *testing.T) {
	t.Parallel()
	w := wired(t, "fw-w:5 fw-e:5")
	twins, edit := namesakes(), &pb.PlanEdit{Policies: firewalled}
	enrol := func(name, role string, key keys.Private[keys.Switch]) {
		edit.Switches = append(edit.Switches, &pb.PlanSwitchEdit{Name: name, Region: "west", Role: role, Key: key.Public().Bytes()})
	}
	enrol("twin", "firewall", twins[0])
	for i := range 16_382 {
		enrol(fmt.Sprint("s", i), "core", keyOf(1<<31+uint32(i)))
	}
	enrol("x", "firewall", twins[1])
	x := *w.S[0]
	x.ID, x.Key, x.At = ident.Switch(len(w.S)+16_383), twins[1], evidence.Position{}
	for _, end := range []string{"w", "e"} {
		edit.Wire = append(edit.Wire, &pb.PlanLink{A: uint32(w.id(end)), APort: "x", B: uint32(x.ID), BPort: end, Floor: 1})
	}
	w.Commit(w.Change(edit))
	for len(w.S) <= int(x.ID) {
		w.S, w.devices = append(w.S, &x), append(w.devices, &device{flows: map[string]*pb.Flow{}})
	}
	w.Commit(x.Boot())
	w.raise(w.linkAt("w", "x"), 0)
	w.raise(w.linkAt("e", "x"), 0)
	w.run(2)
	w.turnUnseen()
	w.want("w x e", trace.Delivered)
	w.devices[x.ID].deaf = true
	w.Commit(w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "x", Region: "west", Role: "core", Revoke: true}}}))
	w.watch(8)
}

func keyOf(seed uint32) keys.Private[keys.Switch] {
	return keys.FromSeed[keys.Switch](ident.Sum(binary.BigEndian.AppendUint32(nil, seed)))
}

// namesakes returns two keys that ask for the same name in labels.
func namesakes() [2]keys.Private[keys.Switch] {
	seen := map[rule.Waypoint]uint32{}
	for seed := uint32(0); ; seed++ {
		name := rule.Waypoint(binary.LittleEndian.Uint32(keyOf(seed).Public().Bytes())) % rule.MaxWaypoint
		if other, taken := seen[name]; taken {
			return [2]keys.Private[keys.Switch]{keyOf(other), keyOf(seed)}
		}
		seen[name] = seed
	}
}
