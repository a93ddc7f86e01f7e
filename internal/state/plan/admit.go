package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/rangetable"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// The rules in this file bind new changes only. Stored blocks hold changes that break them.

// clockSlack lets the longest drain commit although it was dated by a block time a little ahead of its block's.
const clockSlack = time.Minute

// Admit checks what depends on the time of the block that a verified change is to go into: no drain may last
// over MaxDrain, and the operators may cut short only the drains that their change names. An on-call change
// follows the very plan that its signer saw, so it need name none. See also Signed.Judged.
// The change must not be withdrawn or expired, nor leave a name dangling, and ErrNotSubmitted comes only if all else is well.
func (p *Plan) Admit(body []byte, now int64) error {
	c, err := ParseChange(body)
	if err != nil {
		return err
	}
	next, err := p.After(c)
	if err != nil {
		return err
	}
	if err := p.admitUnwithdrawn(c, next); err != nil {
		return err
	}
	if !c.OnCall {
		if err := next.CheckReferences(p); err != nil {
			return err
		}
	}
	if err := p.admitUndrains(c); err != nil {
		return err
	}
	if !c.Judged.IsZero() && c.Judged != p.Hash() {
		return errors.New("the drains have changed since the change was judged")
	}
	if p.ServicesEver()+int(next.head.lastService-p.head.lastService) >= runLength {
		return fmt.Errorf("the operators' changes can add or move services %d times in all; an application's writes have no such limit", runLength-1)
	}
	for _, d := range next.Drains() {
		// Only the operators' changes move a drain to another link.
		kept := slices.ContainsFunc(p.Drains(), func(old Drain) bool { return old == d || !c.OnCall && old.Until == d.Until })
		if !kept && d.Until > now+(MaxDrain+clockSlack).Microseconds() {
			return fmt.Errorf("the drain of %s would last over %.0fh", next.DrainText(d), MaxDrain.Hours())
		}
	}
	for _, d := range p.CutShort(next, now) {
		if !c.OnCall && !slices.Contains(c.Ends, d) {
			return fmt.Errorf("the change would end a drain that its signers did not see, that of %s; end the drain first, or draft the change again", p.DrainText(d))
		}
	}
	return p.admitInTime(c, next, now)
}

// checkForm checks that this release understands all of a change that leads from p to next, and that every
// release can show its text.
func (p *Plan) checkForm(c *Change, next *Plan) error {
	edit, err := c.Edit()
	if err != nil {
		return err
	}
	if hasUnknown(c.Body, c.wire) || hasUnknown(c.wire.Edit, edit) || slices.ContainsFunc(edit.Unwire, func(end *pb.PlanPort) bool { return end.Duct != "" }) {
		return errUnknownParts
	}
	texts := []string{c.Note}
	for _, d := range c.Ends {
		_, err := p.Aim(d)
		if err = cmp.Or(err, checkNote(d.Reason)); err != nil {
			return about("a drain that the change ends", err)
		}
	}
	for _, d := range edit.Drains {
		texts = append(texts, d.Reason, d.Target.GetDuct())
	}
	for _, s := range edit.Switches {
		texts = append(texts, s.Region)
	}
	for _, l := range edit.Wire {
		texts = append(texts, l.APort, l.BPort)
	}
	for _, a := range edit.Access {
		texts = append(texts, a.Name)
	}
	for _, m := range next.Roster().Members {
		if len(edit.Roster) > 0 {
			texts = append(texts, m.Site)
		}
	}
	if i := slices.IndexFunc(texts, hasUnassigned); i >= 0 {
		return fmt.Errorf("%+.80q holds a character that Unicode %s lacks", texts[i], unicodeVersion)
	}
	return nil
}

var errUnknownParts = errors.New("the change holds parts that this release does not know")

// hasUnknown reports whether a message, which was decoded from raw, has a later release's fields at any depth.
// To skip them would give a plan other than the one that was signed.
func hasUnknown(raw []byte, decoded proto.Message) bool {
	known := decoded.ProtoReflect().New().Interface()
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(raw, known) != nil || proto.Size(known) != proto.Size(decoded)
}

// unicodeVersion is fixed, since the toolchain's grows, and all controllers must judge a change alike.
const unicodeVersion = "15.0.0"

// hasUnassigned reports whether text has a character with no meaning yet, which may turn out to be invisible.
func hasUnassigned(text string) bool {
	return strings.ContainsFunc(text, func(c rune) bool { return c > unicode.MaxASCII && !unicode.Is(rangetable.Assigned(unicodeVersion), c) })
}
