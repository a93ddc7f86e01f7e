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

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys/comb"
)

var (
	cluster = ident.Cluster(ident.Sum([]byte("cluster")))
	digest  = ident.Sum([]byte("message"))
)

// withLibrary runs f as on a processor without AVX2.
func withLibrary(f func()) {
	defer overruled.Store(overruled.Swap(true))
	f()
}

// verdicts returns what each way of verifying says, with the arithmetic of this processor and with the library's.
func verdicts(key Public[Switch], purpose Purpose[Switch], cluster ident.Cluster, sig []byte) (all []bool) {
	ask := func() {
		all = slices.Concat(all, verdictsAs(key, purpose, cluster, sig), verdictsAs(Public[Controller](key), Purpose[Controller](purpose), cluster, sig))
	}
	ask()
	withLibrary(ask)
	if overruled.Load() {
		panic("the library accepted what the lanes refused")
	}
	return all
}

func verdictsAs[R Role](key Public[R], purpose Purpose[R], cluster ident.Cluster, sig []byte) []bool {
	var alone, among Batch[R]
	v := NewEnrolled[R](key.Array())
	alone.Add(v, purpose, cluster, digest, sig)
	among.Add(v, purpose, cluster, digest, sig)
	for i := range 3 {
		other := FromSeed[R]([32]byte{9, byte(i)})
		among.Add(NewVerifier(other.Public()), purpose, cluster, digest, other.Sign(purpose, cluster, digest))
	}
	all := among.Verify()
	if slices.Contains(all[1:], false) {
		panic("a good signature failed beside another")
	}
	all = []bool{all[0], alone.Verify()[0], key.Verify(purpose, cluster, digest, sig), v.LibraryOnly().Verify(purpose, cluster, digest, sig)}
	for range tablePays {
		all = append(all, v.Verify(purpose, cluster, digest, sig))
	}
	return all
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

func encodePoint(p *curve.EdwardsPoint) []byte {
	return curve.NewCompressedEdwardsY().SetEdwardsPoint(p)[:]
}

func timesBase(n uint64) *curve.EdwardsPoint {
	return curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(n))
}

// signWith returns a key, and its signature with r taken for the nonce's multiple of the base point.
func signWith(nonce uint64, r []byte) (Public[Switch], []byte) {
	const secret = 12345
	key := Public[Switch]{[PublicSize]byte(encodePoint(timesBase(secret)))}
	hash := sha512.Sum512(slices.Concat(r, key.Bytes(), signedBytes(Report, cluster, digest)))
	k, _ := scalar.NewFromBytesModOrderWide(hash[:])
	s, _ := scalar.New().Add(scalar.NewFromUint64(nonce), k.Mul(k, scalar.NewFromUint64(secret))).MarshalBinary()
	return key, slices.Concat(r, s)
}

func TestEveryRThatZIP215AllowsGetsOneVerdict(t *testing.T) {
	identityPlusP := slices.Concat([]byte{0xee}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f})
	negativeZero := slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80})
	byNonce := map[uint64][][]byte{0: {identityPlusP, negativeZero}}
	for _, nonce := range []uint64{0, 67890} {
		for _, torsion := range curve.EIGHT_TORSION {
			byNonce[nonce] = append(byNonce[nonce], encodePoint(curve.NewEdwardsPoint().Add(timesBase(nonce), torsion)))
		}
		for _, r := range byNonce[nonce] {
			key, sig := signWith(nonce, r)
			// The library's batches use random weights, under which a cofactorless rule would pass now and then.
			for range 4 {
				if v := verdicts(key, Report, cluster, sig); slices.Contains(v, false) {
					t.Fatalf("R = %x: %v", r, v)
				}
			}
		}
	}
}

func TestAResponseThatIsNotReducedIsRefused(t *testing.T) {
	key, sig := signWith(1, encodePoint(timesBase(1)))
	order, _ := scalar.BASEPOINT_ORDER.MarshalBinary()
	carry := 0
	for i, b := range order {
		carry += int(sig[32+i]) + int(b)
		sig[32+i], carry = byte(carry), carry>>8
	}
	if v := verdicts(key, Report, cluster, sig); slices.Contains(v, true) {
		t.Error(v)
	}
}

func TestKeysThatMayNotEnrolVerifyNothing(t *testing.T) {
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
		b := encodePoint(torsion)
		if _, err := NewPublic[Switch](b); err == nil {
			t.Errorf("%x may enrol", b)
		}
		if v := verdicts(Public[Switch]{[PublicSize]byte(b)}, Report, cluster, sig); slices.Contains(v, true) {
			t.Errorf("%x: %v", b, v)
		}
	}
	if v := verdicts(Public[Switch]{[PublicSize]byte{2}}, Report, cluster, sig); slices.Contains(v, true) {
		t.Errorf("a key that is no point: %v", v)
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

func TestSignaturesDoNotDependOnTheProcessor(t *testing.T) {
	key := FromSeed[Controller]([32]byte{1})
	own := key.Sign(Answer, cluster, digest)
	withLibrary(func() {
		if library := key.Sign(Answer, cluster, digest); !slices.Equal(own, library) {
			t.Errorf("%x, but the library makes %x", own, library)
		}
	})
}

func TestAWrongRefusalIsOverruledAndEndsTheUseOfTheLanes(t *testing.T) {
	if err := Accelerated(); err != nil {
		t.Skip(err)
	}
	defer overruled.Store(false)
	// A key that changes once its table is made stands for a damaged table.
	key, v := FromSeed[Switch]([32]byte{1}), NewVerifier(FromSeed[Switch]([32]byte{2}).Public())
	sig := key.Sign(Report, cluster, digest)
	if v.Verify(Report, cluster, digest, sig) || Accelerated() != nil {
		t.Fatal("a forgery passes, or counts as a fault")
	}
	v.fast.Init(key.Public().Array(), false)
	if !v.Verify(Report, cluster, digest, sig) || Accelerated() == nil {
		t.Error("the refusal stands, or the lanes are still in use")
	}
}

func TestLibraryOnlyIsDeafToAWrongAcceptance(t *testing.T) {
	if err := Accelerated(); err != nil {
		t.Skip(err)
	}
	// With the thief's table in place of the victim's, the lanes take the thief's signatures for the victim's.
	thief, victim := FromSeed[Switch]([32]byte{1}), FromSeed[Switch]([32]byte{2}).Public()
	v := NewVerifier(thief.Public())
	v.Verify(Report, cluster, digest, nil)
	v.fast.Init(victim.Array(), false)
	forged := comb.NewSigner([64]byte(slices.Concat(thief.key.Seed(), victim.Bytes()))).Sign(signedBytes(Report, cluster, digest))
	if !v.Verify(Report, cluster, digest, forged[:]) {
		t.Fatal("the fault was not planted")
	}
	if v.LibraryOnly().Verify(Report, cluster, digest, forged[:]) {
		t.Error("the forgery passes")
	}
}

func TestWarmedKeysGiveTheSameVerdicts(t *testing.T) {
	check := func() {
		var signatures [][]byte
		verifiers := []*Verifier[Switch]{NewEnrolled[Switch]([PublicSize]byte{2})} // That is no point.
		for i := range byte(21) {
			key := FromSeed[Switch]([32]byte{i})
			verifiers, signatures = append(verifiers, NewVerifier(key.Public())), append(signatures, key.Sign(Report, cluster, digest))
		}
		Warm(verifiers)
		for i, v := range verifiers {
			for j, sig := range signatures {
				if got := v.Verify(Report, cluster, digest, sig); got != (i == j+1) {
					t.Errorf("key %d says %t of signature %d", i, got, j)
				}
			}
		}
	}
	check()
	withLibrary(check)
}
