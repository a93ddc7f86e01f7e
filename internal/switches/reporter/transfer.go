package reporter

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// askAgainAfter is how long a transfer first waits for a page once all the homes have been asked. It doubles.
	askAgainAfter, askAgainLimit = time.Second, 15 * time.Second
	// A page is arriving until its bytes pause for arrivalGap. Meanwhile nobody else is asked for it, unless that takes
	// trickleFor, which doubles: a liar may trickle for ever.
	arrivalGap, trickleFor = time.Second, 4 * time.Second
	// After datagramAsks a page is asked for by a stream, as a narrow line may lose some of every burst.
	datagramAsks = 2
)

// transfer reads the switch's certified ports, or its flows, page by page.
type transfer struct {
	// scope names the page that comes next. It is nil between transfers.
	scope *pb.RecordScope
	// base is the oldest version that will do. It is zero until the first page is asked for.
	base stamp
	// The page has been asked for so many times, the last at askedAt, and is to be again at askAt.
	asks           int
	askedAt, askAt time.Time
	// failed says that an earlier page had to be asked for again.
	failed bool
	// sources are those that have been asked by a stream.
	sources map[ident.Member]source
}

// source is a controller's part in a transfer.
type source struct {
	// askedAt is when it was asked for the present page, or zero. arrivingUntil is when its bytes will have paused for too long.
	askedAt, arrivingUntil time.Time
	// took is its time for the last page that it was asked for.
	took time.Duration
}

func (t *transfer) active() bool { return t.scope != nil }

// wants reports whether a record holds the page that comes next.
func (t *transfer) wants(scope *pb.RecordScope, at stamp) bool {
	if !t.active() || t.base == (stamp{}) || at.before(t.base) {
		return false
	}
	flows := scope.GetFlows()
	return proto.Equal(scope.GetPorts(), t.scope.Ports) &&
		(flows == nil) == (t.scope.Flows == nil) && bytes.Equal(flows.GetFrom(), t.scope.Flows.GetFrom())
}

// Arriving says that bytes of a message have just come by a controller's stream.
func (m *Machine) Arriving(now time.Time, from ident.Member) {
	for _, t := range []*transfer{&m.survey.portPages, &m.survey.flowPages} {
		if s, asked := t.sources[from]; asked {
			s.arrivingUntil = now.Add(arrivalGap)
			t.sources[from] = s
		}
	}
}

// dueAt returns when to ask for the page.
func (t *transfer) dueAt() time.Time {
	at := t.askAt
	for _, s := range t.sources {
		if !s.askedAt.IsZero() && s.arrivingUntil.After(at) {
			at = s.arrivingUntil
		}
	}
	return latest(t.askAt, earliest(at, t.askedAt.Add(doubled(trickleFor/2, t.asks, askAgainLimit))))
}

// tickTransfer asks for a page if that is due. A small one is asked of the carrier and then of all, or of all at once if there is
// haste. Copies of a large one would fill a slow line, so that is asked of one controller at a time.
// Where datagrams are known to fail on some way, a small page is first asked for as a large one is: a controller whose short
// answers arrive may still lose it. The second ask goes to all, in case that controller lies.
func (u *uplink) tickTransfer(t *transfer, large, haste bool) {
	if !t.active() || !u.due(t.dueAt()) {
		return
	}
	c := u.courier
	t.base = cmp.Or(t.base, u.stream.newest)
	q, quickAsks := &pb.RecordQuery{MinVersion: t.base.version, Scope: t.scope}, 1
	doubtsDatagrams := t.asks >= datagramAsks || t.asks == 0 && c.needsStreams()
	if large || doubtsDatagrams && c.reachesHonest() && !u.strained() {
		u.relaying.ask(q)
		u.askSource(t, q)
		quickAsks = c.homes - 1
	} else if u.ask(q, t.asks > 0 || t.failed || haste); t.failed || haste {
		quickAsks = 0
	}
	if t.askAt = u.now.Add(RetryAfter + c.streamTrips()); t.asks >= quickAsks {
		t.askAt = u.after(doubled(askAgainAfter, t.asks-quickAsks, askAgainLimit))
	}
	t.asks, t.askedAt = t.asks+1, u.now
}

// askSource asks the quickest controller that has yet to be asked for the page, or else the one that was asked longest ago.
// One whose bytes are arriving is not asked.
func (u *uplink) askSource(t *transfer, q *pb.RecordQuery) {
	ids := slices.DeleteFunc(u.courier.informants(u.now), func(id ident.Member) bool { return u.now.Before(t.sources[id].arrivingUntil) })
	if len(ids) == 0 {
		return
	}
	id := slices.MinFunc(ids, func(a, b ident.Member) int {
		x, y := t.sources[a], t.sources[b]
		return cmp.Or(x.askedAt.Compare(y.askedAt), cmp.Compare(cmp.Or(x.took, RetryAfter), cmp.Or(y.took, RetryAfter)))
	})
	if t.sources == nil {
		t.sources = map[ident.Member]source{}
	}
	t.sources[id] = source{askedAt: u.now}
	message := u.outbox.to(id, true, 0)
	message.Queries = append(message.Queries, q)
}

// turn goes on to the next page, or with none ends the transfer. From has given the last.
func (t *transfer) turn(now time.Time, from ident.Member, next *pb.RecordScope) {
	if next == nil {
		*t = transfer{}
		return
	}
	for id, s := range t.sources {
		switch took := now.Sub(s.askedAt) + 1; {
		case s.askedAt.IsZero():
		case id == from:
			t.sources[id] = source{took: took}
		default: // It would have taken longer.
			t.sources[id] = source{took: 2 * took, arrivingUntil: s.arrivingUntil}
		}
	}
	t.scope, t.askAt, t.asks, t.failed = next, now, 0, t.failed || t.asks > 1
}
