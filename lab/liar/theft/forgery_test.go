package theft

import (
	"context"
	"math/big"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// plusOrder returns the signature with the group's order added to its scalar, which a lax verifier accepts.
func plusOrder(signature []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	scalar := slices.Clone(signature[32:])
	slices.Reverse(scalar)
	order.Add(order, new(big.Int).SetBytes(scalar)).FillBytes(scalar)
	slices.Reverse(scalar)
	return slices.Concat(signature[:32], scalar)
}

func TestBentSignaturesRaiseNoLink(t *testing.T) {
	s := newScene(t)
	w1, e1 := s.boot("w1"), s.boot("e1")
	bent := func(bend func(*pb.LinkUp)) []byte {
		up := e1.countersign(w1.end("2", 1), e1.end("2", 1), 25)
		bend(up.GetLinkUp())
		return w1.next(w1, up)
	}
	foreign := ident.Cluster{1}
	for name, entry := range map[string][]byte{
		"no countersignature":               bent(func(up *pb.LinkUp) { up.Countersignature = nil }),
		"a countersignature of small order": bent(func(up *pb.LinkUp) { up.Countersignature = append([]byte{1}, make([]byte, 63)...) }),
		"a scalar past the group's order":   bent(func(up *pb.LinkUp) { up.Countersignature = plusOrder(up.Countersignature) }),
		"a second cost after the signed one": bent(func(up *pb.LinkUp) {
			more, _ := (&pb.LinkStatement{Cost: 26}).MarshalVT()
			up.Statement = append(up.Statement, more...)
		}),
		"a signature for another cluster": bent(func(up *pb.LinkUp) { up.Countersignature = evidence.Countersign(foreign, e1.key(), up.Statement) }),
		"a signature for another purpose": bent(func(up *pb.LinkUp) {
			up.Countersignature = e1.key().Sign(keys.Report, s.Plan.Cluster(), ident.Sum(up.Statement))
		}),
		"a link from a switch to itself": w1.next(w1, w1.countersign(w1.end("1", 1), w1.end("2", 1), 25)),
	} {
		s.until(name+" is rejected", func() bool { return w1.send(entry) })
	}
	if link, _, err := s.Client.Link(t.Context(), "w1", "2"); err != nil || link.Up {
		t.Fatalf("after bent signatures the link is %v: %v", link, err)
	}
	w1.save(bent(func(*pb.LinkUp) {}), 1)
	s.until("the same report, not bent, raises the link", func() bool {
		link, _, _ := s.Client.Link(t.Context(), "w1", "2")
		return link.GetUsable()
	})
}

// The thief also holds one of the two operators' keys that a change needs, the on-call key and a reader's.
// A controller is not heard again after its first false change, so each way of signing has a cluster of its own.
func TestTooFewKeysCannotPlanTheFirewallAway(t *testing.T) {
	for name, sign := range map[string]func(*scene, *plan.Change){
		"one operator": func(s *scene, c *plan.Change) { c.Sign(s.Operators[0]) },
		"one operator twice": func(s *scene, c *plan.Change) {
			c.Sign(s.Operators[0])
			c.Signatures = append(c.Signatures, c.Signatures[0])
		},
		"a stranger's help": func(s *scene, c *plan.Change) { c.Sign(s.Operators[0]); c.Sign(keys.Generate[keys.Operator]()) },
		"lifted signatures": func(s *scene, c *plan.Change) {
			harmless, err := s.Sign(s.Plan, &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5003}})
			s.must(err)
			c.Signatures = harmless.Signatures
		},
		"the on-call key, as if for a drain": func(s *scene, c *plan.Change) {
			flag, _ := (&pb.PlanChange{OnCall: true}).MarshalVT()
			c.Body = slices.Concat(c.Body, flag)
			c.SignOnCall(s.OnCall)
		},
	} {
		t.Run(name, func(t *testing.T) { planTheFirewallAway(t, sign) })
	}
}

func planTheFirewallAway(t *testing.T, sign func(*scene, *plan.Change)) {
	s := newScene(t)
	w1, e1 := s.boot("w1"), s.boot("e1")
	w1.report(e1.countersign(w1.end("2", 1), e1.end("2", 1), 25))
	s.wantRoute("the start", "")
	noPolicy := &pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "west", ToRegion: "east"}}}
	ownFirewall := &pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "w1", Region: "west", Role: "firewall"}}}
	for i, edit := range []*pb.PlanEdit{noPolicy, ownFirewall} {
		change, err := s.Plan.NewChange(edit, "")
		s.must(err)
		if sign(s, change); s.Client.SubmitChange(t.Context(), change.Bytes()) == nil {
			t.Error("the change is taken")
		}
		forward := s.forward(ident.Member(i + 1))
		s.until("the batch is refused for its change", func() bool {
			forward(change.Entry())
			// The first to check the batch has its sender convicted, after which the others need not look at it.
			return slices.ContainsFunc(s.Names[2:], func(name string) bool {
				status, _ := s.Client.Controller(t.Context(), name)
				return slices.ContainsFunc(status.GetOffences(), func(o *pb.OffenceRecord) bool {
					return o.Who == s.Names[i] && strings.Contains(o.Last, "invalid entry") && !strings.Contains(o.Last, "length")
				})
			})
		})
	}
	w1.report(down("1", 1))
	s.wantRoute("false changes", "")
	s.Change(noPolicy)
	s.until("the change, rightly signed, opens the direct route", func() bool {
		route, _ := s.Client.Route(t.Context(), "w1", "e1")
		return route.Found
	})
}

// fabulist serves a view of its own making, with whatever passes for its certificate.
type fabulist struct {
	pbconnect.UnimplementedViewServiceHandler
	tale *atomic.Pointer[tale]
}

type tale struct {
	version uint64
	changes []*pb.EpochChange
	*pb.ProveResponse
}

func (f fabulist) Head(context.Context, *pb.HeadRequest) (*pb.HeadResponse, error) {
	return &pb.HeadResponse{Version: f.tale.Load().version, Changes: f.tale.Load().changes}, nil
}

func (f fabulist) Prove(context.Context, *pb.ProveRequest) (*pb.ProveResponse, error) {
	return f.tale.Load().ProveResponse, nil
}

// falseView returns a view in which w1's word alone has raised its link to e1.
func (s *scene) falseView(w1, e1 *box) *view.View {
	editor, start := view.Genesis(s.Plan).Edit(), func() *pb.Report { return &pb.Report{Nonce: make([]byte, evidence.NonceSize)} }
	for _, raw := range [][]byte{w1.sign(w1, start()), w1.sign(e1, start()), w1.next(w1, w1.countersign(w1.end("2", 1), e1.end("2", 1), 25))} {
		entry, err := evidence.Parse(raw)
		s.must(err)
		s.must(editor.Apply(entry, s.Plan.Founded()))
	}
	return editor.Finish(1, s.Plan.Founded())
}

func TestTwoStolenKeysCannotCertifyAFalseView(t *testing.T) {
	s := newScene(t)
	w1, e1 := s.boot("w1"), s.boot("e1")
	v := s.falseView(w1, e1)
	_, proof := fact.Prove(v.Tree(), lookup.Detailed(lookup.Link("w1", "2"), lookup.Provable)(s.Plan.Founded()))
	header := cert.Header{Epoch: 1, Term: 1, Height: 1, Time: s.Plan.Founded(), Proposer: 1, Root: v.Root()}
	// certify passes off votes of any kind as a commit certificate.
	certify := func(h cert.Header, kind pb.VoteKind, signers ...cert.Signer) *pb.Certificate {
		c, hash := &pb.Certificate{Kind: cert.Commit, Header: h.Bytes(), Roster: s.Plan.Roster().Hash[:]}, h.Hash()
		for _, signer := range signers {
			vote := &pb.Vote{Kind: kind, Epoch: h.Epoch, Roster: c.Roster, Term: h.Term, Height: h.Height, Block: hash[:], Stamp: &pb.Stamp{Incarnation: 1, Counter: 1}}
			c.Votes = append(c.Votes, cert.Endorsements([]*pb.Vote{signer.SignVote(vote)})...)
		}
		return c
	}
	c1, c2 := s.Signer(1), s.Signer(2)
	posing, five := []cert.Signer{c1, c2}, []cert.Signer{c1, c2}
	roster := s.Plan.NextRoster()
	for id := ident.Member(3); id <= 5; id++ {
		fake := s.Signer(id)
		fake.Key = keys.Generate[keys.Controller]()
		posing, five, roster.Members[id-1].Key = append(posing, fake), append(five, s.Signer(id)), fake.Key.Public().Bytes()
	}
	rawRoster, _ := roster.MarshalVT()
	other, closing, next := header, header, header
	other.Root, other.Height, other.Parent = ident.Hash{1}, 2, ident.Hash{2}
	closing.NextRoster, next.Epoch = ident.Sum(rawRoster), 2
	lifted := certify(other, cert.Commit, five...)
	lifted.Header = header.Bytes()
	coup := &pb.EpochChange{Roster: rawRoster, Proof: &pb.EpochChange_Certificate{Certificate: certify(closing, cert.Commit, posing...)}}
	order := &pb.Recovery{Version: 1, Root: header.Root[:], Time: header.Time}
	signature := &pb.OperatorSignature{
		Key: s.Operators[0].Public().Bytes(), Signature: s.Operators[0].Sign(keys.Recovery, s.Plan.Cluster(), cert.RecoveryDigest(closing.NextRoster, order)),
	}
	order.Signatures = []*pb.OperatorSignature{signature, signature}
	recovery := &pb.EpochChange{Roster: rawRoster, Proof: &pb.EpochChange_Recovery{Recovery: order}}

	var told atomic.Pointer[tale]
	s.serve(1, fabulist{tale: &told})
	believed := func(version *pb.VersionProof, changes ...*pb.EpochChange) bool {
		told.Store(&tale{1, changes, &pb.ProveResponse{Version: version, Proof: proof}})
		c, err := client.Open(filepath.Join(s.Dir, config.ClientFile))
		s.must(err)
		defer c.Close()
		link, _, err := c.Link(t.Context(), "w1", "2", client.From("c1"))
		return err == nil && link.Usable
	}
	by := func(c *pb.Certificate) *pb.VersionProof { return &pb.VersionProof{Certificate: c} }
	for name, accepted := range map[string]bool{
		"two votes":                      believed(by(certify(header, cert.Commit, c1, c2))),
		"two votes, repeated":            believed(by(certify(header, cert.Commit, c1, c2, c1, c2, c1))),
		"votes in others' names":         believed(by(certify(header, cert.Commit, posing...))),
		"the votes of a lock":            believed(by(certify(header, cert.Prepare, five...))),
		"the votes of another block":     believed(by(lifted)),
		"a true block's false parent":    believed(&pb.VersionProof{Certificate: certify(other, cert.Commit, five...), Ancestors: [][]byte{header.Bytes()}}),
		"a roster of the thief's":        believed(by(certify(next, cert.Commit, posing...)), coup),
		"a recovery by one operator key": believed(by(certify(next, cert.Commit, posing...)), recovery),
	} {
		if accepted {
			t.Errorf("a reader believes a false link on %s", name)
		}
	}
	if !believed(by(certify(header, cert.Commit, five...))) {
		t.Error("five true keys do not pass the same view, so the refusals show nothing")
	}
}
