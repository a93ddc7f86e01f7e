package receipt_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func cluster(t testing.TB, seed uint64) *notary.Notary {
	network := &netfile.Network{Switches: []netfile.Switch{{Name: "s", Region: "r", Role: netfile.Core}}}
	c, err := bootstrap.New(network, bootstrap.Options{Seed: seed})
	if err != nil {
		t.Fatal(err)
	}
	return notary.New(c, time.Unix(2e9, 0))
}

func encode(c *pb.Certificate) []byte {
	raw, _ := c.MarshalVT()
	return raw
}

func check(cache *receipt.Cache, l *cert.Lineage, raw []byte) (receipt.Certificate, error) {
	c, err := receipt.Peek(raw)
	if err != nil {
		return c, err
	}
	return cache.Verify(l, c)
}

func TestCacheVouchesOnlyForWhatItChecked(t *testing.T) {
	n, cache := cluster(t, 1), new(receipt.Cache)
	v := n.Ring.Latest()
	good, unsigned := encode(v.Proof.Certificate), encode(&pb.Certificate{Kind: cert.Commit, Header: v.Header.Bytes()})
	if _, err := check(cache, n.Lineage(), unsigned); err == nil {
		t.Error("a certificate with no votes passes")
	}
	for _, raw := range [][]byte{good, unsigned} {
		if c, err := check(cache, n.Lineage(), raw); err != nil || !slices.Equal(c.Raw, good) {
			t.Errorf("a final block does not come back with its good certificate: %v", err)
		}
	}
	if _, err := check(cache, cluster(t, 2).Lineage(), good); err == nil {
		t.Error("another cluster takes the certificate from the cache")
	}
}

func FuzzCertificate(f *testing.F) {
	n := cluster(f, 1)
	v := n.Ring.Latest()
	good, forged := encode(v.Proof.Certificate), v.Header
	forged.Root[0]++
	f.Add(good)
	// Of two headers, a decoder keeps the last, and Peek sees the first.
	f.Add(slices.Concat(encode(&pb.Certificate{Header: forged.Bytes()}), good))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if c, err := check(new(receipt.Cache), n.Lineage(), raw); err == nil && c.Header != v.Header {
			t.Fatalf("a header passes that nobody signed: %+v", c.Header)
		}
	})
}
