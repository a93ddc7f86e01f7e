package rescue

import (
	"context"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ViewShown fetches the version that a mirror has shown, as a backup. Its View is nil if some backup is as new.
func (e *Evidence) ViewShown(ctx context.Context, mirror *remote.Server, shown desk.Receipt) (snapshot.Snapshot, error) {
	var newest durable.Head
	for _, b := range e.Backups {
		if durable.Compare(&b.Head.Header, &newest.Header) > 0 && checkHead(shown.Lineage, b.Head) == nil {
			newest = b.Head
		}
	}
	var base merkle.Tree
	if durable.Compare(&newest.Header, &shown.Header) >= 0 {
		return snapshot.Snapshot{}, nil
	} else if newest.View != nil {
		base = newest.View.Tree()
	}
	v, err := catchup.Assemble(shown.Header, base, func(request *pb.CatchupRequest, take func(*pb.CatchupReply) error) error {
		reply, err := mirror.Catchup(ctx, request)
		if err != nil {
			return err
		}
		return take(reply)
	})
	if err != nil {
		return snapshot.Snapshot{}, fmt.Errorf("it did not give version %d: %w", shown.Header.Version(), err)
	}
	head := durable.Head{View: v, Header: shown.Header, Certificate: shown.Certificate}
	return snapshot.Snapshot{State: durable.State{Head: head, Lineage: shown.Lineage.Until(head.Header.Epoch)}}, nil
}
