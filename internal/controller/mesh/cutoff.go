package mesh

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Abuse is the offence of a peer that sends malformed messages. The mesh closes that connection, and leaves
// any penalty to whoever calls CutOff.
type Abuse struct {
	From ident.Member
	error
}

func (a Abuse) Unwrap() error { return a.error }

var errCutOff = errors.New("the peer was cut off")

// CutOff names the peers that are not to be read from now on, so that TCP pushes back and they cost nothing.
func (m *Mesh) CutOff(members []ident.Member) {
	for _, p := range *m.peers.Load() {
		p.cutOff.Store(slices.Contains(members, p.id))
	}
}

// serveCutOff returns nil at once if the peer is read. Otherwise it waits until it is, and returns an
// error, so that the connection closes and takes its backlog with it.
func (p *peer) serveCutOff(ctx context.Context) error {
	if !p.cutOff.Load() {
		return nil
	}
	tick := time.NewTicker(heartbeatEvery / 4)
	defer tick.Stop()
	for ctx.Err() == nil && p.cutOff.Load() {
		select {
		case <-tick.C:
		case <-ctx.Done():
		}
	}
	return errCutOff
}
