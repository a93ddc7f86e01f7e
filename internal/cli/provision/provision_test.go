package provision_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/provision"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestAFailedConditionChangesNothingHoweverLongTheFile(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		key, text := cluster.Grant("shop"), "name,prefix,from,to\n"
		cluster.SaveWrites()
		c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
		defer c.Close()
		for i := range client.MaxOperations + 1 {
			text += fmt.Sprintf("s%d,10.%d.%d.0/24,w,e\n", i, i/256, i%256)
		}
		batch := must.Get(provision.Puts(strings.NewReader(text), "orders.csv"))
		for _, item := range batch {
			item.IfRevision = new(uint64)
		}
		must.Get(batch[client.MaxOperations:].Save(t.Context(), c, key))
		for _, file := range []provision.Batch{batch[1:], batch} {
			if tally, err := file.Save(t.Context(), c, key); err == nil || tally.Items > 0 {
				t.Errorf("%d of %d rows were saved, with the error %v", tally.Items, len(file), err)
			}
		}
	})
}
