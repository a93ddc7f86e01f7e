package delivery

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/crypto/curve25519"
	"golang.org/x/crypto/nacl/box"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// The polls that one neighbour hands on may cause neighbourRate of work a second, and all polls together pollRate, a fifth
	// of a core. Either may be spent a second ahead. Polls beyond that are dropped unread.
	neighbourRate, pollRate = 25_000, 200_000
	// Once half of the whole is spent, a neighbour pays up to maxPrice times a poll's work, the more the less is left. So
	// those that flood are held to equal shares, and leave room for those that ask little.
	maxPrice = 64
	// lately is how long a switch counts as relayed after a poll.
	lately = time.Minute
	// sealWork is that of two multiplications on the curve, which open a poll or seal an answer. answerRoom is what a sealed answer holds.
	sealWork, answerRoom = evidence.Work(100), receipt.MaxAnswer - box.AnonymousOverhead
)

// polls is the account of the switches that speak only through their neighbours. See package relay for their side.
//
// A poll is answered from the latest version, and leaves nothing behind but its reports. Nothing in it is acted on
// before its signature is checked, so whoever handed it on can neither take a report's place nor get the switch blamed.
// The work is charged to that neighbour, which is blamed for nothing, since it cannot check what it hands on.
type polls struct {
	mu       sync.Mutex
	all      elapsed.Allowance
	carriers map[ident.Switch]elapsed.Allowance
	servedAt map[ident.Switch]time.Time
}

// Relayed counts the switches whose polls have been served within the last minute.
func (c *Core) Relayed(now time.Time) int {
	p := &c.polls
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.servedAt, func(_ ident.Switch, at time.Time) bool { return now.Sub(at) > lately })
	return len(p.servedAt)
}

// answerPoll returns nil for a poll that is false, that there is no room for, or that comes while the controller is stale.
func (c *Core) answerPoll(now time.Time, neighbour ident.Switch, parcel *pb.RelayParcel, out *Output) *pb.RelayParcel {
	st := c.state.Load()
	if !st.writable(now) || len(parcel.Path) > receipt.MaxRelayHops || len(parcel.Content) > receipt.MaxPoll || !c.polls.hasRoom(now, neighbour) {
		return nil
	}
	work := messageWork + evidence.SignatureWork + evidence.Work(len(parcel.Content)/256)
	defer func() { c.polls.charge(now, neighbour, min(work, neighbourRate)) }()
	sw, m := st.openPoll(parcel.Content)
	if m == nil {
		return nil
	}
	if m.Sealed != nil {
		work += sealWork
		receipt.Unseal(m, st.plan.SwitchKey(sw, st.plan.Switch(sw).Generation).Public(), c.self, c.key)
	}
	if work += evidence.Work(len(parcel.Content) / 16); check(m) != nil || len(m.Queries) > receipt.MaxPollQueries {
		return nil
	}
	if st.isRecent(m.Probe) && c.polls.begins(now, sw) {
		out.Stranded = append(out.Stranded, st.plan.Switch(sw).Name)
	}

	said := claimsOf(m)
	r := Reply{To: sw, state: st, epoch: m.Epoch, scopes: st.lacks(sw, &said), message: &pb.HomeMessage{Echo: m.Probe.GetSent(), Credit: evidence.MaxReportSize}}
	s := c.shardOf(sw).enter(now, nil)
	if d := s.undecided(sw, m); d != nil {
		r.decision = d.prove
	}
	s.leave()
	work += r.takePolled(m, out)
	sealed := len(m.AnswerKey) == curve25519.PointSize
	if !sealed && !st.isRecent(m.Probe) { // A neighbour may have kept it, to read today's answer.
		m.Queries, r.decision = nil, nil
	}
	for _, q := range m.Queries {
		if q.GetMinVersion() <= st.latest.Header.Version() && work+workOf(r.scopes) < neighbourRate/2 {
			r.scopes = append(r.scopes, scopesOf(st.plan, sw, q)...)
		}
	}
	work += workOf(r.scopes)                    // As asked: proving may narrow them.
	content, _ := trim(r.Message()).MarshalVT() // It never fails.
	if sealed {
		content, work = c.seal(content, [curve25519.PointSize]byte(m.AnswerKey)), work+sealWork
	}
	// At this price a neighbour's answers stay under the rate at which it reads, and so hold up none of its own receipts.
	work += evidence.Work(len(content) / 128)
	return &pb.RelayParcel{Path: parcel.Path, Content: content}
}

// seal returns what only the holder of a key can read. The box's own key follows from its content, so no two share one.
func (c *Core) seal(content []byte, to [curve25519.PointSize]byte) []byte {
	entropy := rand.NewChaCha8(ident.Sum(slices.Concat(c.secret[:], to[:], content)))
	sealed, _ := box.SealAnonymous(nil, content, &to, entropy) // Only the entropy could fail.
	return sealed
}

// openPoll returns a poll and whose it is, if the present key of an unrevoked switch has signed it.
func (st *state) openPoll(raw []byte) (ident.Switch, *pb.SwitchMessage) {
	var signed pb.SignedPoll
	if signed.UnmarshalVTUnsafe(raw) != nil || len(signed.Key) != keys.PublicSize {
		return 0, nil
	}
	p, m := st.plan, new(pb.SwitchMessage)
	sw, ok := p.WithKey([keys.PublicSize]byte(signed.Key))
	if !ok || !p.SwitchKey(sw, p.Switch(sw).Generation).Verify(keys.Poll, p.Cluster(), ident.Sum(signed.Poll), signed.Signature) ||
		m.UnmarshalVT(signed.Poll) != nil {
		return 0, nil
	}
	return sw, m
}

// isRecent tells a new poll from an old one that is played again. The switch's clock may be wrong, and its newest certificate
// old, so either will do.
func (st *state) isRecent(p *pb.SwitchProbe) bool {
	near := func(at int64) bool {
		return time.UnixMicro(at).Sub(time.UnixMicro(st.latest.Header.Time)).Abs() < lately
	}
	h, err := cert.ParseHeader(p.GetHeader())
	return near(int64(p.GetSent())) || err == nil && near(h.Time) //nolint:gosec // Any time is harmless.
}

// takePolled submits a poll's entries that have yet to commit, and gives the others their receipt.
func (r *Reply) takePolled(m *pb.SwitchMessage, out *Output) (work evidence.Work) {
	for _, raw := range append([][]byte{m.Contest}, m.Reports...) {
		e, err := evidence.Parse(raw)
		if err != nil {
			continue
		}
		work += e.Work()
		own := e.Report != nil && e.Report.Switch == r.To
		if r.state.contests(r.To, e) || own && e.Report.Compare(r.state.saved(r.To)) > 0 {
			out.Submit = append(out.Submit, e)
		} else if own {
			r.receipt = true
		}
	}
	return work
}

// trim drops from an answer what neighbours would not carry. The switch asks again for that.
func trim(m *pb.HomeMessage) *pb.HomeMessage {
	for news := m.EpochNews; len(news.GetChanges()) > 1 && news.SizeVT() > receipt.MaxAnswer/2; {
		news.Changes, m.Records, m.Receipt, m.Decision = news.Changes[:len(news.Changes)-1], nil, nil, nil
	}
	for len(m.Records) > 0 && m.SizeVT() > answerRoom {
		m.Records = m.Records[:len(m.Records)-1]
	}
	if m.SizeVT() > answerRoom {
		m.Decision = nil
	}
	return m
}

// begins notes that a switch has polled, and reports whether it had not lately.
func (p *polls) begins(now time.Time, sw ident.Switch) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.servedAt[sw]
	p.servedAt[sw] = now
	return now.Sub(last) > lately
}

func (p *polls) hasRoom(now time.Time, neighbour ident.Switch) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.carriers[neighbour].Ahead(now) < time.Second && p.all.Ahead(now) < time.Second
}

func (p *polls) charge(now time.Time, neighbour ident.Switch, work evidence.Work) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.all.Spend(now, int(work), pollRate)
	const half = time.Second / 2
	price := max(1, float64(half)/float64(max(time.Second-p.all.Ahead(now), half/maxPrice)))
	own := p.carriers[neighbour]
	own.Spend(now, int(price*float64(work)), neighbourRate)
	p.carriers[neighbour] = own
}
