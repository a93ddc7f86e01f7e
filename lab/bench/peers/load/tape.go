package load

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// linkPercent is the share of reports that are about links, as in the reference storm.
const linkPercent = 60

// report is a signed report. Hash is its stream's running hash after it.
type report struct {
	sw           ident.Switch
	seq          uint64
	raw          []byte
	digest, hash ident.Hash
}

// tape is the reports of one fleet's switches: a boot for each, and then one update at a time from
// a switch drawn at random. Every cluster is played the same tape from its start. Reports are signed
// before they are due, so the generator's cores are left for sending and checking.
type tape struct {
	plan     *plan.Plan
	keys     []keys.Private[keys.Switch]
	switches []ident.Switch
	random   *rand.Rand
	// links holds, by switch, the links of which it is the lower end. Only that end reports them.
	links    [][]uint32
	counters map[uint32]uint64

	reports []report
	// streams gives, by switch and sequence number, a place in reports.
	streams [][]int
}

func newTape(p *plan.Plan, secrets []keys.Private[keys.Switch], switches []ident.Switch) *tape {
	t := &tape{
		plan: p, keys: secrets, switches: switches, random: rand.New(rand.NewPCG(1, uint64(switches[0]))),
		links: make([][]uint32, p.NumSwitches()), counters: map[uint32]uint64{}, streams: make([][]int, p.NumSwitches()),
	}
	for id := range uint32(p.NumLinks()) {
		t.links[p.Link(id).A] = append(t.links[p.Link(id).A], id)
	}
	return t
}

// extend makes the tape at least that long.
func (t *tape) extend(length int) {
	first := len(t.reports)
	var drafts []*pb.Report
	for i := first; i < length; i++ {
		d := t.draft(i)
		drafts = append(drafts, d)
		t.reports = append(t.reports, report{sw: ident.Switch(d.Switch), seq: d.Seq})
		t.streams[d.Switch] = append(t.streams[d.Switch], i)
	}
	var signers sync.WaitGroup
	for w, workers := 0, runtime.GOMAXPROCS(0); w < workers; w++ {
		signers.Go(func() {
			for i := w; i < len(drafts); i += workers {
				t.sign(&t.reports[first+i], drafts[i])
			}
		})
	}
	signers.Wait()
	for i, d := range drafts {
		var before ident.Hash
		if d.Seq > 0 {
			before = t.reports[t.streams[d.Switch][d.Seq-1]].hash
		}
		t.reports[first+i].hash = evidence.Chain(before, t.reports[first+i].digest)
	}
}

func (t *tape) draft(i int) *pb.Report {
	if i < len(t.switches) {
		return &pb.Report{Switch: uint32(t.switches[i]), Generation: 1, Boot: 1, Nonce: make([]byte, evidence.NonceSize)}
	}
	sw := t.switches[t.random.IntN(len(t.switches))]
	r := &pb.Report{Switch: uint32(sw), Generation: 1, Boot: 1, Seq: uint64(len(t.streams[sw]))}
	if own := t.links[sw]; len(own) > 0 && t.random.IntN(100) < linkPercent {
		r.Observations = []*pb.Observation{t.flip(own[t.random.IntN(len(own))])}
	} else {
		r.Observations = []*pb.Observation{t.flow()}
	}
	return r
}

// flip brings a link up if it is down, and down if it is up.
func (t *tape) flip(id uint32) *pb.Observation {
	t.counters[id]++
	l, n := t.plan.Link(id), t.counters[id]
	if n%2 == 0 {
		return &pb.Observation{Kind: &pb.Observation_PortDown{PortDown: &pb.PortDown{Port: l.APort, N: n}}}
	}
	statement, _ := (&pb.LinkStatement{ // It never fails.
		Low:  &pb.End{Switch: uint32(l.A), Port: l.APort, Generation: 1, Boot: 1, N: n},
		High: &pb.End{Switch: uint32(l.B), Port: l.BPort, Generation: 1, Boot: 1, N: n},
		Cost: l.Floor,
	}).MarshalVT()
	return &pb.Observation{Kind: &pb.Observation_LinkUp{LinkUp: &pb.LinkUp{Statement: statement}}}
}

func (t *tape) flow() *pb.Observation {
	var address [4]byte
	binary.BigEndian.PutUint32(address[:], t.random.Uint32()<<8)
	return &pb.Observation{Kind: &pb.Observation_FlowSet{FlowSet: &pb.Flow{
		Priority: 100,
		Match:    &pb.Match{Prefix: evidence.PrefixBytes(netip.PrefixFrom(netip.AddrFrom4(address), 24))},
		Actions:  []*pb.Action{{Kind: &pb.Action_Output{Output: "1"}}},
	}}}
}

func (t *tape) sign(r *report, draft *pb.Report) {
	for _, o := range draft.Observations {
		if up := o.GetLinkUp(); up != nil {
			statement, _ := evidence.ParseStatement(up.Statement) // flip made it.
			up.Countersignature = evidence.Countersign(t.plan.Cluster(), t.keys[statement.High.Switch], up.Statement)
		}
	}
	r.raw = evidence.SignReport(t.plan.Cluster(), t.keys[r.sw], draft)
	r.digest = ident.Sum(r.raw[1+keys.SignatureSize:])
}
