package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxInFlight leaves a reader's key room for reads, among its requests in progress at one controller.
	maxInFlight = 192
	// Each late write makes that one less, down to minInFlight, and one in regrowEvery that are on time adds one. So in an
	// overload writes wait here, and not at the controllers, where each would be sent to all.
	minInFlight, regrowEvery = 32, 4
	// After numberKept with no word, no write gets a number until the grant is read again, which also shows whether there
	// is a quorum. Writes that wait for their receipts have it read every reviewEvery.
	numberKept, reviewEvery = time.Second, 500 * time.Millisecond
	// A convoy is given up once it has come no nearer to its turn for confirmTimeout, unless it may be waiting for the grant's rate.
	confirmTimeout = 30 * time.Second
	// A write leaps four times as far with each number that it loses, up to 2 to this power.
	longestLeapBits = 7
)

var errBarred = fmt.Errorf("%w: it has been revoked or replaced", ErrNotGranted)

var errOvertaken = errors.New("nothing was saved: another holder of the key took its number, and a later write of the same service has gone ahead")

// numbering is the loop that gives an application's writes their numbers, and tells each how it ended. It runs while there
// are writes, and alone touches these fields.
//
// Numbers have no gaps, so a write waits for all before it. Hence whenever a write is under way, so is one for every number from
// taken up to its own. A number whose write was given up gets an empty one. One with operations could lose it to the
// write that was given up, and so lose its place in the order.
//
// The callers' writes form runs, in which each names the one before. If another holder of the key takes a number, the rest of the run
// does nothing, and is signed again as a new one. That begins only when the last has ended, so no write passes another.
//
// A run's first write applies only if no other holder's has applied since it was signed, as its own holder may have died since. That is plain
// if it has the next number. One that leaps is void if a run began after this holder's anchor, which has ended all runs that began before.
//
// A write that has been sent ends by what a saved version proves, or else with ErrUnconfirmed.
type numbering struct {
	app      *Application
	carriers carriers
	arrivals chan arrival
	reviews  chan review

	grant *Grant
	// All numbers below taken are known to be so, and none from next on has been signed.
	taken, next uint64
	// anchor is the number after the newest that a write of this holder is known to have kept.
	anchor uint64
	// last is the hash of the newest write with operations, and runEnd the number after it.
	last   ident.Hash
	runEnd uint64
	// convoys has those that are boarding or under way, and departed is when the last one left.
	convoys  []*convoy
	departed time.Time
	// window is how many numbers may be under way, before a further write must wait.
	window int
	// lost has the writes whose numbers another holder of the key took.
	lost []*write

	// heard is when the last receipt came or the grant was last read, and asked when the last review began.
	heard, asked time.Time
	reviewing    bool
}

// review is the outcome of reading the grant.
type review struct {
	grant *Grant
	err   error
}

func (n *numbering) run() {
	for {
		n.admit()
		wait := n.dispatch()
		n.review()
		if len(n.convoys) == 0 && len(n.lost) == 0 && !n.reviewing && n.app.rest() {
			return
		}
		select {
		case <-n.app.begun:
		case <-time.After(wait):
		case a := <-n.arrivals:
			n.arrive(a)
		case r := <-n.reviews:
			n.reviewed(r)
		}
	}
}

// sure reports whether the grant and the next number may be relied on.
func (n *numbering) sure() bool { return time.Since(n.heard) < numberKept && !n.grant.Revoked }

func (n *numbering) underWay() (numbers int) {
	for _, c := range n.convoys {
		numbers += len(c.writes)
	}
	return numbers
}

// admit gives numbers to as many writes as there is room for.
//
// A rival with several writes in flight is always some numbers ahead. So writes that keep losing their numbers leap,
// further each time, and the numbers between are filled. One of those ends the rival's run, and anchors the next leap.
func (n *numbering) admit() {
	if n.sure() && len(n.lost) > 0 && !n.running() {
		slices.SortFunc(n.lost, func(a, b *write) int { return cmp.Compare(a.serial, b.serial) })
		losses := 0
		for _, w := range n.lost {
			losses = max(losses, w.losses)
		}
		span := uint64(1) << min(2*(losses-1), longestLeapBits)
		n.next, n.runEnd = n.next+span/2+rand.Uint64N(max(span/2, 1)), 0
		for _, w := range n.lost { // They have kept their room.
			switch {
			case w.ctx.Err() != nil:
				w.end(Saved{}, w.ctx.Err())
			case w.overtaken:
				w.end(Saved{}, errOvertaken)
			default:
				n.sign(w, n.next)
			}
		}
		n.lost = nil
	}
	for room := n.window - n.underWay(); n.sure() && len(n.lost) == 0 && room > 0 && (n.next == n.runEnd || !n.running()); room-- {
		w := n.app.pop()
		if w == nil {
			break
		}
		n.sign(w, n.next)
	}
	n.fill()
}

// running reports whether a caller's write is under way.
func (n *numbering) running() bool {
	return slices.ContainsFunc(n.convoys, func(c *convoy) bool { return cmp.Or(c.writes...) != nil })
}

// noteAhead takes a write that has kept its number, or may have. None that must precede it is signed again, as that would undo it.
// A cluster knows no runs until its upgrade to rules version 4 is final.
func (n *numbering) noteAhead(ahead *write) {
	note := func(writes []*write) {
		for _, w := range writes {
			if w.precedes(ahead) {
				w.overtaken = true
			}
		}
	}
	note(n.lost)
	for _, c := range n.convoys {
		note(c.writes)
	}
}

// fill signs an empty write for each open number that a caller's write waits for. That takes no room.
func (n *numbering) fill() {
	slices.SortFunc(n.convoys, func(a, b *convoy) int { return cmp.Compare(a.first, b.first) })
	awaited := n.convoys
	for len(awaited) > 0 && cmp.Or(awaited[len(awaited)-1].writes...) == nil {
		awaited = awaited[:len(awaited)-1]
	}
	number := n.taken
	for _, c := range awaited {
		for ; number < min(c.first, n.taken+evidence.WriteWindow); number++ {
			n.sign(nil, number)
		}
		number = max(number, c.end())
	}
}

// sign puts a write, or for nil an empty one, in a convoy that has yet to leave.
func (n *numbering) sign(w *write, number uint64) {
	signed := &pb.Write{Application: n.grant.Name, Generation: n.grant.Generation, Number: number, Nonce: rand.Uint64()}
	if w != nil {
		signed.Operations = w.operations
		if number == n.runEnd {
			signed.Nonce = evidence.NonceAfter(n.last)
		} else if number > n.taken {
			signed.Nonce = evidence.NonceLeaping(number-n.anchor, signed.Nonce)
		}
	}
	entry := evidence.SignWrite(n.app.client.cluster, n.app.key, signed)
	if w != nil {
		n.last, n.runEnd = ident.Sum(entry), number+1
	}
	i := slices.IndexFunc(n.convoys, func(c *convoy) bool { return c.takes(number, entry) })
	if i < 0 {
		i, n.convoys = len(n.convoys), append(n.convoys, &convoy{grant: n.grant, first: number, moved: time.Now()})
	}
	n.convoys[i].board(w, entry)
	n.next = max(n.next, number+1)
}

// dispatch sends the convoys that are due, and recalls those that have waited too long. It returns when to do so again.
func (n *numbering) dispatch() (wait time.Duration) {
	wait, untilDue := reviewEvery/10, time.Until(n.departed.Add(convoyEvery))
	for _, c := range n.convoys {
		switch {
		case c.recall != nil:
			if time.Since(c.moved) >= n.patience() {
				c.recall()
			}
		case untilDue > 0:
			wait = untilDue
		default:
			ctx, recall := context.WithCancel(n.app.client.ctx)
			c.recall, n.departed = recall, time.Now()
			go func() { n.arrivals <- n.carriers.carry(ctx, c) }()
		}
	}
	return wait
}

// patience returns how long a convoy may wait with no number taken. While the cluster answers, that allows for one whole write's
// debt at the grant's rate, which is the most that controllers make an application wait.
func (n *numbering) patience() time.Duration {
	if time.Since(n.heard) >= confirmTimeout {
		return confirmTimeout
	}
	return confirmTimeout + MaxOperations*time.Second/time.Duration(max(n.grant.Rate, 1))
}

func (n *numbering) arrive(a arrival) {
	a.recall()
	n.convoys = slices.DeleteFunc(n.convoys, func(c *convoy) bool { return c == a.convoy })
	if a.err == nil {
		n.heard = time.Now()
		for _, r := range a.receipt.value {
			if n.advance(r.GetNextNumber()); r != nil && !r.Superseded {
				n.anchor = max(n.anchor, r.NextNumber)
			}
		}
	} else if a.end() == n.runEnd { // Its numbers are likely to be filled.
		n.runEnd = 0
	}
	for i, w := range a.writes {
		if a.late {
			n.window = max(n.window-1, minInFlight)
		} else if (a.first+uint64(i))%regrowEvery == 0 {
			n.window = min(n.window+1, maxInFlight)
		}
		if w != nil {
			n.land(w, a, i)
		}
	}
}

// land ends the write that has a place in a convoy, unless it must be signed again.
func (n *numbering) land(w *write, a arrival, place int) {
	number := a.first + uint64(place)
	if a.err != nil || !a.receipt.value[place].GetSuperseded() {
		n.noteAhead(w)
	}
	if a.err != nil {
		if n.grant.Revoked && number >= n.taken {
			w.end(Saved{}, errBarred)
		} else {
			w.end(Saved{}, fmt.Errorf("%w: %w", ErrUnconfirmed, a.err))
		}
		return
	}
	switch r, saved := a.receipt.value[place], (Saved{number, a.receipt.stamp.version, a.receipt.stamp.root}); {
	case r == nil:
		w.end(Saved{}, errBarred)
	case r.Superseded:
		w.losses, n.lost = w.losses+1, append(n.lost, w)
	case r.Result != pb.WriteResult_WRITE_RESULT_APPLIED:
		w.end(saved, &RefusedError{r.Result, int(r.Operation), r.Reason})
	default:
		w.end(saved, nil)
	}
}

// advance notes that a saved version has taken all numbers below one.
func (n *numbering) advance(taken uint64) {
	if taken <= n.taken {
		return
	}
	for _, c := range n.convoys {
		if c.end() > n.taken {
			c.moved = time.Now()
		}
	}
	n.taken, n.next = taken, max(n.next, taken)
}

// review starts to read the grant, if writes wait for their numbers or their receipts and nothing has been heard.
func (n *numbering) review() {
	waiting := len(n.lost) > 0 || n.app.hasWaiting()
	stuck := slices.ContainsFunc(n.convoys, func(c *convoy) bool { return time.Since(c.moved) >= reviewEvery })
	if due := waiting && !n.sure() || stuck && time.Since(n.asked) >= reviewEvery; n.reviewing || !due {
		return
	}
	name := n.app.key.Public().String()
	if len(n.convoys) > 0 { // A key that has been replaced finds no grant.
		name = n.grant.Name
	}
	n.reviewing, n.asked = true, time.Now()
	go func(was *Grant) {
		grant, err := n.app.client.savedGrant(name)
		if err == nil && name == was.GetName() {
			grant, err = asSeenBy(was, grant)
		}
		n.reviews <- review{grant, err}
	}(n.grant)
}

// savedGrant reads a grant at a saved version. It makes sure of any answer that would stop a writer, which may follow its grant at once.
func (c *Client) savedGrant(application string) (*Grant, error) {
	grant, asOf, err := c.Grant(c.ctx, application)
	if asOf.Stale || grant.GetRevoked() || errors.Is(err, ErrNotFound) { // A slow poll is stale too.
		grant, _, err = c.Grant(c.ctx, application, Linearizable())
	}
	return grant, err
}

// asSeenBy returns a grant as it stands for the key of an earlier one. To that key, a replacement is a revocation.
func asSeenBy(was, is *Grant) (*Grant, error) {
	if is.Id != was.Id || is.Generation < was.Generation {
		return nil, errors.New("a recovery has taken back the grant")
	}
	is.Generation, is.Revoked = was.Generation, is.Revoked || is.Generation > was.Generation
	return is, nil
}

func (n *numbering) reviewed(r review) {
	switch n.reviewing = false; {
	case errors.Is(r.err, ErrNotFound):
		n.refuse(fmt.Errorf("%w: the plan has no grant for %s", ErrNotGranted, n.app.key.Public()))
	case r.err != nil:
		n.refuse(fmt.Errorf("nothing was sent: %w", r.err))
	default:
		n.follow(r.grant)
	}
}

// follow takes in the grant that a saved version has.
func (n *numbering) follow(grant *Grant) {
	if len(n.convoys) == 0 {
		n.carriers.forget()
	}
	if grant.Id != n.grant.GetId() {
		n.taken, n.next, n.anchor, n.runEnd = 0, 0, 0, 0
	}
	n.grant, n.heard = grant, time.Now()
	if n.advance(grant.NextNumber); !grant.Revoked {
		return
	}
	n.refuse(errBarred)
	for _, c := range n.convoys {
		if c.first >= n.taken && c.recall != nil {
			c.recall()
		}
	}
}

// refuse ends the writes that have waited for a number since before the last review, unless a receipt has come meanwhile.
func (n *numbering) refuse(why error) {
	if n.sure() {
		return
	}
	for _, w := range n.lost {
		w.end(Saved{}, why)
	}
	n.lost = nil
	n.app.drop(why, func(w *write) bool { return !w.began.After(n.asked) })
}
