package receipt

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// cacheSize is the number of recent heights that a Cache holds: some seconds' worth.
const cacheSize = 1024

// Certificate is a commit certificate whose signatures may be unchecked.
type Certificate struct {
	Header cert.Header
	// Raw is the encoded pb.Certificate.
	Raw []byte
	// packed stands in for Raw in a receipt. A Cache that knows the header never decodes it.
	packed []byte
}

func (c *Certificate) encode(l *cert.Lineage) error {
	if c.Raw != nil {
		return nil
	}
	wire, err := l.Unpack(c.packed, c.Header.Root)
	if err == nil {
		c.Raw, err = wire.MarshalVT()
	}
	c.packed = nil
	return err
}

// Cache remembers certificates that it has checked. It is safe for concurrent use, and its zero
// value is ready. A nil Cache checks every time.
type Cache struct {
	slots [cacheSize]slot
	// verifiers holds a Verifier for each certified key of a switch that was asked for.
	verifiers sync.Map
}

type slot struct {
	// mu is held while checking, since a certificate reaches many agents at the same moment.
	mu   sync.Mutex
	good atomic.Pointer[accepted]
}

type accepted struct {
	// roster is the newest of the lineage that accepted the certificate. Another lineage may know
	// that the epoch had ended sooner.
	roster  ident.Hash
	cluster ident.Cluster
	Certificate
}

// Peek finds the header in an encoded certificate. It does not decode the votes, which would cost
// more than all else that is done with a receipt that is not needed.
func Peek(raw []byte) (Certificate, error) {
	const headerField = 2
	for rest := raw; ; {
		number, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return Certificate{}, errors.New("the certificate is malformed, or has no header")
		}
		if number == headerField {
			header, _ := protowire.ConsumeBytes(rest[protowire.SizeTag(headerField):size])
			h, err := cert.ParseHeader(header)
			return Certificate{Header: h, Raw: raw}, err
		}
		rest = rest[size:]
	}
}

// Verify checks that the block of c is final, and returns a good certificate for it. That may be an
// earlier one with other signers: each home gathers its own five votes, and one check serves all.
func (cache *Cache) Verify(l *cert.Lineage, c Certificate) (Certificate, error) {
	if cache == nil {
		return verify(l, c)
	}
	s := &cache.slots[c.Header.Height%cacheSize]
	if good := s.good.Load(); good.covers(l, &c.Header) {
		return good.Certificate, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if good := s.good.Load(); good.covers(l, &c.Header) {
		return good.Certificate, nil
	}
	c, err := verify(l, c)
	if err == nil {
		s.good.Store(&accepted{l.Roster().Hash, l.Cluster(), c})
	}
	return c, err
}

func (a *accepted) covers(l *cert.Lineage, h *cert.Header) bool {
	return a != nil && a.Header == *h && a.roster == l.Roster().Hash && a.cluster == l.Cluster()
}

// Verifier returns the Verifier of a switch's key. The users of one Cache share it, and so its tables.
func (cache *Cache) Verifier(k Key) *keys.Verifier[keys.Switch] {
	v := k.enrolment.Key(k.Generation)
	if cache == nil {
		return v
	}
	shared, _ := cache.verifiers.LoadOrStore(v.Public(), v)
	return shared.(*keys.Verifier[keys.Switch])
}

func verify(l *cert.Lineage, c Certificate) (Certificate, error) {
	if err := c.encode(l); err != nil {
		return Certificate{}, err
	}
	var wire pb.Certificate
	if err := wire.UnmarshalVTUnsafe(c.Raw); err != nil {
		return Certificate{}, fmt.Errorf("malformed certificate: %w", err)
	}
	signed, err := l.VerifyCommit(&wire)
	if err != nil {
		return Certificate{}, err
	}
	if signed != c.Header {
		return Certificate{}, errors.New("the certificate has two headers")
	}
	return c, nil
}
