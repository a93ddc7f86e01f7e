package remote

import (
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// showEvery spaces the certificates that one controller is shown.
const showEvery = time.Second

// Witness holds a reader's newest certificate. To a controller, that can show that its disk is old, or that the log has forked.
// The zero value holds none. It is safe for concurrent use.
type Witness struct{ newest atomic.Pointer[witnessed] }

type witnessed struct {
	certificate *pb.Certificate
	mark        cert.Mark
}

// See takes a verified commit certificate, or nil.
func (w *Witness) See(c *pb.Certificate) {
	h, err := cert.ParseHeader(c.GetHeader())
	for err == nil {
		old := w.newest.Load()
		if old != nil && !h.Mark().After(old.mark) || w.newest.CompareAndSwap(old, &witnessed{c, h.Mark()}) {
			return
		}
	}
}

// Newest returns the certificate, or nil.
func (w *Witness) Newest() *pb.Certificate {
	if newest := w.newest.Load(); newest != nil {
		return newest.certificate
	}
	return nil
}

// Audience remembers when one server was last shown a certificate. Its zero value is ready for use.
type Audience struct{ shown atomic.Pointer[time.Time] }

// ShowTo returns the certificate for a HeadRequest, or nil if that server has had one lately.
func (w *Witness) ShowTo(a *Audience) *pb.Certificate {
	newest, last := w.newest.Load(), a.shown.Load()
	if newest == nil || last != nil && time.Since(*last) < showEvery || !a.shown.CompareAndSwap(last, new(time.Now())) {
		return nil
	}
	return newest.certificate
}
