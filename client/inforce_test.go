package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestAWriterWaitsForTheRulesOfItsOwnWrite(t *testing.T) {
	for _, count := range []int{1, 9} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			app := writer(t, cluster, cluster.Grant("shop"))
			cluster.SetFlow("w", entries.Forwards())
			var names []string
			write := func(constraints *client.ServiceConstraints) client.Saved {
				defer cluster.SaveWrites()()
				var puts []*client.Operation
				names = nil
				for i := range count {
					put := create(i)
					put.IfRevision, put.Put.To.Switch, put.Put.Constraints = nil, "w", constraints
					puts, names = append(puts, put), append(names, put.Put.Name)
				}
				return must.Get(app.Write(t.Context(), puts...))
			}
			lay := func(names ...string) {
				for _, name := range names {
					s, _ := cluster.Head.View.Service(cluster.Head.View.Plan().GrantNamed("shop").ID, name)
					terms := fabric.New(cluster.Head.View).Terms(&s)
					cluster.SetFlow("w", terms.Rule(&segment.Chain{Stops: []segment.Stop{{Switch: s.From}}, Terms: terms.Digest}, 0, nil).Entry().Flow())
				}
			}
			wait := func(saved client.Saved) (client.AsOf, error) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				return app.WaitInForce(ctx, saved, names...)
			}
			lacks := func(saved client.Saved, why string) {
				t.Helper()
				_, err := wait(saved)
				if !errors.Is(err, context.DeadlineExceeded) || err.Error() != fmt.Sprintf("%s is not in force: %s", names[count-1], why) {
					t.Errorf("got %v", err)
				}
			}
			first := write(nil)
			lay(names[:count-1]...)
			lacks(first, "at w, its first switch has no rule for it")
			laid := make(chan uint64, 1)
			time.AfterFunc(time.Second/4, func() {
				lay(names[count-1])
				laid <- cluster.Head.View.Version()
			})
			if asOf, err := wait(first); asOf.Version != <-laid || err != nil {
				t.Errorf("got %v, %v", asOf, err)
			}
			second := write(&client.ServiceConstraints{AvoidSwitches: []string{"e"}})
			lay(names[:count-1]...)
			lacks(second, "it still has its former rules")
			if _, err := wait(first); !errors.Is(err, client.ErrReplaced) {
				t.Errorf("got %v", err)
			}
		})
	}
}
