package lookup

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Policies describes a plan's policies, ordered by their regions.
func Policies(p *plan.Plan) []*pb.PolicyInfo {
	all := make([]*pb.PolicyInfo, len(p.Policies()))
	for i, policy := range p.Policies() {
		all[i] = describePolicy(policy)
	}
	return all
}

func describePolicy(p plan.Policy) *pb.PolicyInfo {
	return &pb.PolicyInfo{FromRegion: p.FromRegion, ToRegion: p.ToRegion, ViaRole: string(p.Via)}
}

// policyDifferences lists the policies that are new or changed, and then those that are gone.
func policyDifferences(before, after *plan.Plan) (differences []*pb.PolicyDifference) {
	if slices.Equal(before.Policies(), after.Policies()) {
		return nil
	}
	old := map[[2]string]*pb.PolicyInfo{}
	for _, p := range before.Policies() {
		old[[2]string{p.FromRegion, p.ToRegion}] = describePolicy(p)
	}
	for _, p := range after.Policies() {
		regions := [2]string{p.FromRegion, p.ToRegion}
		if was := old[regions]; was.GetViaRole() != string(p.Via) {
			differences = append(differences, &pb.PolicyDifference{Before: was, After: describePolicy(p)})
		}
		delete(old, regions)
	}
	for _, p := range before.Policies() {
		if was := old[[2]string{p.FromRegion, p.ToRegion}]; was != nil {
			differences = append(differences, &pb.PolicyDifference{Before: was})
		}
	}
	return differences
}
