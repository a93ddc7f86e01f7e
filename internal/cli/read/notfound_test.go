package read

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestAStaleNotFoundSaysThatItIsStale(t *testing.T) {
	var symptom error
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[:3] {
			s.Stop()
		}
		out, err := run(t, cluster, "link", "w", "99")
		if !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("got %v:\n%s", err, out)
		}
		if !strings.Contains(strings.ToLower(out+err.Error()), "stale") {
			symptom = fmt.Errorf("with no quorum, the whole answer is: %w", err)
		}
	})
	known.Bug(t, "not-found-hides-stale", symptom)
}
