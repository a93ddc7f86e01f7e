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
)

var errBarred = fmt.Errorf("%w: it has been revoked or replaced", ErrNotGranted)

var errOvertaken = errors.New("nothing was saved: another holder of the key took its number, and a later write of the same service has gone ahead")

// numbering is the loop that gives an application's writes their numbers, and tells each how it ended. It runs while there
// are writes, and alone touches these fields.
//
// Numbers have no gaps, so a write waits for all before it. Hence whenever a caller waits, a write is under way for every number from
// taken up to next. A number whose write was given up gets an empty one. One with operations could lose it to the
// write that was given up, and so lose its place in the order.
//
// The callers' writes form runs, in which each names the one before. If another holder of the key takes a number, the rest of the run
// does nothing, and is signed again as a new one. That begins only when the last has ended and no number is open, so no write
// passes another, whoever signed that.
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
	// last is the hash of the newest write with operations, and runEnd the number after it.
	last   ident.Hash
	runEnd uint64
	// convoys has those that are boarding or under way, and departed is when the last one left.
	convoys  []*convoy
	departed time.Time
	// window is how many numbers may be under way, before a further write must wait.
	window int
	// held has the writes that wait for a new run, as after another holder of the key took their numbers. They keep their room.
	held  []*write
	turns turns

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
		if len(n.convoys) == 0 && len(n.held) == 0 && !n.reviewing && n.app.rest() {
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
func (n *numbering) admit() {
	if resume := n.turns.resume; !resume.IsZero() && !time.Now().Before(resume) { // The other holder has taken numbers since.
		n.turns.resume, n.heard = time.Time{}, time.Now().Add(-numberKept)
	}
	n.held = slices.DeleteFunc(n.held, func(w *write) bool {
		why := w.ctx.Err()
		if why == nil && w.overtaken {
			why = errOvertaken
		}
		if why != nil {
			w.end(Saved{}, why)
		}
		return why != nil
	})
	for room := n.window - n.underWay() - len(n.held); n.sure() && room > 0; room-- {
		w := n.app.pop()
		if w == nil {
			break
		}
		if len(n.held) == 0 && n.next == n.runEnd {
			n.sign(w, n.next, 0)
		} else {
			n.held = append(n.held, w)
		}
	}
	if len(n.held) > 0 && n.sure() && n.next == n.taken && !n.running() && n.turns.resume.IsZero() {
		n.beginRun()
	}
	n.fill()
}

// beginRun signs the writes that are held.
func (n *numbering) beginRun() {
	slices.SortFunc(n.held, func(a, b *write) int { return cmp.Compare(a.serial, b.serial) })
	losses := 0
	n.runEnd = 0
	for _, w := range n.held {
		losses = max(losses, w.losses)
		n.sign(w, n.next, rand.Uint64())
	}
	n.held = nil
	reach, nonce := n.turns.ask(losses)
	for range min(reach, evidence.WriteWindow-(n.next-n.taken)) {
		n.sign(nil, n.next, nonce)
	}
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
	note(n.held)
	for _, c := range n.convoys {
		note(c.writes)
	}
}

// fill signs an empty write for each open number, if a caller waits. That takes no room.
func (n *numbering) fill() {
	if !n.running() && (!n.sure() || len(n.held) == 0 && !n.app.hasWaiting()) {
		return
	}
	slices.SortFunc(n.convoys, func(a, b *convoy) int { return cmp.Compare(a.first, b.first) })
	number := n.taken
	fillTo := func(end uint64) {
		for ; number < min(end, n.taken+evidence.WriteWindow); number++ {
			n.sign(nil, number, rand.Uint64())
		}
	}
	for _, c := range n.convoys {
		fillTo(c.first)
		number = max(number, c.end())
	}
	fillTo(n.next)
}

func (n *numbering) entry(number, nonce uint64, operations ...*Operation) []byte {
	return evidence.SignWrite(n.app.client.cluster, n.app.key,
		&pb.Write{Application: n.grant.Name, Generation: n.grant.Generation, Number: number, Nonce: nonce, Operations: operations})
}

// sign puts a write, or for nil an empty one, in a convoy that has yet to leave. One that goes on with a run has a nonce of its own.
func (n *numbering) sign(w *write, number, nonce uint64) {
	var operations []*Operation
	if w != nil {
		if operations = w.operations; number == n.runEnd {
			nonce = evidence.NonceAfter(n.last)
		}
	}
	entry := n.entry(number, nonce, operations...)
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
	if pause := time.Until(n.turns.resume); pause > 0 {
		wait = min(wait, pause)
	}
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
	switch {
	case a.err == nil:
		n.hear(a)
	case cmp.Or(a.writes...) == nil:
		n.turnAway(fmt.Errorf("nothing was sent, as an earlier write's number is still open: %w", a.err), time.Now().Add(-confirmTimeout))
	case a.first < n.runEnd && n.runEnd <= a.end(): // Its numbers are likely to be filled.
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

// hear takes in a receipt's word on the numbers, and on whose turn it is.
func (n *numbering) hear(a arrival) {
	n.heard, n.turns.trip = time.Now(), a.took
	last := -1
	for i, r := range a.receipt.value {
		if n.advance(r.GetNextNumber()); !r.Taker.IsZero() {
			last = i
		}
	}
	switch {
	case last < 0:
	case a.receipt.value[last].GetSuperseded():
		n.turns.heed(a.receipt.value[last].Taker, func(nonce uint64) []byte { return n.entry(a.first+uint64(last), nonce) })
	case a.writes[last] == nil:
		n.turns.last = granted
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
	case r.WriteResponse == nil:
		w.end(Saved{}, errBarred)
	case r.Superseded:
		w.losses, n.held = w.losses+1, append(n.held, w)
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
	waiting := len(n.held) > 0 || n.app.hasWaiting()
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
		n.taken, n.next, n.runEnd = 0, 0, 0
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
	if !n.sure() {
		n.turnAway(why, n.asked)
	}
}

// turnAway ends the writes that began by some time, and have no number.
func (n *numbering) turnAway(why error, by time.Time) {
	early := func(w *write) bool { return !w.began.After(by) }
	n.held = slices.DeleteFunc(n.held, func(w *write) bool {
		if early(w) {
			w.end(Saved{}, why)
		}
		return early(w)
	})
	n.app.drop(why, early)
}
