package evidence

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Limits on an application's writes.
const (
	// MaxWriteSize lets a forged one fit in a proof.
	MaxWriteSize  = MaxReportSize
	MaxOperations = 256
	// WriteWindow is how far past its newest saved write an application may send.
	WriteWindow = 1024
)

// SignWrite returns the entry for a write.
func SignWrite(cluster ident.Cluster, key keys.Private[keys.Application], w *pb.Write) []byte {
	body, _ := w.MarshalVT() // It never fails.
	return Wrap(KindWrite, key.Sign(keys.Write, cluster, ident.Sum(body)), body)
}

func (e *Entry) parseWrite() error {
	if len(e.Raw) > MaxWriteSize {
		return fmt.Errorf("the write has %d bytes; the limit is %d", len(e.Raw), MaxWriteSize)
	}
	e.Write = new(pb.Write)
	if err := e.Write.UnmarshalVT(e.Body); err != nil {
		return fmt.Errorf("malformed write: %w", err)
	}
	if n := len(e.Write.Operations); n > MaxOperations {
		return fmt.Errorf("a write has at most %d operations, not %d", MaxOperations, n)
	}
	// To skip a field would save a service other than the one that was signed.
	if hasUnknownField(e.Write) || slices.ContainsFunc(e.Write.Operations, func(op *pb.Operation) bool {
		return slices.ContainsFunc([]proto.Message{op, op.Put, op.Put.GetFrom(), op.Put.GetTo(), op.Put.GetConstraints()}, hasUnknownField)
	}) {
		return fmt.Errorf("%w of field in a write", ErrUnknownKind)
	}
	return nil
}

func hasUnknownField(m proto.Message) bool { return len(m.ProtoReflect().GetUnknown()) > 0 }

// Charge returns how many operations a write counts for against its application's rate. One with none only takes up its number.
// Its size counts too, since even a refused write is stored whole in every log and archive.
func (e *Entry) Charge() int { return max(len(e.Write.Operations), len(e.Raw)/bytesPerOperation, 1) }

const bytesPerOperation = 256
