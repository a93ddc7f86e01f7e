package plan

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The operators' change also needs a reader to hand it in. The reader's desk has just judged it on the live
// network, which the operators could not do when they signed. So a controller that holds the file cannot commit it.

// SubmissionLife is how long a copy of a change may commit after a reader has handed it in.
const SubmissionLife = 2 * time.Minute

// ErrNotSubmitted reports a change that lacks nothing but a reader's signature.
var ErrNotSubmitted = errors.New("only a reader can hand in this change, with 'cairnctl plan apply'; a controller can only add readers, or raise the promised latency")

// Expiring returns an unsigned copy of the change that commits in no block later than a time.
func (c *Change) Expiring(at time.Time) (*Change, error) {
	wire := proto.CloneOf(c.wire)
	wire.Expires = at.UnixMicro()
	return ParseChange((&Signed{Body: encode(wire)}).Bytes())
}

// Submit adds a reader's signature, which holds for SubmissionLife from a block time.
func (c *Change) Submit(key keys.Private[keys.Reader], now time.Time) {
	c.Submission = &pb.PlanSubmission{Reader: key.Public().Bytes(), Until: now.Add(SubmissionLife).UnixMicro()}
	c.Submission.Signature = key.Sign(keys.Submission, c.Cluster, c.submissionDigest())
}

func (c *Change) submissionDigest() ident.Hash {
	digest := c.Digest()
	return ident.Sum(binary.BigEndian.AppendUint64(slices.Concat(digest[:], c.Judged[:]), uint64(c.Submission.Until)))
}

func (p *Plan) verifySubmission(c *Change) error {
	if c.Submission == nil {
		return nil
	}
	key, err := keys.NewPublic[keys.Reader](c.Submission.Reader)
	if err != nil || !p.MayRead(key.Array()) {
		return errors.New("handed in by a key that the plan does not list as a reader's")
	}
	if !key.Verify(keys.Submission, c.Cluster, c.submissionDigest(), c.Submission.Signature) {
		return fmt.Errorf("the signature of %s is wrong", key)
	}
	return nil
}

// admitInTime checks the times of a change that leads from p to next.
func (p *Plan) admitInTime(c *Change, next *Plan, now int64) error {
	switch {
	case c.Expires != 0 && now > c.Expires:
		return fmt.Errorf("the change expired at %s; if it is still wanted, draft it again", time.UnixMicro(c.Expires).UTC().Format(time.RFC3339))
	case c.Submission != nil && now > c.Submission.Until:
		return errors.New("this copy of the change was handed in too long ago; apply it again")
	case c.Submission == nil && !c.OnCall && !p.onlyLetsReadersIn(c, next):
		return ErrNotSubmitted
	}
	return nil
}

// onlyLetsReadersIn reports whether a change does no more than it takes when no reader can hand one in.
func (p *Plan) onlyLetsReadersIn(c *Change, next *Plan) bool {
	edit, err := c.Edit()
	return err == nil && (&pb.PlanEdit{Access: edit.Access, Promise: edit.Promise}).SizeVT() == edit.SizeVT() &&
		next.head.Latency >= p.head.Latency && next.head.Rate == p.head.Rate && next.head.StatedRoundTrip == p.head.StatedRoundTrip &&
		!slices.ContainsFunc(edit.Access, func(a *pb.PlanAccess) bool { return a.Role != Reader }) &&
		!slices.ContainsFunc(p.access, func(a Access) bool { return next.roleOf(a.Key) != a.Role })
}
