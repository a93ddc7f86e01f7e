package trial

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
)

var (
	rounds = flag.Int("rounds", 2*len(pipeline.Stages), "how often flows are lost at random")
	seed   = flag.Uint64("seed", 1, "the seed that says which")
)

// A leak is a defect that is planted in a switch's flows. It does no harm until a flow is lost.
type leak func(*node, []openflow.Flow) []openflow.Flow

// above puts flows above a fall-back.
func above(flows []openflow.Flow, fallBack openflow.Flow) []openflow.Flow {
	for i := range flows {
		flows[i].Priority = 1
	}
	return append(flows, fallBack)
}

// rankedPrefixes has a wide prefix take whatever no other flow does.
func rankedPrefixes(s *node, flows []openflow.Flow) []openflow.Flow {
	i := slices.IndexFunc(flows, func(f openflow.Flow) bool {
		return pipeline.Stage(f.Table) == pipeline.Claim && uint32(f.Cookie) == wide.number
	})
	if i < 0 || s.name != "a" {
		return flows
	}
	whole := flows[i]
	whole.Match = whole.Match.Without(openflow.IPv4Dst)
	return above(flows, whole)
}

// failingOpen takes a packet that cannot be handed to the filter for one that has come back.
func failingOpen(s *node, flows []openflow.Flow) []openflow.Flow {
	return above(flows, openflow.Flow{Table: uint8(pipeline.Inspect), Actions: []openflow.Action{
		openflow.InPortBits.Load(uint64(s.Waypoint.Filter.Port)), openflow.Resubmit(uint8(pipeline.Admit)),
	}})
}

// lose takes away links, flows, groups and meters at random while the probes are sent, and returns their journeys after that.
// Most losses fall on one stage, so that packets get far enough to meet them.
func (n *network) lose(dice *rand.Rand, stage pipeline.Stage, probes []probe, planted leak) []*journey {
	elsewhere := []float64{0, 0.003, 0.03}[dice.IntN(3)]
	programs, lostGroups, lostMeters := map[*node]pipeline.Program{}, map[*node]bool{}, map[*node]bool{}
	for _, name := range slices.Sorted(maps.Keys(n.switches)) {
		s := n.switches[name]
		for _, neighbour := range slices.Sorted(maps.Keys(s.towards)) {
			health := pipeline.Watched
			if neighbour != "x" && name != "x" && dice.IntN(4) == 0 {
				health = pipeline.Down
			}
			s.alter(neighbour, func(l *pipeline.Link) { l.Health = health })
		}
		p, err := s.compile()
		n.check(err)
		if planted != nil {
			p.Flows = planted(s, p.Flows)
		}
		p.Flows = slices.DeleteFunc(p.Flows, func(f openflow.Flow) bool {
			return dice.Float64() < elsewhere || f.Table == uint8(stage) && dice.IntN(4) == 0
		})
		programs[s], lostGroups[s], lostMeters[s] = p, dice.IntN(20) == 0, dice.IntN(20) == 0
	}
	n.send(probes...)
	n.each(func(s *node) error {
		err := s.install(n.Context(), programs[s])
		if err == nil && lostGroups[s] {
			err = s.conn.Apply(nil, openflow.NoGroup(openflow.AllGroups))
		}
		if err == nil && lostMeters[s] {
			err = s.conn.ChangeMeters(openflow.MeterChange{Meter: programs[s].Meters[0], Command: openflow.DeleteMeter})
		}
		return err
	})
	journeys := n.send(slices.Concat(probes, probes)...)
	time.Sleep(linger)
	return journeys
}

func TestLosingFlowsOnlyLosesPackets(t *testing.T) {
	n := newNetwork(t)
	n.reset()
	const long = "a x a x a x a x a b fw* d e"
	handedOver := service{number: 7, from: end{"a.uplink", 0}, to: end{"e.uplink", 0}, prefix: red.prefix, way: usualWay}
	sharing := service{number: 8, from: end{"a.shared", 0}, to: end{"e.red", 8}, prefix: red.prefix, way: "a b+ fw* d e"}
	n.add(red, red6.by(long), blue.by(long), line, subLine, wide, handedOver, sharing)
	n.protectAll()
	n.operate("fw", "filter", tracking...)
	n.operate("a", "filter", pass, passWrapped, "priority=9,udp,tp_dst=25,actions=drop")
	// The operator's bridges send on all that they get, so whatever falls to them shows.
	n.operate("a", "br0", "in_port=1,actions=output:2", "priority=0,actions=output:1")
	n.operate("e", "br0", "actions=output:1")
	n.operate("x", "br0", "actions=output:1")
	own, mail := web.Frame().Tagged(sharedVLAN), outside.To("10.2.0.2", 25).Frame()
	probes := append(everyKind(), wide.carries(outside.To("10.9.0.2", 23).Frame()), handedOver.carries(web.Frame()), sharing.carries(web.Frame()),
		red.drops(mail), handedOver.drops(mail), handedOver.drops(telnet.Frame()), sharing.drops(telnet.Frame()), probe{"a.shared", own, "a.uplink", own})
	n.apply()
	n.expect(probes...)

	dice := rand.New(rand.NewPCG(*seed, 0))
	var journeys []*journey
	for round := range *rounds {
		journeys = append(journeys, n.lose(dice, pipeline.Stage(round%len(pipeline.Stages)), probes, nil)...)
		if strays := n.takeStrays(); len(strays) > 0 {
			t.Fatalf("seed %d, round %d: %d stray frames, such as: %s", *seed, round, len(strays), strays[0])
		}
	}
	n.apply()
	n.expect(probes...)
	due := len(slices.DeleteFunc(slices.Clone(journeys), func(j *journey) bool { return j.to == "" }))
	t.Logf("in %d rounds, %d frames were sent; %d of %d lawful ones arrived", *rounds, len(journeys), n.arrived(journeys...), due)
	if n.arrived(journeys...) == due {
		t.Error("nothing was lost")
	}

	for stage, planted := range map[pipeline.Stage]leak{pipeline.Claim: rankedPrefixes, pipeline.Inspect: failingOpen} {
		const patience = 200
		dice, round := rand.New(rand.NewPCG(*seed, 0)), 0
		for ; len(n.takeStrays()) == 0; round++ {
			if n.lose(dice, stage, probes, planted); round == patience {
				t.Fatalf("the trial does not find the leak in %v", stage)
			}
		}
		t.Logf("the leak in %v showed in round %d", stage, round)
		// Frames that are still on their way must not pass for the next leak's.
		n.apply()
		n.reach(probes...)
		n.takeStrays()
	}
}
