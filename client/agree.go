package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// word is one controller's answers, with its signature checked.
type word struct {
	from    *peer
	digest  ident.Hash
	answers []byte
	// version is the one that the answers name, or 0.
	version uint64
	// stale says that it is no word for the version's being on a quorum's disks.
	stale bool
}

// versionOf reads the first field of encoded answers. The rest is not decoded until others have signed it too.
func versionOf(answers []byte) uint64 {
	number, kind, n := protowire.ConsumeTag(answers)
	if n < 0 || number != 1 || kind != protowire.VarintType {
		return 0
	}
	version, _ := protowire.ConsumeVarint(answers[n:])
	return version
}

// timeFor returns what a controller is allowed for working out the answers.
func timeFor(questions []*pb.RouteQuestion) time.Duration {
	if asksForTable(questions) {
		return timePerTable
	}
	return timePerQuestion * time.Duration(len(questions))
}

// timeFor adds the way to the controller and back.
func (p *peer) timeFor(questions []*pb.RouteQuestion) time.Duration {
	return generous(p.distance()) + timeFor(questions)
}

func asksForTable(questions []*pb.RouteQuestion) bool {
	return len(questions) == 1 && questions[0].Table
}

func (c *Client) wordOf(ctx context.Context, h head, p *peer, request *pb.AskRequest) (word, error) {
	api := p.api.ViewServiceClient
	if h.brisk && p.distance() < briskWithin {
		api = p.api.Brisk
	}
	began := time.Now()
	reply, err := api.Ask(ctx, request)
	if request.Services == nil && (err == nil || !h.hearsay) {
		p.waited(request.Questions, time.Since(began), err == nil)
	}
	if err != nil {
		return word{}, p.failed(err)
	}
	w := word{p, ident.Sum(reply.Answers), reply.Answers, versionOf(reply.Answers), reply.Stale}
	if p != c.mirror && !p.Key.Verify(keys.Answer, h.lineage.Cluster(), w.digest, reply.Signature) {
		return w, c.caught(p, errors.New("its answer does not carry its signature"))
	}
	if w.stale && (h.hearsay || !c.mayStandIn(ctx, h, w.version)) {
		return w, fmt.Errorf("%s is stale, and cannot vouch for version %d", p.Name, h.version)
	}
	return w, nil
}

// agree returns the answers at a version of h's that enough controllers signed alike. It asks those in
// order. Lead, unless nil, is the word of one more, and counts like any other.
func (c *Client) agree(ctx context.Context, h head, order []*peer, questions []*pb.RouteQuestion, lead *word) (*pb.RouteAnswers, error) {
	return c.agreeOn(ctx, h, order, &pb.AskRequest{Questions: questions}, h.patience(questions), lead)
}

// agreeOn is agree for any request. It fills in the version.
func (c *Client) agreeOn(ctx context.Context, h head, order []*peer, request *pb.AskRequest, patience time.Duration, lead *word) (*pb.RouteAnswers, error) {
	request.Version, request.OrLater = h.version, h.orLater
	signers := map[ident.Hash][]word{}
	var best word
	r := race[word]{
		head:     h,
		order:    order,
		first:    h.need,
		patience: patience,
		ask:      func(ctx context.Context, p *peer) (word, error) { return c.wordOf(ctx, h, p, request) },
		take: func(_ *peer, w word) int {
			if signers[w.digest] = append(signers[w.digest], w); len(signers[w.digest]) > len(signers[best.digest]) {
				best = w
			}
			return h.need - len(signers[best.digest])
		},
	}
	if h.brisk {
		r.allow = func(p *peer) time.Duration { return p.timeFor(request.Questions) }
	}
	if lead != nil {
		r.held = h.need - r.take(lead.from, *lead)
	}
	if err := r.run(ctx); err != nil {
		return nil, err
	}
	for digest, words := range signers {
		if digest != best.digest {
			for _, w := range words {
				c.judgeDissent(h, w, best)
			}
		}
	}
	return parseAnswers(h, best.answers, request.Questions)
}

// judgeDissent deals with a word that differs from the agreed one. It is a lie, unless just one of the two is of a later
// version that stands in for h's, or they are of two such. Whoever had let h's version go too soon counts as late.
func (c *Client) judgeDissent(h head, w, agreed word) {
	var said pb.RouteAnswers
	err := said.UnmarshalVT(w.answers)
	switch honest := err == nil && said.Version != agreed.version && h.admits(said.Version); {
	case honest && said.Version == h.version:
	case honest && said.InsteadOf == h.version:
		w.from.shun(shunLate)
	default:
		_ = c.caught(w.from, fmt.Errorf("its routes for version %d differ from those that %d others signed", h.version, h.need))
	}
}

// parseAnswers checks that signed answers are to this request.
func parseAnswers(h head, encoded []byte, questions []*pb.RouteQuestion) (*pb.RouteAnswers, error) {
	answers := new(pb.RouteAnswers)
	if err := answers.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("%w: the signed answers are malformed: %w", ErrUnavailable, err)
	}
	same := func(a *pb.RouteAnswer, q *pb.RouteQuestion) bool { return sameQuestion(a.GetQuestion(), q) }
	if !h.admits(answers.Version) || !slices.EqualFunc(answers.Answers, questions, same) {
		return nil, fmt.Errorf("%w: the signed answers are to other questions", ErrUnavailable)
	}
	return answers, nil
}

// sameQuestion is proto.Equal, without its reflection for the usual question.
func sameQuestion(a, b *pb.RouteQuestion) bool {
	return a != nil && a.Src == b.Src && a.Dst == b.Dst && a.At == b.At && a.PastWaypoint == b.PastWaypoint && a.Segment == b.Segment &&
		a.EqualCost == b.EqualCost && a.Table == b.Table && (a.Avoid == b.Avoid || proto.Equal(a.Avoid, b.Avoid))
}

func stampOf(answers *pb.RouteAnswers) stamp {
	of := stamp{version: answers.GetVersion(), time: answers.GetTime()}
	copy(of.root[:], answers.GetRoot())
	return of
}
