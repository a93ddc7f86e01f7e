// Package poll answers the switches that reach a controller only through their neighbours. See package relay for their side.
//
// A poll is answered from the latest version, and leaves nothing behind but its reports. Nothing in it is acted on
// before its signature is checked, so whoever carried it can neither take a report's place nor get the switch blamed.
// The work is charged to the carrier, which is blamed for nothing, since it cannot check what it hands on.
package poll

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A carrier may cause carrierRate of evidence.Work a second, and all of them together deskRate, a fifth of a core.
// Either may be spent a second ahead. Polls beyond that are dropped unread.
const carrierRate, deskRate = 25_000, 200_000

// Once the desk has spent half of its allowance, a carrier pays up to maxPrice times a poll's work, the more the less
// is left. So those that flood are held to equal shares, and leave room for those that ask little.
const maxPrice = 64

// lately is how long a switch counts as relayed after a poll.
const lately = time.Minute

// Config is what a Desk needs.
type Config struct {
	Ring *versions.Ring
	Log  *slog.Logger
	// Submit passes on an entry that its switch has signed a poll for.
	Submit func(*evidence.Entry) bool
	// Decision returns a switch's newest decision if that is recent and after a version, or else nil.
	Decision func(now time.Time, sw ident.Switch, after uint64) *pb.Decision
}

// Desk is where a controller takes polls. It is safe for concurrent use.
type Desk struct {
	config Config
	all    *rate.Limiter

	mu sync.Mutex
	// paidUntil is when each carrier will have its whole allowance again.
	paidUntil map[ident.Switch]time.Time
	// polledAt is when each switch was last served.
	polledAt map[ident.Switch]time.Time
}

// NewDesk returns a Desk.
func NewDesk(config Config) *Desk {
	return &Desk{
		config: config, all: rate.NewLimiter(deskRate, deskRate),
		paidUntil: map[ident.Switch]time.Time{}, polledAt: map[ident.Switch]time.Time{},
	}
}

// Relayed counts the switches whose polls have been served within the last minute.
func (d *Desk) Relayed(now time.Time) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.polledAt, func(_ ident.Switch, at time.Time) bool { return now.Sub(at) > lately })
	return len(d.polledAt)
}

// Answer serves a poll that a carrier has handed on. It returns nil for one that is false, that there is no room
// for, or that comes while the controller is stale.
func (d *Desk) Answer(now time.Time, carrier ident.Switch, parcel *pb.RelayParcel) *pb.RelayParcel {
	v := d.config.Ring.Latest()
	fresh, _ := d.config.Ring.Fresh()
	if !fresh || v == nil || !d.hasRoom(now, carrier) {
		return nil
	}
	if len(parcel.GetPath()) > receipt.MaxRelayHops || len(parcel.GetContent()) > receipt.MaxPoll {
		return nil
	}
	a := answer{Version: v, work: MessageWork + evidence.SignatureWork + evidence.Work(len(parcel.GetContent())/256)}
	defer func() { d.charge(now, carrier, min(a.work, carrierRate)) }()
	poll, ok := a.open(parcel.GetContent())
	if !ok {
		return nil
	}
	if d.begins(now, a.sw) {
		d.config.Log.Warn("a switch reaches the controllers only through its neighbours", "switch", v.View.Plan().Switch(a.sw).Name)
	}

	// The lineage is read after the version, so that it reaches the version's epoch.
	if news := (&pb.EpochNews{Changes: d.config.Ring.News(poll.Epoch)}); len(news.Changes) > 0 {
		for len(news.Changes) > 1 && news.SizeVT() > receipt.MaxAnswer/2 { // The next poll gets the rest.
			news.Changes = news.Changes[:len(news.Changes)-1]
		}
		a.add(&pb.HomeMessage{Kind: &pb.HomeMessage_EpochNews{EpochNews: news}})
	}
	a.news(poll)
	a.take(poll.Entries, d.config.Submit)
	if poll.Decided != nil {
		if decision := d.config.Decision(now, a.sw, *poll.Decided); decision != nil {
			a.add(&pb.HomeMessage{Kind: &pb.HomeMessage_Decision{Decision: decision}})
		}
	}
	for _, q := range poll.Queries {
		if q.MinVersion <= v.Header.Version() && receipt.CheckScope(q.Scope) == nil {
			a.prove(Scopes(v.View.Plan(), a.sw, q)...)
		}
	}
	return &pb.RelayParcel{Path: parcel.Path, Content: a.content}
}

// begins notes that a switch has polled, and reports whether it had not lately.
func (d *Desk) begins(now time.Time, sw ident.Switch) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	last := d.polledAt[sw]
	d.polledAt[sw] = now
	return now.Sub(last) > lately
}

func (d *Desk) hasRoom(now time.Time, carrier ident.Switch) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.paidUntil[carrier].Before(now.Add(time.Second)) && d.all.TokensAt(now) > 0
}

func (d *Desk) charge(now time.Time, carrier ident.Switch, work evidence.Work) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all.ReserveN(now, int(work))
	price := max(1, deskRate/2/max(d.all.TokensAt(now), deskRate/2/maxPrice))
	from := slices.MaxFunc([]time.Time{now, d.paidUntil[carrier]}, time.Time.Compare)
	d.paidUntil[carrier] = from.Add(time.Duration(price * float64(work) / carrierRate * float64(time.Second)))
}

// open returns a poll, and sets whose it is, if the present key of an unrevoked switch has signed it.
func (a *answer) open(raw []byte) (*pb.Poll, bool) {
	var signed pb.SignedPoll
	if signed.UnmarshalVTUnsafe(raw) != nil || len(signed.Key) != keys.PublicSize {
		return nil, false
	}
	p, poll := a.View.Plan(), new(pb.Poll)
	sw, ok := p.WithKey([keys.PublicSize]byte(signed.Key))
	if !ok || !p.SwitchKey(sw, p.Switch(sw).Generation).Verify(keys.Poll, p.Cluster(), ident.Sum(signed.Poll), signed.Signature) {
		return nil, false
	}
	a.sw = sw
	_, err := transport.Weigh(signed.Poll, poll.ProtoReflect().Descriptor(), 4*receipt.MaxPoll)
	return poll, err == nil && poll.UnmarshalVT(signed.Poll) == nil &&
		len(poll.Entries) <= evidence.Window+1 && len(poll.Queries) <= receipt.MaxPollQueries
}

// answer is a pb.PollAnswer in the making.
type answer struct {
	*versions.Version
	sw      ident.Switch
	content []byte
	work    evidence.Work
}

// add appends a message if it fits. The switch asks again for one that does not.
func (a *answer) add(m *pb.HomeMessage) {
	raw, _ := (&pb.PollAnswer{Messages: []*pb.HomeMessage{m}}).MarshalVT() // It never fails.
	// At this price a carrier's answers stay under the rate at which it reads, and so hold up none of its own receipts.
	if a.work += evidence.Work(len(raw) / 128); len(a.content)+len(raw) <= receipt.MaxAnswer {
		a.content = append(a.content, raw...)
	}
}

func (a *answer) prove(scopes ...*pb.RecordScope) {
	for _, scope := range scopes {
		if a.work >= carrierRate/2 {
			return
		}
		certificate, _ := a.Proof.GetCertificate().MarshalVT() // It never fails.
		record := &pb.SwitchRecord{Certificate: certificate, Switch: uint32(a.sw), Scope: scope, Proof: receipt.AppendProof(nil, a.View.Tree(), a.sw, scope)}
		a.work += MessageWork + WorkOf(scope)
		a.add(&pb.HomeMessage{Kind: &pb.HomeMessage_Record{Record: record}})
	}
}

// news proves whatever differs from what the switch holds.
func (a *answer) news(poll *pb.Poll) {
	scope := &pb.RecordScope{Standings: !slices.Equal(Convicted(a.View), poll.Holds.GetConvicted())}
	if poll.Unenrolled || len(a.content) > 0 || Ousted(a.View, a.sw, poll.Holds) {
		scope.Enrolments = []uint32{uint32(a.sw)}
	}
	if scope.Standings || scope.Enrolments != nil {
		a.prove(scope)
	}
	a.prove(Wiring(a.View.Plan(), a.sw, poll.Holds)...)
}

// take submits the entries that have yet to commit, and gives the others their receipt.
func (a *answer) take(entries [][]byte, submit func(*evidence.Entry) bool) {
	var saved *pb.RecordScope
	for _, raw := range entries {
		e, err := evidence.Parse(raw)
		if err != nil {
			continue
		}
		a.work += e.Work()
		switch r := e.Report; {
		case Contests(a.View, a.sw, e):
			submit(e)
		case r == nil || r.Switch != a.sw:
		case r.Compare(a.View.Position(a.sw)) > 0:
			submit(e)
		default:
			if saved == nil {
				saved = new(pb.RecordScope)
			}
			for _, l := range r.Links {
				saved.Ports = receipt.Widen(saved.Ports, l.Own.Port)
			}
		}
	}
	if saved != nil {
		a.prove(saved)
	}
}
