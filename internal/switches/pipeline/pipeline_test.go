package pipeline

import (
	"bytes"
	"encoding/gob"
	"flag"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

var (
	seeds     = flag.Uint64("seeds", 100, "how many random states each property is tried on")
	firstSeed = flag.Uint64("seed", 0, "the first of their seeds")
)

func forRandomStates(t *testing.T, try func(d *dice, sw Switch, p Program) error) {
	t.Helper()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		d := newDice(seed)
		sw := d.state()
		if err := try(d, sw, must.Get(Compile(sw))); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func valueAndMask(f openflow.Field) (value, mask []byte) {
	const experimenterClass, experimenterSize = 0xffff, 4
	if value = f.Data; f.ID>>7 == experimenterClass {
		value = value[experimenterSize:]
	}
	if f.Masked {
		return value[:len(value)/2], value[len(value)/2:]
	}
	return value, bytes.Repeat([]byte{0xff}, len(value))
}

// overlap says no only if the matches differ in a bit of one field, so it knows of no field that depends on another.
func overlap(a, b openflow.Match) bool {
	for _, f := range a {
		if g, both := b.Find(f.ID); both {
			fValue, fMask := valueAndMask(f)
			gValue, gMask := valueAndMask(g)
			for i := range fValue {
				if (fValue[i]^gValue[i])&fMask[i]&gMask[i] != 0 {
					return false
				}
			}
		}
	}
	return true
}

func TestATablesMatchesAreDisjoint(t *testing.T) {
	var used [len(Stages)]int
	forRandomStates(t, func(_ *dice, _ Switch, p Program) error {
		var tables [len(Stages)][]openflow.Match
		for _, f := range p.Flows {
			for _, other := range tables[f.Table] {
				if overlap(f.Match, other) {
					return fmt.Errorf("in %v, %v overlaps %v", Stage(f.Table), f.Match, other)
				}
			}
			tables[f.Table] = append(tables[f.Table], f.Match)
			used[f.Table]++
		}
		return nil
	})
	if i := slices.Index(used[:], 0); i >= 0 {
		t.Errorf("no state had a flow in %v", Stage(i))
	}
}

func TestEveryFlowIsAPermitThatNoLookUpReturnsTo(t *testing.T) {
	forRandomStates(t, func(_ *dice, _ Switch, p Program) error {
		for _, f := range p.Flows {
			if len(f.Actions) == 0 || f.Priority != 0 || f.Goto != 0 {
				return fmt.Errorf("%v is no plain permit", f)
			}
			body := f.Actions[:len(f.Actions)-1]
			if Stage(f.Table) == Backup && f.Actions[len(body)].Equal(openflow.Exit()) {
				body = body[:len(body)-1]
			}
			for _, a := range body {
				if table, looksUp := a.Table(); looksUp && Stage(table) != Backup {
					return fmt.Errorf("%v goes on after a look-up", f)
				}
			}
		}
		return nil
	})
}

func TestTheProgramDependsOnTheStateAlone(t *testing.T) {
	forRandomStates(t, func(_ *dice, sw Switch, p Program) error {
		if !reflect.DeepEqual(p, must.Get(Compile(sw))) {
			return fmt.Errorf("two programs differ")
		}
		return nil
	})
}

// The narrowest claim is found here by trying them all.
func TestAPacketGoesToItsNarrowestClaimOrNowhere(t *testing.T) {
	taken, leftOut := 0, 0
	forRandomStates(t, func(d *dice, sw Switch, p Program) error {
		all, carried := slices.Clone(sw.Table.Nested), map[segment.Claim]uint32{}
		for i := range sw.Table.Rules {
			if r := &sw.Table.Rules[i]; r.Ingress != nil {
				if all = append(all, IDOf(r).Claim); !slices.ContainsFunc(p.Refused, func(f Refusal) bool { return f.Rule == r }) {
					carried[IDOf(r).Claim] = r.Service
				}
			}
		}
		for range 50 {
			a := d.address()
			packet := segment.Claim{Circuit: segment.Circuit{Port: "p0", VLAN: oneOf[segment.VLAN](d, 0, 100)}, Payload: segment.Payload{Prefix: netip.PrefixFrom(a, a.BitLen())}}
			var narrowest *segment.Claim
			var want, got []uint32
			for _, c := range all {
				if (c == packet || c.Covers(packet)) && (narrowest == nil || narrowest.Covers(c)) {
					narrowest = &c
				}
			}
			if narrowest != nil && carried[*narrowest] != 0 {
				want, taken = append(want, carried[*narrowest]), taken+1
			} else if narrowest != nil {
				leftOut++
			}
			fields := append(openflow.BoundFor(packet.Payload.Prefix), from(sw.Ports["p0"].Number), openflow.InVLAN(uint16(packet.Circuit.VLAN)))
			for _, f := range p.Flows {
				if Stage(f.Table) == Claim && overlap(f.Match, fields) {
					got = append(got, uint32(f.Cookie))
				}
			}
			if !slices.Equal(got, want) {
				return fmt.Errorf("%v goes to the services %v, not %v", packet, got, want)
			}
		}
		return nil
	})
	if taken == 0 || leftOut == 0 {
		t.Errorf("%d packets had a service, and %d a claim with no rule", taken, leftOut)
	}
}

func TestARepairReplacesOneFlow(t *testing.T) {
	forRandomStates(t, func(d *dice, sw Switch, _ Program) error {
		sw.Kernel = false
		c := must.Get(NewCompiler(sw))
		for _, r := range sw.Table.Rules {
			before, err := c.RuleFlows(&r)
			if err != nil || r.Send == nil {
				continue
			}
			r.Send = &segment.Send{Leg: r.Send.Leg, Class: r.Send.Class + 1, Hops: d.hops()}
			after, last := must.Get(c.RuleFlows(&r)), len(before)-1
			if !slices.EqualFunc(before[:last], after[:last], openflow.Flow.Equal) || before[last].Key() != after[last].Key() || before[last].Equal(after[last]) {
				return fmt.Errorf("a repair makes %v of %v", after, before)
			}
		}
		return nil
	})
}

func TestHeadersHoldAnyHopsWithinTheLinksMTU(t *testing.T) {
	d := newDice(1)
	for _, limit := range []struct{ size, room, headers int }{{segment.MaxLegSize, legRoom, 1 + legWrappers}, {segment.MaxBackupSize, labelRoom, 1 + backupWrappers}} {
		most := 0
		for range 20_000 {
			var hops segment.Hops
			var want, got string
			for hop := d.adjacency(); hops.Size()+hop.Size() <= limit.size; hop = d.adjacency() {
				hops, want = append(hops, hop), fmt.Sprintf("%s%0*x", want, hop.Size(), codeOf(hop))
			}
			headers := pack(hops, limit.room)
			for _, h := range slices.Backward(headers) {
				got += fmt.Sprintf("%08x%08x%08x%08x", h.words[3], h.words[2], h.words[1], h.words[0])[wrapperRoom-h.nibbles:]
			}
			if most = max(most, len(headers)); got != want || headers[0].nibbles > limit.room {
				t.Fatalf("the headers of %v hold %s, not %s", hops, got, want)
			}
		}
		if most != limit.headers {
			t.Errorf("hops of the size %d took up to %d headers, and the MTU has room for %d", limit.size, most, limit.headers)
		}
	}
	if LinkMTU != 1678 {
		t.Errorf("the manual does not say that links need an MTU of %d", LinkMTU)
	}
}

// edge returns a switch with services for scattered prefixes on one circuit.
func edge(services int) Switch {
	d := newDice(1)
	sw := Switch{Ports: map[string]Port{"p": {Number: d.port()}}}
	for i := range services {
		sw.serve(0, netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(d.Uint32()), byte(i >> 8), byte(i)}), 24))
	}
	return sw
}

func (sw *Switch) serve(vlan segment.VLAN, prefix netip.Prefix) {
	n := uint32(len(sw.Table.Rules) + 1)
	sw.Table.Rules = append(sw.Table.Rules, segment.Rule{
		Service: n, Payload: segment.Payload{Prefix: prefix}, Ingress: &segment.Circuit{Port: "p", VLAN: vlan},
		Send: &segment.Send{Leg: segment.Leg{Service: n, Tag: uint64(n)}, Hops: slices.Repeat(segment.Hops{3, 20}, 6)},
	})
}

func TestOnlyTheDearestClaimIsRefusedBeyondTheBound(t *testing.T) {
	sw := edge(5000)
	sw.serve(0, netip.MustParsePrefix("0.0.0.0/0"))
	sw.serve(7, netip.MustParsePrefix("::/0"))
	if p := must.Get(Compile(sw)); len(p.Refused) > 0 {
		t.Fatal(p.Refused[0].Cause)
	}
	for i := range 600 {
		host := netip.PrefixFrom(netip.AddrFrom16([16]byte{byte(i), byte(i >> 8)}), 128)
		sw.Table.Nested = append(sw.Table.Nested, segment.Claim{Circuit: segment.Circuit{Port: "p", VLAN: 7}, Payload: segment.Payload{Prefix: host}})
	}
	p := must.Get(Compile(sw))
	if len(p.Refused) != 1 || p.Refused[0].Rule.Ingress.VLAN != 7 || len(p.Flows) > MaxClaimFlows+2*len(sw.Table.Rules)+len(fixedFlows) {
		t.Errorf("%d flows, and these refusals: %v", len(p.Flows), p.Refused)
	}
}

func TestAPortHasOneRoleAndANumberThatNoStrangerGets(t *testing.T) {
	for want, sw := range map[string]Switch{
		"not from 32768":  {Ports: map[string]Port{"p": {Number: 7}}},
		"the same number": {Ports: map[string]Port{"p": {Number: FirstPort}}, Links: map[string]Link{"l": {Number: FirstPort}}},
		"an ingress filter and the waypoint's filter": {Handover: Port{Screen: Filter{Port: FirstPort}}, Waypoint: Waypoint{Filter: Filter{Port: FirstPort}}},
	} {
		if _, err := Compile(sw); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestTicketsStayAndAreNeverShared(t *testing.T) {
	forRandomStates(t, func(d *dice, sw Switch, _ Program) error {
		var stored bytes.Buffer
		var old Tickets
		must.Pass(t, gob.NewEncoder(&stored).Encode(sw.Tickets))
		must.Pass(t, gob.NewDecoder(&stored).Decode(&old))
		next, fresh := old.For(append(sw.Table.Rules[d.IntN(len(sw.Table.Rules)+1):], some(d, 20, d.rule)...))
		holders, tenants := map[Ticket]Visit{}, map[uint16]Tenancy{}
		for _, all := range []map[Visit]Ticket{sw.Tickets.Held, next.Held} {
			for v, ticket := range all {
				holder, held := holders[ticket]
				tenant, known := tenants[ticket.Zone]
				if before, had := sw.Tickets.Held[v]; had && before != ticket || held && holder != v || known && tenant != v.Tenancy {
					return fmt.Errorf("%v got %v, which is another's, or not the one it had", v, ticket)
				}
				holders[ticket], tenants[ticket.Zone] = v, v.Tenancy
			}
		}
		for tenancy, latest := range next.Latest {
			if _, had := old.Latest[tenancy]; had == slices.Contains(fresh, latest.Zone) {
				return fmt.Errorf("the zone %d is wrongly flushed, or wrongly kept", latest.Zone)
			}
		}
		return nil
	})
}

func TestTheFirstTenantsAtAWaypointGetVLANs(t *testing.T) {
	sw := edge(maxVLAN + 1)
	sw.Waypoint = Waypoint{ToAppliance: LastPort, FromAppliance: LastPort}
	for i := range sw.Table.Rules {
		sw.Table.Rules[i].Filter = &segment.Inspection{Tenant: [16]byte{byte(i), byte(i >> 8)}}
	}
	sw.Tickets, _ = sw.Tickets.For(sw.Table.Rules)
	zones := map[uint16]bool{}
	for ticket := range maps.Values(sw.Tickets.Held) {
		zones[ticket.Zone] = true
	}
	if p := must.Get(Compile(sw)); len(zones) != maxVLAN+1 || len(p.Refused) != 1 || p.Refused[0].Rule != &sw.Table.Rules[maxVLAN] {
		t.Errorf("%d zones, and these refusals: %v", len(zones), p.Refused)
	}
}

// The count has come round, to just before the VLANs of the first tenants.
func TestNoTenantGetsTheVLANThatAnotherHasJustHad(t *testing.T) {
	rules := edge(4).Table.Rules
	for i := range rules {
		rules[i].Filter = &segment.Inspection{Tenant: [16]byte{byte(i)}}
	}
	first, _ := Tickets{}.For(rules[:2])
	first.LastWaypoint = maxVLAN
	left, _ := first.For(nil)
	for name, tickets := range map[string]Tickets{"they have left": left, "a reboot": {LastWaypoint: maxVLAN, Resting: first.Used()}} {
		next, _ := tickets.For(rules[2:])
		for _, ticket := range next.Latest {
			if vlan, has := ticket.VLAN(); has && vlan <= 2 {
				t.Errorf("after %s, another gets the VLAN %d", name, vlan)
			}
		}
	}
}

func BenchmarkCompile5000Rules(b *testing.B) {
	sw := edge(5000)
	for b.Loop() {
		must.Get(Compile(sw))
	}
}

func BenchmarkNewCompiler5000Rules(b *testing.B) {
	sw := edge(5000)
	for b.Loop() {
		must.Get(NewCompiler(sw))
	}
}

func BenchmarkRepair(b *testing.B) {
	sw := edge(5000)
	c := must.Get(NewCompiler(sw))
	for b.Loop() {
		must.Get(c.RuleFlows(&sw.Table.Rules[0]))
	}
}

func TestTheManualNamesEveryStage(t *testing.T) {
	page := string(must.Get(os.ReadFile("../../../docs/reference/pipeline.md")))
	for table, s := range Stages {
		if row := fmt.Sprintf("| %d | %s | %s |", table, s.Name, s.Job); !strings.Contains(page, row) {
			t.Errorf("the manual needs the row %s", row)
		}
	}
}
