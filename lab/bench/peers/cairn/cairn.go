// Package cairn enters Cairn in the comparison: the real controller with its default settings, on
// the lab's delayed network.
package cairn

import (
	"context"
	"log/slog"
	"path/filepath"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/bench/peers/load"
	"github.com/cairn-sdn/cairn/lab/bench/peers/stage"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Run runs a controller until ctx ends.
func Run(ctx context.Context, s stage.Stage) error {
	conf, err := s.Config()
	if err != nil {
		return err
	}
	roster := conf.Lineage.Roster()
	address := roster.Member(s.Self).PeerAddress
	parts := controller.Standard()
	parts.Network = s.Sites(roster).Host(address, address)
	// Every cluster of a comparison has the same keys, so a watermark that outlived one would call the next one's disks old.
	parts.RuntimeDir = filepath.Join(s.Dir, "runtime")
	return controller.Run(ctx, conf, parts, slog.Default())
}

// Checker checks receipts as an agent does: the certificate, and the proof under its root.
func Checker(lineage *cert.Lineage) load.Checker {
	var cache receipt.Cache
	return func(r *pb.SwitchRecord) (load.Answer, error) {
		c, err := receipt.Peek(r.Certificate)
		if err != nil {
			return load.Answer{}, err
		}
		if _, err := cache.Verify(lineage, c); err != nil {
			return load.Answer{}, err
		}
		answer, err := load.Proved(c.Header.Root, r)
		answer.Term = c.Header.Term
		return answer, err
	}
}
