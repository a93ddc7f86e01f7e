package rescue

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Words are controllers' signatures of an order, by member, unverified. A desk only carries them: a copy of
// the order that lacks some can do less, and nothing else.
type Words map[uint32][]byte

func wordsOf(stored map[uint32][]byte) Words {
	words := Words{}
	maps.Copy(words, stored)
	return words
}

func (w Words) list() (words []*pb.Word) {
	for _, member := range slices.Sorted(maps.Keys(w)) {
		words = append(words, &pb.Word{Member: member, Signature: w[member]})
	}
	return words
}

// Panel returns the controllers that decide the order's fate.
func (o *Order) Panel() cert.Panel { return cert.PanelOf(o.Roster, o.Change.GetRecovery()) }

func (o *Order) decision() *pb.OrderDecision {
	return &pb.OrderDecision{Promises: o.Promises.list(), Consents: o.Consents.list()}
}

// Promise is the word of a controller, which is sealed for the order, that it votes no more in the old epoch.
func (o *Order) Promise(key keys.Private[keys.Controller]) []byte { return o.word(keys.Promise, key) }

// Consent is the word of a controller that will never renounce the order.
func (o *Order) Consent(key keys.Private[keys.Controller]) []byte { return o.word(keys.Consent, key) }

// Renunciation is the word of a controller that will never consent to the order.
func (o *Order) Renunciation(key keys.Private[keys.Controller]) []byte {
	return o.word(keys.Renunciation, key)
}

func (o *Order) word(purpose keys.Purpose[keys.Controller], key keys.Private[keys.Controller]) []byte {
	return key.Sign(purpose, o.Lineage.Cluster(), o.Digest())
}

// Awaited lists the survivors whose promises the order needs, and lacks.
func (o *Order) Awaited() []*cert.Member {
	panel := o.Panel()
	return panel.Lacking(panel.Running, keys.Promise, o.Promises.list())
}

// CheckPromises refuses an order that rests on a survivor which may still vote.
func (o *Order) CheckPromises() error {
	if awaited := o.Awaited(); len(awaited) > 0 {
		return fmt.Errorf("%s has not been sealed for the order, and may still vote; run 'cairnctl recover apply DIR' on the desk first", awaited[0].Name)
	}
	return nil
}

// CheckDecided returns nil if the order has the words that put it in force.
func (o *Order) CheckDecided() error {
	signed, err := o.Signed()
	if err != nil || signed.Decided() {
		return err
	}
	if err := o.CheckPromises(); err != nil {
		return err
	}
	return fmt.Errorf("%w: it has the consent of %d controllers, and takes that of %d", cert.ErrUndecided, len(signed.Decision().GetConsents()), o.Panel().Consents)
}

// CheckRenounced returns nil if so many have renounced the order that it can never be in force, or if the old cluster has overtaken it.
func (o *Order) CheckRenounced() error {
	panel := o.Panel()
	if n := len(panel.Members) - len(panel.Lacking(panel.Members, keys.Renunciation, o.Renunciations.list())); n < panel.Renunciations && !o.overtakenBy(o.Overtaking) {
		return fmt.Errorf("%d survivors have renounced the order, and it takes %d", n, panel.Renunciations)
	}
	return nil
}
