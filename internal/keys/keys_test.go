package keys

import (
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/cairn-sdn/cairn/internal/ident"
)

var (
	cluster = ident.Cluster(ident.Sum([]byte("cluster")))
	digest  = ident.Sum([]byte("message"))
)

// verdicts returns what each way of verifying says, the last in a batch among good signatures.
func verdicts(key Public[Switch], purpose Purpose[Switch], cluster ident.Cluster, sig []byte) []bool {
	var alone, among Batch[Switch]
	alone.Add(NewVerifier(key), purpose, cluster, digest, sig)
	among.Add(NewVerifier(key), purpose, cluster, digest, sig)
	for i := range 3 {
		other := FromSeed[Switch]([32]byte{9, byte(i)})
		among.Add(NewVerifier(other.Public()), Report, cluster, digest, other.Sign(Report, cluster, digest))
	}
	all := among.Verify()
	if slices.Contains(all[1:], false) {
		panic("a good signature failed beside another")
	}
	return []bool{key.Verify(purpose, cluster, digest, sig), NewVerifier(key).Verify(purpose, cluster, digest, sig), alone.Verify()[0], all[0]}
}

func TestSignatureMeansOneThing(t *testing.T) {
	key := FromSeed[Switch]([32]byte{1})
	sig := key.Sign(Report, cluster, digest)
	if v := verdicts(key.Public(), Report, cluster, sig); slices.Contains(v, false) {
		t.Errorf("a good signature: %v", v)
	}
	for name, v := range map[string][]bool{
		"another purpose": verdicts(key.Public(), LinkStatement, cluster, sig),
		"another cluster": verdicts(key.Public(), Report, ident.Cluster{}, sig),
		"another key":     verdicts(FromSeed[Switch]([32]byte{2}).Public(), Report, cluster, sig),
		"cut short":       verdicts(key.Public(), Report, cluster, sig[:63]),
		"missing":         verdicts(key.Public(), Report, cluster, nil),
	} {
		if slices.Contains(v, true) {
			t.Errorf("%s: %v", name, v)
		}
	}
}

func TestA10SmallOrderPointInRGetsOneVerdict(t *testing.T) {
	secret, nonce := scalar.NewFromUint64(12345), scalar.NewFromUint64(67890)
	encode := func(p *curve.EdwardsPoint) []byte { return curve.NewCompressedEdwardsY().SetEdwardsPoint(p)[:] }
	times := func(s *scalar.Scalar) *curve.EdwardsPoint {
		return curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
	}
	key, err := NewPublic[Switch](encode(times(secret)))
	if err != nil {
		t.Fatal(err)
	}
	for i, torsion := range curve.EIGHT_TORSION {
		r := encode(curve.NewEdwardsPoint().Add(times(nonce), torsion))
		hash := sha512.Sum512(slices.Concat(r, key.Bytes(), signedBytes(Report, cluster, digest)))
		k, _ := scalar.NewFromBytesModOrderWide(hash[:])
		s, _ := scalar.New().Add(nonce, k.Mul(k, secret)).MarshalBinary()
		// Batches use random weights, under which a cofactorless rule would pass now and then.
		for range 8 {
			if v := verdicts(key, Report, cluster, slices.Concat(r, s)); slices.Contains(v, false) {
				t.Fatalf("torsion point %d: %v", i, v)
			}
		}
	}
}

func TestA10ZeroKeyVerifiesNothing(t *testing.T) {
	// R is the identity and S is 0, which ZIP-215 accepts for any key of small order.
	sig := make([]byte, SignatureSize)
	sig[0] = 1
	if v := verdicts(Public[Switch]{}, Report, cluster, sig); slices.Contains(v, true) {
		t.Errorf("the zero key: %v", v)
	}
	if (*Verifier[Switch])(nil).Verify(Report, cluster, digest, sig) {
		t.Error("a missing key verifies")
	}
	for _, torsion := range curve.EIGHT_TORSION {
		b := curve.NewCompressedEdwardsY().SetEdwardsPoint(torsion)[:]
		if _, err := NewPublic[Switch](b); err == nil {
			t.Errorf("%x may enrol", b)
		}
	}
}

func TestTextKeepsRolesAndSecretsApart(t *testing.T) {
	key := Generate[Switch]()
	if back, err := ParsePrivate[Switch](key.Secret() + "\r\n"); err != nil || back.Public() != key.Public() {
		t.Errorf("the private key does not read back: %v", err)
	}
	if back, err := ParsePublic[Switch](key.Public().String()); err != nil || back != key.Public() {
		t.Errorf("the public key does not read back: %v", err)
	}
	if _, err := ParsePublic[Controller](key.Public().String()); err == nil {
		t.Error("a switch's key passes for a controller's")
	}
	_, secret, _ := strings.Cut(key.Secret(), ":")
	_, err := ParsePublic[Switch](key.Secret())
	if printed := fmt.Sprintf("%v %v %+v", err, key, key); err == nil || strings.Contains(printed, secret) || strings.Contains(printed, hex.EncodeToString(key.key.Seed())) {
		t.Errorf("a secret is accepted as public, or printed: %s", printed)
	}
}

func FuzzParsePublic(f *testing.F) {
	f.Add(FromSeed[Switch]([32]byte{}).Public().String())
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = ParsePrivate[Switch](text)
		if key, err := ParsePublic[Switch](text); err == nil {
			if back, err := ParsePublic[Switch](key.String()); err != nil || back != key || key.IsZero() {
				t.Errorf("%q does not read back", text)
			}
		}
	})
}

func TestABatchStartsEmptyAfterItsVerdicts(t *testing.T) {
	var b Batch[Switch]
	key := FromSeed[Switch]([32]byte{1})
	v, sig := NewVerifier(key.Public()), key.Sign(Report, cluster, digest)
	for _, want := range [][]bool{{true, true, true}, {false}, nil, {true, false}} {
		for _, good := range want {
			claimed := digest
			if !good {
				claimed[0]++
			}
			b.Add(v, Report, cluster, claimed, sig)
		}
		if got := b.Verify(); !slices.Equal(got, want) {
			t.Errorf("the verdicts are %v; want %v", got, want)
		}
	}
}
