package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxInFlight leaves a reader's key room for reads, among its requests in progress at one controller.
	maxInFlight = 192
	// Each late write makes that one less, down to minInFlight, and one in regrowEvery that are on time adds one. So in an
	// overload writes wait here, and not at the controllers, where each would be sent to all.
	minInFlight, regrowEvery = 32, 4
	// After so long with no receipt, a writer asks for its next number again, which also shows whether there is a quorum.
	numberKept = time.Second
	// A carrier is allowed carrierPatience before others are sent the write too. It is given up once no write has had a receipt for confirmTimeout.
	carrierPatience, confirmTimeout = 200 * time.Millisecond, 30 * time.Second
)

var errSuperseded = errors.New("another holder of the key took the number")

// outcomes has what came of each write in a call.
type outcomes = []*pb.WriteResponse

// landing is how one signed write ended.
type landing struct {
	Saved
	err error
}

// send signs operations with the next number, and has them carried.
//
// A rival with several writes in flight is always some numbers ahead. So a write that keeps losing its number leaps,
// further each time, and fills the numbers between with empty writes in case the rival does not.
func (a *Application) send(ctx context.Context, operations []*Operation, losses int) (<-chan landing, error) {
	if err := checkOperations(operations); err != nil {
		return nil, err
	}
	if err := enter(ctx, a.turn); err != nil {
		return nil, err
	}
	defer func() { <-a.turn }()
	if err := a.refresh(ctx); err != nil {
		return nil, err
	}
	for range rand.N(1 << min(losses, 7)) {
		if _, err := a.launch(ctx, nil); err != nil {
			return nil, err
		}
	}
	return a.launch(ctx, operations)
}

func enter(ctx context.Context, tokens chan<- struct{}) error {
	if ctx.Err() == nil {
		select {
		case tokens <- struct{}{}:
			return nil
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// refresh makes sure of the grant and the next number.
func (a *Application) refresh(ctx context.Context) error {
	if a.unheardFor() < numberKept {
		return nil
	}
	grant, asOf, err := a.client.Grant(ctx, a.key.Public().String())
	if asOf.Stale { // A slow poll says that too.
		grant, _, err = a.client.Grant(ctx, a.key.Public().String(), Linearizable())
	}
	switch {
	case errors.Is(err, ErrNotFound):
		return fmt.Errorf("%w: the plan has no grant for %s", ErrNotGranted, a.key.Public())
	case err != nil:
		return fmt.Errorf("nothing was sent: %w", err)
	case grant.Revoked:
		return fmt.Errorf("%w: the operators have revoked %s", ErrNotGranted, grant.Name)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.grant, a.next, a.heard = grant, max(a.next, grant.NextNumber), time.Now()
	if len(a.room) == a.withheld { // The nearest may be back.
		a.members = nil
	}
	return nil
}

// launch sees a write through even if its caller gives up, since those after it wait for its number.
//
// It first fills the lapsed numbers with empty writes. One with operations could lose such a number to the write that was given up, and so lose its place in the order.
func (a *Application) launch(ctx context.Context, operations []*Operation) (<-chan landing, error) {
	for {
		if err := enter(ctx, a.room); err != nil {
			return nil, err
		}
		grant, number, lapsed := a.takeNumber()
		write := &pb.Write{Application: grant.Name, Generation: grant.Generation, Number: number, Nonce: rand.Uint64()}
		if !lapsed {
			write.Operations = operations
		}
		if landed := a.board(grant, number, evidence.SignWrite(a.client.cluster, a.key, write)); !lapsed {
			return landed, nil
		}
	}
}

func (a *Application) takeNumber() (grant *Grant, number uint64, lapsed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.lapsed) > 0 {
		if number, a.lapsed = a.lapsed[0], a.lapsed[1:]; number >= a.grant.NextNumber {
			return a.grant, number, true
		}
	}
	a.next++
	return a.grant, a.next - 1, false
}

// leave ends a write's flight.
func (a *Application) leave(number uint64, late bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if late && a.withheld < maxInFlight-minInFlight {
		a.withheld++
		return
	}
	if <-a.room; !late && a.withheld > 0 && number%regrowEvery == 0 {
		a.withheld--
		<-a.room
	}
}

// carry sends some writes until a controller proves what came of their numbers, or 2f+1 say that none can.
// Those may only lag behind a new grant, so the rest are waited for unless barred confirms it.
func (a *Application) carry(request *pb.WriteRequest, receipt question[outcomes], barred func(context.Context) bool) (receipted proved[outcomes], _ error) {
	c := a.client
	ctx, cancel := a.whileMoving()
	defer cancel()
	for {
		m := c.members.Load()
		f := m.lineage.Roster().F()
		h := head{members: m, need: f + 1, orLater: true}
		var denied, forgotten atomic.Int64
		refusals := map[connect.Code]*atomic.Int64{connect.CodePermissionDenied: &denied, connect.CodeOutOfRange: &forgotten, connect.CodeInvalidArgument: &forgotten}
		err := race[proved[outcomes]]{
			head: h, order: a.order(h), first: 1, patience: carrierPatience,
			again: func(err error) bool {
				return ctx.Err() == nil && refusals[connect.CodeOf(err)] == nil && max(denied.Load(), forgotten.Load()) <= int64(2*f)
			},
			ask: func(ctx context.Context, p *peer) (got proved[outcomes], _ error) {
				reply, err := p.api.Write(ctx, request)
				if err == nil {
					if got, err = receipt.accept(c, h, p, reply.Receipt); err != nil || got.value != nil {
						return got, err
					}
					err = errors.New("its receipt is of a version without the write")
				} else if count := refusals[connect.CodeOf(err)]; count != nil && count.Add(1) > int64(2*f) && count == &denied && barred(ctx) {
					cancel()
				}
				return got, p.failed(err)
			},
			take: func(p *peer, got proved[outcomes]) int {
				receipted = got
				a.land(p, got)
				return 0
			},
		}.run(ctx)
		switch {
		case err == nil:
			return receipted, nil
		case denied.Load() > int64(2*f):
			return receipted, fmt.Errorf("%w: %w", ErrNotGranted, err)
		case forgotten.Load() > int64(2*f) || !elapsed.Pause(ctx, carrierPatience):
			return receipted, fmt.Errorf("%w: %w", ErrUnconfirmed, err)
		}
		_, _ = c.currentHead(ctx) // It brings any new members.
	}
}

// whileMoving returns a context that lasts for confirmTimeout, and then while receipts still come, as they do for writes that wait for the grant's rate.
func (a *Application) whileMoving() (context.Context, func()) {
	ctx, cancel := context.WithCancel(a.client.ctx)
	late := time.AfterFunc(confirmTimeout, func() {
		for ctx.Err() == nil && a.unheardFor() < confirmTimeout {
			elapsed.Pause(ctx, time.Second)
		}
		cancel()
	})
	return ctx, func() {
		late.Stop()
		cancel()
	}
}

func (a *Application) unheardFor() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.heard)
}

// order gives every write the same carriers. Writes that went by different lanes could each wait for the one before to commit.
func (a *Application) order(h head) []*peer {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.members != h.members {
		h.began = a.heard.Add(-numberKept)
		a.members, a.carriers = h.members, h.inOrder(quickQueue, 0)
	}
	return a.carriers
}

// land takes in a verified receipt. Whoever gave it carries the next writes.
func (a *Application) land(from *peer, got proved[outcomes]) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := slices.Index(a.carriers, from); i > 0 {
		a.carriers = slices.Concat(a.carriers[i:], a.carriers[:i])
	}
	for _, r := range got.value {
		a.next = max(a.next, r.GetNextNumber())
	}
	if !a.heard.IsZero() {
		a.heard = time.Now()
	}
}
