// Package token makes and checks the tokens that let a caller read a mirror. A token is a reader's key, a time, and that key's
// signature of the time. So a mirror keeps no secret, and a token ends when the plan drops its key.
package token

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

const signedSize = keys.PublicSize + 8

var encoding = base64.RawURLEncoding

// Grant is what a token says.
type Grant struct {
	Reader [keys.PublicSize]byte
	Until  time.Time
}

// New returns a token that is good until a time.
func New(key keys.Private[keys.Reader], cluster ident.Cluster, until time.Time) string {
	signed := binary.BigEndian.AppendUint64(key.Public().Bytes(), uint64(until.Unix()))
	return encoding.EncodeToString(slices.Concat(signed, key.Sign(keys.Token, cluster, ident.Sum(signed))))
}

// Verify checks a token's signature. The caller must judge its reader and its time.
func Verify(cluster ident.Cluster, token string) (Grant, error) {
	raw, err := encoding.DecodeString(token)
	if err != nil || len(raw) != signedSize+keys.SignatureSize {
		return Grant{}, errors.New("that is not a token")
	}
	key, err := keys.NewPublic[keys.Reader](raw[:keys.PublicSize])
	if err != nil || !key.Verify(keys.Token, cluster, ident.Sum(raw[:signedSize]), raw[signedSize:]) {
		return Grant{}, errors.New("the token is damaged, or is for another cluster")
	}
	return Grant{key.Array(), time.Unix(int64(binary.BigEndian.Uint64(raw[keys.PublicSize:])), 0)}, nil
}
