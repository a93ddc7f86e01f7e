package load

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Chooser is one switch's rule for which homes get its reports, and when. Its methods are those of
// reporter.Chooser.
type Chooser interface {
	Connected(ident.Member)
	Measured(ident.Member, time.Duration)
	Hear(ident.Member, *pb.HomeMessage)
	Won(time.Time, ident.Member, *reporter.Offer)
	AskToMind(func(reporter.Envelope))
	Pick(now time.Time, oldest *reporter.Offer, room func(ident.Member) reporter.Room, name func(ident.Member)) time.Time
}

// AsTheAgent returns the agent's own Chooser.
func AsTheAgent(roster *cert.Roster) Chooser {
	c := new(reporter.Chooser)
	c.SetFaults(roster.F())
	return c
}

// Fixed makes Choosers that leave a report with one home for that long, and then send it to all. That
// home is the nearest, until another answers first.
func Fixed(wait time.Duration) func(*cert.Roster) Chooser {
	return func(*cert.Roster) Chooser { return &fixed{wait: wait} }
}

type fixed struct {
	wait      time.Duration
	homes     []ident.Member
	favourite ident.Member
	distance  time.Duration
}

func (f *fixed) Connected(id ident.Member) { f.homes = append(f.homes, id) }

func (f *fixed) Measured(id ident.Member, d time.Duration) {
	if f.favourite == 0 || d < f.distance {
		f.favourite, f.distance = id, d
	}
}

func (f *fixed) Won(_ time.Time, id ident.Member, _ *reporter.Offer) { f.favourite = id }

func (*fixed) Hear(ident.Member, *pb.HomeMessage) {}

func (*fixed) AskToMind(func(reporter.Envelope)) {}

func (f *fixed) Pick(now time.Time, oldest *reporter.Offer, _ func(ident.Member) reporter.Room, name func(ident.Member)) time.Time {
	if hedgeAt := oldest.SignedAt.Add(f.wait); now.Before(hedgeAt) {
		name(f.favourite)
		return hedgeAt
	}
	for _, id := range f.homes {
		name(id)
	}
	return time.Time{}
}
