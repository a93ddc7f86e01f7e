package plan

import "github.com/cairn-sdn/cairn/proto/pb"

// These let a reader find the waypoints without the wiring and the services, which are most of a plan.

// PoliciesKey returns the start of the keys of the records that DecodePolicy reads.
func PoliciesKey() []byte { return []byte{policyTag} }

// EnrolmentsKey returns the start of every EnrolmentKey.
func EnrolmentsKey() []byte { return []byte{enrolmentTag} }

// DecodePolicy decodes a policy's record.
func DecodePolicy(value []byte) (Policy, error) {
	var wire pb.PlanPolicy
	err := wire.UnmarshalVT(value)
	return parsePolicy(&wire), err
}
