package evidence

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Limits on an application's writes.
const (
	MaxWriteSize  = 64 << 10
	MaxOperations = 256
	// WriteWindow is how far past its newest saved write an application may send.
	WriteWindow = 1024
)

// SignWrite returns the entry for a write.
func SignWrite(cluster ident.Cluster, key keys.Private[keys.Application], w *pb.Write) []byte {
	body, _ := w.MarshalVT() // It never fails.
	return Wrap(KindWrite, key.Sign(keys.Write, cluster, ident.Sum(body)), body)
}
