package comb

import (
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

type source struct {
	*rand.Rand
	stream *rand.ChaCha8
}

func newSource(seed byte) source {
	stream := rand.NewChaCha8([32]byte{seed})
	return source{rand.New(stream), stream}
}

func (s source) bytes(n int) []byte {
	b := make([]byte, n)
	_, _ = s.stream.Read(b)
	return b
}

func (s source) scalar() *scalar.Scalar {
	n, _ := scalar.NewFromBytesModOrderWide(s.bytes(64))
	return n
}

func multiple(n *scalar.Scalar, torsion int) []byte {
	p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, n)
	return encode(p.Add(p, curve.EIGHT_TORSION[torsion]))
}

func newKey(encoded []byte, busy bool) *Key {
	k := new(Key)
	k.Init([32]byte(encoded), busy)
	return k
}

// A signer may depart from RFC 8032 in all the ways that the holder of a key can.
type signer struct {
	secret *scalar.Scalar
	key    *Key
}

func (s source) signer(torsion int, busy bool) signer {
	secret := s.scalar()
	return signer{secret, newKey(multiple(secret, torsion), busy)}
}

// signWith takes r for an encoding of nonce times the base point.
func (s signer) signWith(nonce *scalar.Scalar, r, message []byte) Claim {
	hash := sha512.Sum512(slices.Concat(r, s.key.encoded[:], message))
	k, _ := scalar.NewFromBytesModOrderWide(hash[:])
	response, _ := scalar.New().Add(nonce, k.Mul(k, s.secret)).MarshalBinary()
	return Claim{s.key, message, slices.Concat(r, response)}
}

func (s source) sign(by signer, torsion int, message []byte) Claim {
	nonce := s.scalar()
	return by.signWith(nonce, multiple(nonce, torsion), message)
}

// libraryVerdict is the ZIP-215 rule, for the keys that may enrol.
func libraryVerdict(c Claim) bool {
	if c.Key == nil {
		return false
	}
	key := c.Key.encoded[:]
	return ed25519.VerifyWithOptions(key, c.Message, c.Signature, &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}) &&
		!libraryDecode(key).IsSmallOrder() && slices.Equal(encode(libraryDecode(key)), key)
}

// agree verifies claims in batches of each of the sizes, and returns how many are true.
func agree(t *testing.T, claims []Claim, sizes ...int) (good int) {
	t.Helper()
	want := make([]bool, len(claims))
	for i, c := range claims {
		if want[i] = libraryVerdict(c); want[i] {
			good++
		}
	}
	for _, size := range sizes {
		got := slices.Repeat([]bool{true}, len(claims))
		for at := 0; at < len(claims); at += size {
			Verify(claims[at:min(at+size, len(claims))], got[at:])
		}
		for i, c := range claims {
			if got[i] != want[i] {
				t.Fatalf("in batches of %d, claim %d is %v: message %x, signature %x", size, i, got[i], c.Message, c.Signature)
			}
		}
	}
	return good
}

var everyDivision = []int{1, 2, 3, 4, 5, 8, 9, groups*lanes + 1}

// forgetLargeTables keeps earlier tests from using up the limit.
func forgetLargeTables() {
	shared.Lock()
	defer shared.Unlock()
	clear(shared.tables)
}

func eachShape(t *testing.T, test func(t *testing.T, s source, busy bool)) {
	needVectors(t)
	for _, busy := range []bool{false, true} {
		t.Run(fmt.Sprint("busy=", busy), func(t *testing.T) {
			forgetLargeTables()
			test(t, newSource(5), busy)
		})
	}
}

func TestSelfTestPasses(t *testing.T) {
	needVectors(t)
	if err := Available(); err != nil {
		t.Fatal(err)
	}
}

func TestMessagesOfEveryLengthVerify(t *testing.T) {
	eachShape(t, func(t *testing.T, s source, busy bool) {
		by, claims := s.signer(0, busy), []Claim{}
		for _, n := range append(s.Perm(5*blockSize), 100_000) {
			claims = append(claims, s.sign(by, 0, s.bytes(n)))
		}
		if good := agree(t, claims, everyDivision...); good != len(claims) {
			t.Errorf("%d of %d are good", good, len(claims))
		}
	})
}

func TestEveryFlippedBitIsRefused(t *testing.T) {
	eachShape(t, func(t *testing.T, s source, busy bool) {
		c := s.sign(s.signer(0, busy), 0, s.bytes(79))
		whole, claims := slices.Concat(c.Key.encoded[:], c.Signature, c.Message), []Claim{}
		for bit := range 8 * len(whole) {
			b, key := slices.Clone(whole), c.Key
			if b[bit/8] ^= 1 << (bit % 8); bit < 256 {
				key = newKey(b[:32], busy)
			}
			claims = append(claims, Claim{key, b[96:], b[32:96]})
		}
		if good := agree(t, claims, 1, 64); good != 0 {
			t.Errorf("%d are good", good)
		}
	})
}

func TestTorsionInTheKeyOrInRIsAccepted(t *testing.T) {
	eachShape(t, func(t *testing.T, s source, busy bool) {
		var claims []Claim
		for inKey := range 8 {
			by := s.signer(inKey, busy)
			for i := range 32 {
				claims = append(claims, s.sign(by, i%8, s.bytes(79)))
			}
		}
		if good := agree(t, claims, everyDivision...); good != len(claims) {
			t.Errorf("%d of %d are good", good, len(claims))
		}
	})
}

func TestSmallOrderAndNonCanonicalEncodingsAgreeWithTheLibrary(t *testing.T) {
	eachShape(t, func(t *testing.T, s source, busy bool) {
		by, nought := s.signer(0, busy), scalar.New()
		var oddR, oddKey []Claim
		for _, e := range oddEncodings() {
			oddR = append(oddR, by.signWith(nought, e, nil))
			oddKey = append(oddKey, s.sign(signer{nought, newKey(e, busy)}, 0, nil))
		}
		if good := agree(t, oddR, everyDivision...); good < 14 || good == len(oddR) {
			t.Errorf("%d are good, but there are 14 encodings of small order, and others", good)
		}
		if good := agree(t, oddKey, 1, 8); good != 0 {
			t.Errorf("%d keys without an owner verify", good)
		}
		for _, c := range oddKey {
			key := c.Key.encoded[:]
			if p := libraryDecode(key); c.Key.hasTable() != (p != nil && !p.IsSmallOrder() && slices.Equal(encode(p), key)) {
				t.Errorf("whether %x has a table is %v", key, c.Key.hasTable())
			}
		}
	})
}

func TestNegatedRIsRefused(t *testing.T) {
	eachShape(t, func(t *testing.T, s source, busy bool) {
		by, nonce := s.signer(0, busy), s.scalar()
		c := by.signWith(nonce, multiple(scalar.New().Neg(nonce), 0), nil)
		if agree(t, []Claim{c}, 1) != 0 {
			t.Error("it is good")
		}
	})
}

func TestResponsePlusAMultipleOfTheOrderIsRefused(t *testing.T) {
	eachShape(t, func(t *testing.T, s source, busy bool) {
		claims := []Claim{s.sign(s.signer(0, busy), 0, nil)}
		for range 15 {
			c, carry := claims[len(claims)-1], uint64(0)
			c.Signature = slices.Clone(c.Signature)
			for i := range 32 {
				carry += uint64(c.Signature[32+i]) + order[i/8]>>(i%8*8)&0xff
				c.Signature[32+i], carry = byte(carry), carry>>8
			}
			claims = append(claims, c)
		}
		if good := agree(t, claims, 1, 8); good != 1 {
			t.Errorf("%d are good", good)
		}
	})
}

// No signer can choose the scalars in a signature, so the extreme ones are tried on the tables themselves.
func TestExtremeScalarsAreRecodedExactly(t *testing.T) {
	needVectors(t)
	s, table := newSource(6), baseTable()
	scalars := []*scalar.Scalar{scalar.New(), s.scalar()}
	for n := scalar.One(); len(scalars) < 3*256; n = scalar.New().Add(n, n) {
		scalars = append(scalars, n, scalar.New().Neg(n), scalar.New().Sub(n, scalar.One()))
	}
	for _, n := range scalars {
		b, _ := n.MarshalBinary()
		digits, rows, p := signsOf(uint256Of(b)), make([]row, large.combs+rowsAhead), *identity
		var m multiples
		for lane := range lanes {
			m.setLarge(lane, table, &digits, 0)
		}
		chooseLarge(&rows[0], &m.signs, &m.tables, large.combs)
		pointAddEntries(&p, &rows[0], large.combs)
		var z [2]element
		var got packed
		p.denominator(&z[0])
		invertAll(z[:1], z[1:])
		if p.encode(&got, &z[0]); got.lane(0) != uint256Of(multiple(n, 0)) {
			t.Fatalf("%x times the base point is %x", b, got.lane(0))
		}
		if secret := secretMultiple(uint256Of(b)); secret != got.lane(0) {
			t.Fatalf("in constant time, %x times the base point is %x", b, secret)
		}
	}
}

// mixed returns claims of many keys, of which about half are false in one way or another.
func (s source) mixed(n int) (claims []Claim) {
	var signers []signer
	for i := range 40 {
		signers = append(signers, s.signer(i/32*(i%8), i%10 == 0))
	}
	for range n {
		c := s.sign(signers[s.IntN(len(signers))], max(0, s.IntN(64)-56), s.bytes(s.IntN(200)))
		switch s.IntN(12) {
		case 0:
			c.Key = signers[s.IntN(len(signers))].key
		case 1:
			c.Key = nil
		case 2:
			c.Signature = append(c.Signature, 0)[:s.IntN(66)]
		case 3:
			c.Signature[s.IntN(64)]++
		case 4:
			c.Message = append(c.Message, 0)
		}
		claims = append(claims, c)
	}
	return claims
}

func TestMixedBatchesAgreeWithTheLibraryOnManyGoroutines(t *testing.T) {
	needVectors(t)
	forgetLargeTables()
	claims := newSource(7).mixed(2000)
	var all sync.WaitGroup
	for _, size := range append(everyDivision, len(claims)) {
		all.Go(func() {
			t.Run(fmt.Sprint(size), func(t *testing.T) {
				if good := agree(t, claims, size); good < len(claims)/2 || good > len(claims)*3/4 {
					t.Errorf("%d of %d are good", good, len(claims))
				}
			})
		})
	}
	all.Go(runtime.GC)
	all.Wait()
}

func TestATableOfZerosAcceptsNothing(t *testing.T) {
	needVectors(t)
	key := new(Key)
	key.small.Store(new(smallTable))
	for _, r := range oddEncodings() {
		verdict := []bool{true}
		if Verify([]Claim{{key, nil, append(r, make([]byte, 32)...)}}, verdict); verdict[0] {
			t.Errorf("R = %x is good", r)
		}
	}
}

func TestBusyKeysShareATable(t *testing.T) {
	needVectors(t)
	encoded := multiple(newSource(8).scalar(), 0)
	a, b := newKey(encoded, true), newKey(encoded, true)
	forgetLargeTables()
	MakeTables([]Claim{{Key: a}, {Key: b}})
	if a.large.Load() == nil || a.large.Load() != b.large.Load() {
		t.Error("they do not")
	}
}

func TestBusyKeysPastTheLimitGetSmallTables(t *testing.T) {
	needVectors(t)
	forgetLargeTables()
	s, claims := newSource(11), make([]Claim, maxLargeTables+10)
	for i := range claims {
		claims[i] = s.sign(s.signer(0, true), 0, nil)
	}
	if good := agree(t, claims, 20); good != len(claims) {
		t.Errorf("%d of %d are good", good, len(claims))
	}
	if i := slices.IndexFunc(claims, func(c Claim) bool { return !c.Key.hasLargeTable() }); i != maxLargeTables {
		t.Errorf("the first small table is number %d", i)
	}
}

// FuzzVerify makes a good signature from a seed, and changes its key, signature and message by XOR.
func FuzzVerify(f *testing.F) {
	needVectors(f)
	f.Add(byte(0), byte(0), []byte{}, []byte("message"))
	f.Add(byte(1), byte(0x3b), []byte{}, make([]byte, 48))
	f.Add(byte(2), byte(0x40), append(make([]byte, 63), 0x80), []byte{})
	f.Fuzz(func(t *testing.T, seed, torsion byte, damage, message []byte) {
		forgetLargeTables()
		s, busy := newSource(seed), torsion&0x40 != 0
		c := s.sign(s.signer(int(torsion&7), busy), int(torsion>>3&7), message)
		b := slices.Concat(c.Signature, c.Key.encoded[:], message)
		for i := range min(len(b), len(damage)) {
			b[i] ^= damage[i]
		}
		damaged := Claim{newKey(b[64:96], busy), b[96:], b[:64]}
		if agree(t, []Claim{damaged, c, c, damaged, c}, 1, 2, 4, 5) < 3 {
			t.Error("the good signature is not")
		}
	})
}
