package rescue

import (
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// A controller with an old view does not know a desk whose key is newer. It cannot let in whoever brings a signed order: a lying
// controller has that too, and could begin one that the operators never applied. So a signer vouches for the desk that drafted the
// order, and the desk shows that pass in its TLS certificate. A pass is the order's digest, the operator's key and a signature.

const (
	digestSize = len(ident.Hash{})
	passSize   = digestSize + keys.PublicSize + keys.SignatureSize
)

var errNoPass = errors.New("no operator has vouched for this key")

func passDigest(order ident.Hash, desk []byte) ident.Hash {
	return ident.Sum(slices.Concat(order[:], desk))
}

// GivePass vouches for the order's desk, if the plan that the order starts with lets that read.
func (o *Order) GivePass(key keys.Private[keys.Operator], kept *plan.Plan) {
	if len(o.Desk) == keys.PublicSize && kept.MayRead([keys.PublicSize]byte(o.Desk)) {
		digest := o.Digest()
		o.Pass = slices.Concat(digest[:], key.Public().Bytes(), key.Sign(keys.Pass, o.Lineage.Cluster(), passDigest(digest, o.Desk)))
	}
}

// CheckPass returns the digest of the one order for which an operator of the roster has vouched for a desk.
func CheckPass(roster *cert.Roster, desk [keys.PublicSize]byte, pass []byte) (order ident.Hash, _ error) {
	if len(pass) != passSize {
		return ident.Hash{}, errNoPass
	}
	order, pass = ident.Hash(pass), pass[digestSize:]
	key, err := keys.NewPublic[keys.Operator](pass[:keys.PublicSize])
	if err != nil || !slices.Contains(roster.Operators, key) || !key.Verify(keys.Pass, roster.Cluster, passDigest(order, desk[:]), pass[keys.PublicSize:]) {
		return ident.Hash{}, errNoPass
	}
	return order, nil
}
