package ledger

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	ms      = time.Millisecond
	lost    = -1
	excused = -2
	untimed = -3
)

var (
	pair = &netfile.Network{
		Switches: []netfile.Switch{{Name: "a"}, {Name: "b"}},
		Links:    []netfile.Link{{A: "a", APort: "1", B: "b", BPort: "1", Cost: 5}},
	}
	prefix = netip.MustParsePrefix("10.0.0.0/8")
)

type signed struct {
	by          uint32
	at, receipt time.Duration
	says        *pb.Observation // nil for a boot
}

func up(cost uint32) *pb.Observation {
	end := func(sw uint32) *pb.End { return &pb.End{Switch: sw, Port: "1", Generation: 1, Boot: 1, N: 1} }
	statement, _ := (&pb.LinkStatement{Low: end(0), High: end(1), Cost: cost}).MarshalVT()
	return &pb.Observation{Kind: &pb.Observation_LinkUp{LinkUp: &pb.LinkUp{Statement: statement, Countersignature: make([]byte, keys.SignatureSize)}}}
}

func down() *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_PortDown{PortDown: &pb.PortDown{Port: "1", N: 2}}}
}

func flow(port string) *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_FlowSet{FlowSet: &pb.Flow{
		Match: &pb.Match{Prefix: evidence.PrefixBytes(prefix)}, Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: port}}},
	}}}
}

func event(at time.Duration, kind workload.Kind, sw, port string, cost uint32) workload.Event {
	return workload.Event{At: at, Kind: kind, Switch: sw, Port: port, Cost: cost, Prefix: prefix}
}

func TestSettle(t *testing.T) {
	cut := func(at time.Duration) workload.Event { return event(at, workload.LinkDown, "b", "1", 0) }
	mend := func(at time.Duration, cost uint32) workload.Event { return event(at, workload.LinkUp, "b", "1", cost) }
	add := func(at time.Duration, port string) workload.Event { return event(at, workload.FlowAdd, "a", port, 0) }
	power := func(at time.Duration, kind workload.Kind, sw string) workload.Event {
		return event(at, kind, sw, "", 0)
	}
	cleared := &pb.Observation{Kind: &pb.Observation_FlowsClear{FlowsClear: &pb.FlowsClear{}}}

	for name, c := range map[string]struct {
		events  []workload.Event
		reports []signed
		want    []time.Duration // each update's wait
	}{
		"each end reports a cut": {
			[]workload.Event{cut(10 * ms)},
			[]signed{{0, 11 * ms, 40 * ms, down()}, {1, 12 * ms, 50 * ms, down()}},
			[]time.Duration{30 * ms, 40 * ms},
		},
		"one end's report does not stand for the other's": {
			[]workload.Event{cut(10 * ms)},
			[]signed{{0, 11 * ms, 40 * ms, down()}},
			[]time.Duration{30 * ms, lost},
		},
		"a replaced update is timed to its replacement": {
			[]workload.Event{mend(10*ms, 7), mend(12*ms, 9)},
			[]signed{{0, 20 * ms, 60 * ms, up(9)}},
			[]time.Duration{50 * ms, 48 * ms},
		},
		"a late report of an older state does not carry a newer one": {
			[]workload.Event{mend(10*ms, 7), mend(12*ms, 9)},
			[]signed{{0, 20 * ms, 60 * ms, up(7)}, {0, 30 * ms, 90 * ms, up(9)}},
			[]time.Duration{50 * ms, 78 * ms},
		},
		"a change that is undone before it is signed needs no report": {
			[]workload.Event{add(10*ms, "2"), add(11*ms, "1"), add(5000*ms, "2")},
			[]signed{{0, 5001 * ms, 5030 * ms, flow("2")}},
			[]time.Duration{1 * ms, 0, 30 * ms},
		},
		"but it does if the change was signed after all": {
			[]workload.Event{add(10*ms, "2"), add(11*ms, "1")},
			[]signed{{0, 12 * ms, 40 * ms, flow("2")}},
			[]time.Duration{30 * ms, lost},
		},
		"two ends that die together are excused": {
			[]workload.Event{power(10*ms, workload.SwitchDown, "a"), power(10*ms, workload.SwitchDown, "b")},
			nil,
			[]time.Duration{excused},
		},
		"a report that outlives its switch is certified and not timed": {
			[]workload.Event{add(10*ms, "2"), power(15*ms, workload.SwitchDown, "a")},
			[]signed{{0, 11 * ms, Never, flow("2")}, {1, 16 * ms, 45 * ms, down()}},
			[]time.Duration{untimed, 30 * ms},
		},
		"a boot is done when the old flows are gone": {
			[]workload.Event{power(10*ms, workload.SwitchDown, "a"), power(20*ms, workload.SwitchUp, "a")},
			[]signed{{1, 11 * ms, 40 * ms, down()}, {0, 30 * ms, 60 * ms, nil}, {0, 70 * ms, 100 * ms, cleared}, {0, 80 * ms, 110 * ms, up(5)}},
			[]time.Duration{30 * ms, 80 * ms, 90 * ms},
		},
	} {
		t.Run(name, func(t *testing.T) {
			got := waits(t, c.events, c.reports, Boot{})
			if !slices.Equal(got, c.want) {
				t.Errorf("waits = %v, want %v", got, c.want)
			}
		})
	}
}

// waits returns each update's wait. The theft is in the log before every report from time 0 on.
func waits(t *testing.T, events []workload.Event, reports []signed, theft Boot) []time.Duration {
	t.Helper()
	key := keys.Generate[keys.Switch]()
	streams := make([][]Report, 2)
	for _, s := range append([]signed{{0, -9 * ms, -8 * ms, up(5)}, {0, -7 * ms, -6 * ms, flow("1")}}, reports...) {
		r := &pb.Report{Switch: s.by, Generation: 1, Boot: 1, Nonce: make([]byte, evidence.NonceSize)}
		if s.says != nil {
			r.Seq, r.Nonce, r.Observations = 1, nil, []*pb.Observation{s.says}
		}
		var before Boot
		if s.at > 0 {
			before = theft
		}
		streams[s.by] = append(streams[s.by], Report{evidence.SignReport(ident.Cluster{}, key, r), s.at, s.receipt, before})
	}
	books, err := Settle(pair, events, streams)
	if err != nil {
		t.Fatal(err)
	}
	var got []time.Duration
	for _, u := range books.Updates {
		switch {
		case u.Outcome == Lost:
			got = append(got, lost)
		case u.Outcome == Excused:
			got = append(got, excused)
		case u.Done == Never:
			got = append(got, untimed)
		default:
			got = append(got, u.Done-u.At)
		}
	}
	return got
}

// A link is cut, mended and cut again, and b says nothing of the second cut.
func TestARobbedSwitchNeedNotRepeatADownThatNoUpHasReplaced(t *testing.T) {
	events := []workload.Event{
		event(10*ms, workload.LinkDown, "b", "1", 0), event(100*ms, workload.LinkUp, "b", "1", 5), event(200*ms, workload.LinkDown, "b", "1", 0),
	}
	reports := []signed{{0, 11 * ms, 40 * ms, down()}, {1, 11 * ms, 40 * ms, down()}, {0, 101 * ms, 140 * ms, up(5)}, {0, 201 * ms, 240 * ms, down()}}
	for theft, want := range map[Boot]time.Duration{{Switch: 1, Number: 2}: 0, {Switch: 1, Number: 1}: lost, {Switch: 7, Number: 2}: lost, {}: lost} {
		if got := waits(t, events, reports, theft); len(got) != 5 || got[2] != 40*ms || got[4] != want {
			t.Errorf("after the theft %v, waits = %v", theft, got)
		}
	}
}
