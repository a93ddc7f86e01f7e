// Package token makes and checks the tokens that let a caller read a mirror. A token is a reader's key, a time, an audience, and that
// key's signature of them. So a mirror keeps no secret, and a token ends when the plan drops its key.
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

const leastSigned = keys.PublicSize + 8

var encoding = base64.RawURLEncoding

// Audience names the only mirror that takes a token: by its key, or by the Answer to the challenge that it draws at each start.
type Audience [32]byte

func (a Audience) String() string { return encoding.EncodeToString(a[:]) }

// ParseAudience reads what String gave. It refuses the zero Audience, for which a false mirror might ask.
func ParseAudience(text string) (Audience, bool) {
	raw, err := encoding.DecodeString(text)
	if err != nil || len(raw) != len(Audience{}) {
		return Audience{}, false
	}
	return Audience(raw), Audience(raw) != Audience{}
}

// Answer returns the audience of tokens that answer a challenge. Whatever a false mirror gives for one, that is no mirror's key.
func (a Audience) Answer() Audience { return Audience(ident.Sum(a[:])) }

// Grant is what a token says.
type Grant struct {
	Reader [keys.PublicSize]byte
	Until  time.Time
	// Audience is zero if the token names none.
	Audience Audience
}

// New returns a token that is good at one mirror until a time.
func New(key keys.Private[keys.Reader], cluster ident.Cluster, audience Audience, until time.Time) string {
	signed := append(binary.BigEndian.AppendUint64(key.Public().Bytes(), uint64(until.Unix())), audience[:]...)
	return encoding.EncodeToString(slices.Concat(signed, key.Sign(keys.Token, cluster, ident.Sum(signed))))
}

// Verify checks a token's signature. The caller must judge its reader, its time and its audience.
func Verify(cluster ident.Cluster, token string) (Grant, error) {
	raw, err := encoding.DecodeString(token)
	size := len(raw) - keys.SignatureSize
	if err != nil || size != leastSigned && size != leastSigned+len(Audience{}) {
		return Grant{}, errors.New("that is not a token")
	}
	key, err := keys.NewPublic[keys.Reader](raw[:keys.PublicSize])
	if err != nil || !key.Verify(keys.Token, cluster, ident.Sum(raw[:size]), raw[size:]) {
		return Grant{}, errors.New("the token is damaged, or is for another cluster")
	}
	grant := Grant{Reader: key.Array(), Until: time.Unix(int64(binary.BigEndian.Uint64(raw[keys.PublicSize:])), 0)}
	copy(grant.Audience[:], raw[leastSigned:size])
	return grant, nil
}
