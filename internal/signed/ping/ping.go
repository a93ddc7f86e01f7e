// Package ping has what the two end switches of a service sign about a probe.
package ping

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// Patience is how long a switch waits for a probe's answer.
	Patience = time.Second
	// Timeout is how long a controller waits for its result.
	Timeout = 3 * time.Second
	// Memory is how long a switch knows an order again, or a probe that has arrived. It outlasts Timeout, so no controller can have a probe repeated and show the best.
	Memory = 10 * time.Second
	// MaxOrder leaves room in a probe for the last switch's signature. It is in bytes.
	MaxOrder = 1000
)

// Digest names an order.
func Digest(o *pb.PingOrder) ident.Hash {
	raw, _ := o.MarshalVT() // It never fails.
	return ident.Sum(raw)
}

func digestOf(r *pb.PingResult) ident.Hash {
	raw, _ := (&pb.PingResult{Order: r.Order, FarSignature: r.FarSignature, RoundTripUs: r.RoundTripUs, Refusal: r.Refusal}).MarshalVT() // It never fails.
	return ident.Sum(raw)
}

// Signer is a switch.
type Signer struct {
	Cluster ident.Cluster
	Key     keys.Private[keys.Switch]
}

// Arrived signs that a probe has come to the end that its order names.
func (s Signer) Arrived(o *pb.PingOrder) []byte {
	return s.Key.Sign(keys.ProbeArrived, s.Cluster, Digest(o))
}

// Sign completes a result.
func (s Signer) Sign(r *pb.PingResult) *pb.PingResult {
	r.Signature = s.Key.Sign(keys.ProbeResult, s.Cluster, digestOf(r))
	return r
}

// Ends has the keys of a service's first and last switch.
type Ends struct{ First, Last keys.Public[keys.Switch] }

// Question returns the order that asks a service's last switch whether a probe has arrived.
// Its nonce must be random, or a controller could have it answered while the probe was on its way.
func Question(o *pb.PingOrder, nonce uint64) *pb.PingOrder {
	about := Digest(o)
	return &pb.PingOrder{Nonce: nonce, From: &pb.ServiceEnd{Switch: o.To.GetSwitch()}, About: about[:]}
}

// Check reports whether a result shows that the probe of an order, or of a [Question], arrived. It fails unless the switch that was asked has signed it.
func (e Ends) Check(cluster ident.Cluster, o *pb.PingOrder, r *pb.PingResult) (arrived bool, _ error) {
	signer, probe := e.First, Digest(o)
	if len(o.About) == len(probe) {
		signer, probe = e.Last, ident.Hash(o.About)
	}
	if !proto.Equal(r.GetOrder(), o) || !signer.Verify(keys.ProbeResult, cluster, digestOf(r), r.Signature) {
		return false, errors.New("the switch did not sign this result for this order")
	}
	return e.Last.Verify(keys.ProbeArrived, cluster, probe, r.FarSignature), nil
}
