package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	self = 1
	tick = 10 * time.Millisecond
)

// office is one controller's core under a made-up clock, with a notary in place of the cluster.
type office struct {
	testing.TB
	*notary.Notary
	core *delivery.Core
	now  time.Time
	// stale and unable are what the replica says, and carried and refusals what it will say next.
	stale bool
	// trailing has it take writes, though it is not fresh.
	trailing bool
	unable   []ident.Member
	carried  []replica.Carried
	refusals []replica.Refusal

	// These gather the core's output.
	submitted []*evidence.Entry
	events    []replica.Event
	offences  []delivery.Offence
	sent      map[delivery.Path][]*pb.HomeMessage
}

func newOffice(t testing.TB, switches int, links ...netfile.Link) *office {
	network := &netfile.Network{Links: links}
	for i := range switches {
		network.Switches = append(network.Switches, netfile.Switch{Name: fmt.Sprint("s", i), Region: "r", Role: netfile.Core})
	}
	o := &office{TB: t, now: time.Unix(1_800_000_000, 0)}
	o.Notary = notary.New(must.Get(bootstrap.New(network, bootstrap.Options{N: 7, Seed: 1})), o.now)
	o.restart()
	o.run(time.Second)
	return o
}

func (o *office) restart() {
	o.core = delivery.New(delivery.Config{Self: self, Key: o.Signer(self).Key, Shards: 2, Plan: o.Plan, Lineage: o.Lineage()})
	o.sent = map[delivery.Path][]*pb.HomeMessage{}
}

func (o *office) gather(act func(*delivery.Output)) {
	var out delivery.Output
	act(&out)
	o.submitted, o.events, o.offences = append(o.submitted, out.Submit...), append(o.events, out.Events...), append(o.offences, out.Offences...)
	for _, r := range out.Replies {
		o.sent[r.Path] = append(o.sent[r.Path], r.Message())
	}
}

// run lets time pass, with a block at each tick.
func (o *office) run(d time.Duration) {
	for end := o.now.Add(d); o.now.Before(end); {
		o.now = o.now.Add(tick)
		_, switches := o.Commit(o.now)
		e := o.Effects(switches, o.now.Add(time.Hour))
		if o.trailing {
			e.Status.FreshUntil = time.Time{}
		}
		if o.stale {
			e.Status.WritableUntil = time.Time{}
		}
		e.Status.Unable, e.Carried, e.Refusals, o.carried, o.refusals = o.unable, [][]replica.Carried{o.carried}, o.refusals, nil, nil
		o.core.Follow(e)
		for shard := range o.core.Shards() {
			o.gather(func(out *delivery.Output) { o.core.Advance(o.now, shard, out) })
		}
	}
}

// save has up to n of the submitted entries commit, oldest first, in one tick.
func (o *office) save(n int) {
	n = min(n, len(o.submitted))
	for _, e := range o.submitted[:n] {
		if err := o.Submit(e.Raw); err != nil {
			o.refusals = append(o.refusals, replica.Refusal{Entry: e, Err: err})
		}
	}
	o.submitted = o.submitted[n:]
	o.run(tick)
}

func pathOf(sw ident.Switch) delivery.Path { return delivery.Path{Way: sw} }

func (o *office) sendBy(sw ident.Switch, path delivery.Path, m *pb.SwitchMessage) {
	m.Epoch = max(m.Epoch, 1)
	o.gather(func(out *delivery.Output) { o.core.Receive(o.now, sw, path, m, out) })
}

func (o *office) send(sw ident.Switch, m *pb.SwitchMessage) { o.sendBy(sw, pathOf(sw), m) }

func (o *office) sign(signer, sw ident.Switch, boot, seq uint64) []byte {
	r := &pb.Report{Switch: uint32(sw), Generation: 1, Boot: boot, Seq: seq}
	if seq == 0 {
		r.Nonce = make([]byte, evidence.NonceSize)
	}
	return evidence.SignReport(o.Plan.Cluster(), o.Switches[signer], r)
}

// report sends a report of a switch's first boot.
func (o *office) report(sw ident.Switch, seq uint64, order ...uint32) {
	o.send(sw, &pb.SwitchMessage{Reports: [][]byte{o.sign(sw, sw, 1, seq)}, Order: order})
}

// retry sends a switch's first report as late.
func (o *office) retry(sw ident.Switch, order ...uint32) {
	o.send(sw, &pb.SwitchMessage{Reports: [][]byte{o.sign(sw, sw, 1, 0)}, Order: order, Late: true})
}

// heardBy returns what has been sent by a path since the last call.
func (o *office) heardBy(path delivery.Path) []*pb.HomeMessage {
	defer delete(o.sent, path)
	return o.sent[path]
}

func (o *office) heard(sw ident.Switch) []*pb.HomeMessage { return o.heardBy(pathOf(sw)) }

func (o *office) only(sw ident.Switch) *pb.HomeMessage {
	o.Helper()
	all := o.heard(sw)
	if len(all) != 1 {
		o.Fatalf("switch %d was sent %d messages, not one", sw, len(all))
	}
	return all[0]
}

func (o *office) wantNothing(sw ident.Switch) {
	o.Helper()
	if all := o.heard(sw); len(all) > 0 {
		o.Fatalf("switch %d was sent %v", sw, all)
	}
}

func (o *office) wantSubmitted(n int) {
	o.Helper()
	if len(o.submitted) != n {
		o.Fatalf("%d entries are submitted, not %d", len(o.submitted), n)
	}
}

func (o *office) facts(r *pb.SwitchRecord) receipt.Facts {
	c := must.Get(new(receipt.Cache).Verify(o.Ring.Lineage(), must.Get(receipt.Peek(r.Certificate))))
	return must.Get(receipt.Verify(c.Header.Root, ident.Switch(r.Switch), r.Scope, r.Proof))
}

func (o *office) wantReceipt(sw ident.Switch) *pb.HomeMessage {
	o.Helper()
	m := o.only(sw)
	if at := o.facts(must.Get(receipt.Unpack(o.Ring.Lineage(), m.Receipt))).Stream.Position; at != (evidence.Position{Boot: 1}) {
		o.Fatalf("the receipt is for %v, not for the boot", at)
	}
	return m
}
