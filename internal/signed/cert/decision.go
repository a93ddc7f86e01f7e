package cert

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The operators' signatures only propose an order. Its survivors decide whether it is carried out or withdrawn: each either consents
// to it or renounces it, once and durably. The consents that put it in force and the renunciations that lift its seals
// would have to share an honest signer, so at most one of those two proofs ever exists. spec/decision.pml is the model.

// ErrUndecided reports an order that has not been shown to be in force.
var ErrUndecided = errors.New("the order is not in force")

// Panel is the controllers that decide an order's fate.
type Panel struct {
	// Members are the survivors that the order keeps, or all its controllers if it keeps none.
	Members []*Member
	// Running are those that gave their evidence unsealed, and so must each promise to vote no more.
	Running []*Member
	// Consents is how many of Members put the order in force, and Renunciations how many withdraw it.
	Consents, Renunciations int

	cluster ident.Cluster
	digest  ident.Hash
}

// PanelOf returns the panel of the order that has a roster.
func PanelOf(roster *Roster, order *pb.Recovery) Panel {
	p := Panel{cluster: roster.Cluster, digest: RecoveryDigest(roster.Hash, order)}
	var all []*Member
	survivors := roster.Terms.GetSurvivors()
	for i := range roster.Members {
		m := &roster.Members[i]
		all = append(all, m)
		if at := slices.IndexFunc(survivors, func(s *pb.Survivor) bool { return ident.Member(s.Member) == m.ID }); at >= 0 {
			if p.Members = append(p.Members, m); survivors[at].Running {
				p.Running = append(p.Running, m)
			}
		}
	}
	liars := min(int(roster.Terms.GetLiars()), max(len(p.Members)-1, 0)/2)
	if p.Members == nil {
		p.Members = all
	}
	// Seals that were made by hand are all lifted by hand. Running survivors share the burden, so that one who is silent blocks neither way.
	both := len(p.Members) + liars + 1
	if p.Consents = liars + 1; p.Running != nil {
		p.Consents = min(2*liars+1, (both+1)/2)
	}
	p.Renunciations = both - p.Consents
	return p
}

// Has reports whether a controller has a say.
func (p Panel) Has(id ident.Member) bool {
	return slices.ContainsFunc(p.Members, func(m *Member) bool { return m.ID == id })
}

func wordOf(m *Member, words []*pb.Word) *pb.Word {
	if i := slices.IndexFunc(words, func(w *pb.Word) bool { return ident.Member(w.GetMember()) == m.ID }); i >= 0 {
		return words[i]
	}
	return nil
}

// add returns the known words, with the true ones among those offered. It checks at most one signature for each member.
func (p Panel) add(purpose keys.Purpose[keys.Controller], known, offered []*pb.Word) (words []*pb.Word) {
	for _, m := range p.Members {
		if w := wordOf(m, known); w != nil {
			words = append(words, w)
		} else if w := wordOf(m, offered); w != nil && m.Key.Verify(purpose, p.cluster, p.digest, w.Signature) {
			words = append(words, Bare(w))
		}
	}
	return words
}

// Lacking returns those of some members for whom there is no true word.
func (p Panel) Lacking(members []*Member, purpose keys.Purpose[keys.Controller], words []*pb.Word) []*Member {
	words = p.add(purpose, nil, words)
	return slices.DeleteFunc(slices.Clone(members), func(m *Member) bool { return wordOf(m, words) != nil })
}

// decide gives an order the true words of a decision, besides those that are known to be true.
func (e *epoch) decide(known, offered *pb.OrderDecision) {
	p := PanelOf(e.roster, e.change.GetRecovery())
	d := &pb.OrderDecision{
		Promises: p.add(keys.Promise, known.GetPromises(), offered.GetPromises()),
		Consents: p.add(keys.Consent, known.GetConsents(), offered.GetConsents()),
	}
	e.decided = len(d.Consents) >= p.Consents && !slices.ContainsFunc(p.Running, func(m *Member) bool { return wordOf(m, d.Promises) == nil })
	if d.SizeVT() == 0 {
		d = nil
	}
	e.change = proto.CloneOf(e.change)
	e.change.GetRecovery().Decision = d
}

// Decision returns the words that the lineage has for the order that began its newest epoch, or nil.
func (l *Lineage) Decision() *pb.OrderDecision { return l.newest().change.GetRecovery().GetDecision() }

// Decided reports whether the lineage by itself shows that its newest epoch is in force.
func (l *Lineage) Decided() bool { return l.newest().decided || shown(l.newest().change) }

// Decide returns the lineage with whatever is true in a decision of its newest order.
func (l *Lineage) Decide(offered *pb.OrderDecision) *Lineage {
	if l.Decided() {
		return l
	}
	next := &Lineage{slices.Clone(l.epochs)}
	if next.newest().decide(l.Decision(), offered); next.Decision().SizeVT() == l.Decision().SizeVT() {
		return l
	}
	return next
}

// InForce returns the lineage without the orders at its end that may have been abandoned. A quorum's votes, among the unverified
// certificates, stand for their order's decision, since an honest voter has seen that. They are all that an earlier release has stored.
func (l *Lineage) InForce(certificates ...*pb.Certificate) *Lineage {
	votedIn := func(c *pb.Certificate) bool {
		_, err := l.Roster().VerifyLock(c)
		return err == nil
	}
	for !l.Decided() && !slices.ContainsFunc(certificates, votedIn) {
		l = l.Until(l.Roster().Epoch - 1)
	}
	return l
}
