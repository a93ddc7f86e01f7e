package comb

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// ErrUnsupported says that the processor lacks an instruction, or that GODEBUG has turned it off.
var ErrUnsupported = errors.New("the processor has no AVX2")

// Available returns nil if the package may be used. The first call tests it on this processor, for about a millisecond.
var Available = sync.OnceValue(func() error {
	if !supported {
		return ErrUnsupported
	}
	return selfTest()
})

// selfTest compares signatures with the standard library's. Then it verifies true and false claims,
// with both shapes of table, in every division of the lanes.
func selfTest() error {
	private := ed25519.NewKeyFromSeed([]byte("any thirty-two bytes will do it."))
	var messages, signatures [3][]byte
	for i := range messages {
		messages[i] = slices.Repeat([]byte{byte(i)}, 100*i)
		signatures[i] = ed25519.Sign(private, messages[i])
		if own := NewSigner([64]byte(private)).Sign(messages[i]); own != [64]byte(signatures[i]) {
			return errors.New("the vector arithmetic failed its self-test, with a wrong signature")
		}
	}
	for _, busy := range []bool{false, true} {
		var key Key
		key.Init([32]byte(private[ed25519.SeedSize:]), busy)
		for _, want := range [][]bool{{true}, {false}, {true, true}, {true, false, true}, slices.Repeat([]bool{true}, 2*lanes)} {
			claims, got := make([]Claim, len(want)), make([]bool, len(want))
			for i, good := range want {
				if claims[i] = (Claim{&key, messages[i%3], signatures[i%3]}); !good {
					claims[i].Message = messages[(i+1)%3]
				}
			}
			if Verify(claims, got); !slices.Equal(got, want) {
				return fmt.Errorf("the vector arithmetic failed its self-test, with the verdicts %v for %v", got, want)
			}
		}
	}
	return nil
}
