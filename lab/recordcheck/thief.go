package main

import (
	"context"
	"errors"
	"iter"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// lootTable has the flows that only a thief reports.
const lootTable = 2

// Theft is a second agent with a switch's key. The span ends when the operators begin to replace that key.
type Theft struct {
	Span
	Switch int
	Gen    uint32
	// Clean is a version by which the true agent had settled under its new key.
	Clean uint64
	// Receipts has the thief's own.
	Receipts []Report
}

// thief claims that half of the ports have light, and reaches no neighbour.
type thief struct {
	agent.NopObserver
	*Theft
}

func loot(cookie uint64) *pb.Flow {
	f := flow(int(cookie%slots), cookie)
	f.Table = lootTable
	return f
}

func (t thief) Ports() (ports []agent.Port) {
	for _, i := range rec.LinksAt[t.Switch] {
		ports = append(ports, agent.Port{Name: port(i), Light: i%2 == 0, Cost: 5001, CostSet: time.Now()})
	}
	return ports
}
func (t thief) Flows() iter.Seq[*pb.Flow] { return slices.Values([]*pb.Flow{loot(1)}) }
func (t thief) Send(string, []byte)       {}
func (t thief) Signed(at agent.Position, _ []byte) {
	add(&rec.Signed, Report{Switch: t.Switch, Pos: Pos{at.Boot, at.Seq}, At: now()})
}
func (t thief) Saved(r agent.Receipt) {
	add(&t.Receipts, Report{t.Switch, Pos{r.Position.Boot, r.Position.Seq}, now(), r.Version, r.Root})
}

// steal runs a thief beside the true agent, has the key replaced, and leaves the thief running for a while after that.
func (n *nemesis) steal(hold time.Duration) {
	busy.Lock()
	defer busy.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	d := pick(n.Rand, devices...)
	look := func() (s *client.Switch, asOf client.AsOf) {
		await("a look at the robbed switch", func() (err error) {
			s, asOf, err = n.desk.Switch(ctx, sw(d.id), client.Linearizable())
			return err
		})
		return s, asOf
	}
	settle := func() {
		await("the robbed switch settles", func() error {
			if !d.agent.Status().Settled {
				return errors.New(d.last)
			}
			return nil
		})
	}
	settle()
	before, _ := look()
	t := &Theft{Span: Span{now(), never}, Switch: d.id, Gen: before.KeyGeneration, Clean: math.MaxUint64}
	add(&rec.Thefts, t)
	logf("   s%d is robbed of key %d", d.id, t.Gen)
	d.robbed.Store(true)
	a := get(agent.New(agent.Config{
		Key: get(agent.ParseKey(d.key)), Trust: d.trust.Load(), Driver: thief{Theft: t}, Observer: thief{Theft: t},
		KeepAlive: agent.LightOnly, Dial: dialFrom(netip.AddrFrom4([4]byte{10, 8, 0, 99})),
	}))
	go func() { _ = a.Run(ctx) }()
	go func() {
		for cookie := uint64(2); ctx.Err() == nil; cookie++ {
			_ = a.SetFlow(loot(cookie), 0)
			time.Sleep(50 * time.Millisecond)
		}
	}()
	time.Sleep(contestWithin + time.Second + hold/2)
	t.Ended = now()
	if n.IntN(2) == 0 {
		_ = change("revoke", "--revoke "+sw(d.id))
	}
	await("a new key", func() error { return rekeySwitch(d) })
	d.robbed.Store(false)
	settle()
	_, asOf := look()
	t.Clean = asOf.Version
	time.Sleep(time.Second)
	n.desk.ask(ctx, n.Rand, &Read{Kind: "all flows"})
}

// contestWithin counts from the thief's first receipt.
const contestWithin = 5 * time.Second

// robbed says whether a thief may have spoken for a switch in an answer.
func (v *verdict) robbed(at int, a *Read) bool {
	return slices.ContainsFunc(v.Thefts, func(t *Theft) bool {
		return t.Switch == at && a.Ended > t.Began && (a.Version < t.Clean || !v.binds(t.Clean, v.era(a.Version)))
	})
}

// mayBeErased says whether a thief may have deleted a flow, or taken a link down.
func (v *verdict) mayBeErased(object int, a *Read) bool {
	if object < len(v.Links) {
		return v.robbed(v.Links[object].Ends[0], a) || v.robbed(v.Links[object].Ends[1], a)
	}
	return v.robbed((object-len(v.Links))/slots, a)
}

func (v *verdict) thefts() {
	contested := map[*Theft]uint64{}
	for _, a := range v.answers {
		if len(a.Flows) > 0 {
			v.expect("P228 a thief's flows show only at its switch, until that has a new key", !slices.ContainsFunc(a.Loot, func(at int) bool { return !v.robbed(at, a) }), "%v has them at %v", a, a.Loot)
		}
		for at, s := range a.Switches {
			stolen := false
			for _, t := range v.Thefts {
				if t.Switch != at || a.Ended < t.Began {
					continue
				}
				if s.Gen == t.Gen {
					if stolen = true; s.Contested && contested[t] == 0 {
						contested[t] = a.Version
					}
					due := len(t.Receipts) > 0 && v.vouched(a) && a.Began > t.Receipts[0].At+contestWithin && a.Ended < t.Ended
					if due || contested[t] != 0 && v.binds(contested[t], v.era(a.Version)) {
						v.expect("P87 a key with two holders is contested until it is replaced", s.Contested || s.Revoked, "%v has s%d as %+v", a, at, s)
					}
				}
				if n := len(t.Receipts); n > 0 && (s.Gen > t.Gen || s.Gen == t.Gen && s.Revoked) {
					v.expect("P24 P171 a replaced or revoked key saves nothing", !a.Streams[at].less(t.Receipts[n-1].Pos), "%v has s%d at %v, and the thief has %+v", a, at, a.Streams[at], t.Receipts[n-1])
				}
			}
			v.expect("P87 only a stolen key is contested", stolen || !s.Contested, "%v has s%d as %+v", a, at, s)
		}
	}
}
