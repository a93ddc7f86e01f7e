package rescue

import (
	"context"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Survivors on old disks cannot tell that they are. So a draft also asks whoever else is in reach for its newest certificate.

// lostPatience bounds the wait for controllers that have given no evidence. Most are gone.
const lostPatience = 3 * time.Second

// Witness returns a server's proof of its newest version, as a receipt that holds no change. Its Certificate is nil if the server has none.
func Witness(ctx context.Context, server *remote.Server, known *cert.Lineage) (r desk.Receipt, err error) {
	head, err := server.Head(ctx, &pb.HeadRequest{Epoch: known.Roster().Epoch, Certificate: true, KnownRules: uint32(evidence.CurrentRules)})
	if err != nil || len(head.Certificate.GetVotes()) == 0 {
		return r, err
	}
	r.Lineage, _ = known.Advance(0, head.Changes) // What is sound of them counts.
	if r.Header, err = verified(r.Lineage, head.Certificate); err == nil && head.Certificate.Kind == cert.Commit {
		r.Certificate = head.Certificate
	}
	return r, err
}

// Canvass adds the newest certificate of each controller that has given no evidence, and yet answers.
func (d Desk) Canvass(ctx context.Context, found *Evidence) {
	var mu sync.Mutex
	known := found.Newest()
	silent := membersOf(known.Roster(), func(m *cert.Member) bool { return found.Backups[evidenceOf(m)].Lineage == nil })
	d.Timeout = min(d.Timeout, lostPatience)
	d.each(ctx, silent, func(ctx context.Context, r Remote) error {
		shown, err := Witness(ctx, r.server, known)
		mu.Lock()
		defer mu.Unlock()
		found.AddReceipt(shown)
		return err
	})
}

func evidenceOf(m *cert.Member) string { return "the evidence of " + m.Name }
