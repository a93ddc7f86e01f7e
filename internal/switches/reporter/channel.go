package reporter

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// channel seals tokens between two ends that have greeted each other. Its keys come from the X25519
// shares in the two greetings, and last as long as both nonces. The zero value opens nothing.
type channel struct {
	sending, receiving cipher.AEAD
	// newest is the number of the last keep-alive that was opened.
	newest uint64
}

func newChannel(own *ecdh.PrivateKey, theirs *greeting) (channel, error) {
	share, _ := ecdh.X25519().NewPublicKey(theirs.share[:]) // Only a wrong length is an error.
	secret, err := own.ECDH(share)
	if err != nil {
		return channel{}, fmt.Errorf("the greeting's share: %w", err)
	}
	// None of these calls fails at these sizes.
	direction := func(from, to uint64) cipher.AEAD {
		key, _ := hkdf.Key(sha256.New, secret, nil, fmt.Sprintf("cairn/1 link token %016x %016x", from, to), 32)
		block, _ := aes.NewCipher(key)
		aead, _ := cipher.NewGCM(block)
		return aead
	}
	return channel{sending: direction(theirs.to, theirs.from), receiving: direction(theirs.from, theirs.to)}, nil
}

// sealedParts gives the cipher's nonce and additional data for a keep-alive.
func sealedParts(alive *pb.LinkKeepAlive) (nonce, additional []byte) {
	return binary.BigEndian.AppendUint64(make([]byte, 4), alive.Seq), binary.BigEndian.AppendUint32(nil, alive.HoldMs)
}

func (c *channel) seal(alive *pb.LinkKeepAlive, t Token) {
	nonce, additional := sealedParts(alive)
	alive.SealedToken = c.sending.Seal(nil, nonce, t[:], additional)
}

// open takes each keep-alive once at most, and none that is older than the last.
func (c *channel) open(alive *pb.LinkKeepAlive) (t Token, ok bool) {
	if c.receiving == nil || alive.Seq <= c.newest {
		return t, false
	}
	nonce, additional := sealedParts(alive)
	plain, err := c.receiving.Open(nil, nonce, alive.SealedToken, additional)
	if err != nil || len(plain) != len(t) {
		return t, false
	}
	c.newest = alive.Seq
	return Token(plain), true
}
