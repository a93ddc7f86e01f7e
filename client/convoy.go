package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A call costs both ends more than the small write in it. So calls leave convoyEvery apart, and take all that has begun meanwhile, up to convoySize bytes.
const convoyEvery, convoySize = 10 * time.Millisecond, 6 << 10

// convoy is writes with consecutive numbers, which share a call and a proof. Each still holds or fails by itself.
type convoy struct {
	grant   *Grant
	first   uint64
	size    int
	entries []ident.Hash
	signed  []*pb.SignedWrite
	landed  []chan landing
}

// board puts a signed write in the convoy that is next to leave.
func (a *Application) board(grant *Grant, number uint64, entry []byte) <-chan landing {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := a.boarding
	if c == nil || c.grant != grant || number != c.first+uint64(len(c.entries)) || len(c.entries) == lookup.MaxWritesTogether || c.size+len(entry) > convoySize {
		c = &convoy{grant: grant, first: number}
		a.boarding = c
		time.AfterFunc(time.Until(a.departed.Add(convoyEvery)), func() { a.depart(c) })
	}
	landed := make(chan landing, 1)
	c.size, c.entries, c.landed = c.size+len(entry), append(c.entries, ident.Sum(entry)), append(c.landed, landed)
	c.signed = append(c.signed, &pb.SignedWrite{Signature: entry[1 : 1+keys.SignatureSize], Write: entry[1+keys.SignatureSize:]})
	return landed
}

func (a *Application) depart(c *convoy) {
	began := time.Now()
	a.mu.Lock()
	if a.departed = began; a.boarding == c {
		a.boarding = nil
	}
	a.mu.Unlock()
	request := &pb.WriteRequest{Write: c.signed[0].Write, Signature: c.signed[0].Signature, Following: c.signed[1:]}
	barred := func(ctx context.Context) bool {
		now, _, err := a.client.Grant(ctx, c.grant.Name)
		return err == nil && now.NextNumber <= c.first && (now.Generation > c.grant.Generation || now.Generation == c.grant.Generation && now.Revoked)
	}
	got, err := a.carry(request, question[outcomes]{query: lookup.Timeless(lookup.WrittenFrom(c.grant, c.first, c.entries))}, barred)
	if err != nil { // The numbers may still be free.
		a.mu.Lock()
		for i := range c.landed {
			a.lapsed = append(a.lapsed, c.first+uint64(i))
		}
		slices.Sort(a.lapsed)
		a.heard = time.Time{}
		a.mu.Unlock()
	}
	for i, landed := range c.landed {
		l := landing{err: err}
		if err == nil {
			l = landingOf(got.value[i], got.stamp)
		}
		a.leave(c.first+uint64(i), time.Since(began) >= carrierPatience)
		landed <- l
	}
}

func landingOf(r *pb.WriteResponse, at stamp) landing {
	if r == nil {
		return landing{err: fmt.Errorf("%w: it has been revoked or replaced", ErrNotGranted)}
	}
	switch saved := (Saved{r.NextNumber - 1, at.version, at.root}); {
	case r.Superseded:
		return landing{err: errSuperseded}
	case r.Result != pb.WriteResult_WRITE_RESULT_APPLIED:
		return landing{saved, &RefusedError{r.Result, int(r.Operation), r.Reason}}
	default:
		return landing{Saved: saved}
	}
}
