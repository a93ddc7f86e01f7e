package rescue

import (
	"errors"
	"math"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/blocklog"
)

// keepBlocks keeps for mirrors the last blocks of an epoch, which a recovery is about to drop from the log:
// the final ones, and those that were only locked until the order named them.
func (f Folder) keepBlocks(finals []durable.Final, held durable.State, recovered *cert.Lineage) error {
	if last, named := recovered.RecoveredFrom(held.Head.Header.Epoch); named {
		if blocks, whole := durable.PoolOf(held.Blocks).Chain(&held.Head.Header, last.Hash()); whole {
			finals = append(finals, durable.Head{Header: last}.Finals(blocks)...)
		}
	}
	log, err := blocklog.Open(f.Disk, f.Dir, f.Owner.Cluster, math.MaxInt64) // The controller trims it.
	if err != nil {
		return err
	}
	err = log.Begin(time.Now(), true)
	log.Add(catchup.Keep(finals))
	return errors.Join(err, log.Close())
}
