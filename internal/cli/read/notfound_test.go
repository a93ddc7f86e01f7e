package read

import (
	"errors"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestAStaleNotFoundSaysThatItIsStale(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[:3] {
			s.Stop()
		}
		for _, command := range []string{"link w 99", "switch x", "flows x", "route w x", "route w e --avoid x", "next-hop-table x"} {
			if out, err := run(t, cluster, strings.Fields(command)...); !errors.Is(err, client.ErrNotFound) || !strings.Contains(err.Error(), "version 1, STALE") {
				t.Errorf("%s gave %v:\n%s", command, err, out)
			}
		}
	})
}
