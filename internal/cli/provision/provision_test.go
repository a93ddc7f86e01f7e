package provision_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/provision"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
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

func rows(first, last int) provision.Batch {
	text := "name,prefix,from,to\n"
	for i := first; i <= last; i++ {
		text += fmt.Sprintf("s%d,10.%d.%d.0/24,w,e\n", i, i/256, i%256)
	}
	return must.Get(provision.Puts(strings.NewReader(text), "orders.csv"))
}

func TestARevisionIsToldOnlyIfEveryServiceHasIt(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		key := cluster.Grant("shop")
		cluster.SaveWrites()
		c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
		defer c.Close()
		for i, put := range []struct {
			batch provision.Batch
			want  uint64
		}{{rows(1, 200), 1}, {rows(1, 200), 1}, {rows(200, 201), 0}, {rows(201, 201), 3}, {rows(300, 600), 0}} {
			if tally, err := put.batch.Save(t.Context(), c, key); err != nil || tally.Revision != put.want {
				t.Errorf("put %d: got %+v, %v; want the revision %d", i+1, tally, err, put.want)
			}
		}
	})
}

func TestARefusalDoesNotHideThePartsOfUnknownFate(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		key, other := cluster.Grant("shop"), cluster.Grant("other")
		c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
		defer c.Close()
		var racing sync.WaitGroup // The other's write is saved after the file has been checked, and just ahead of its first part.
		defer racing.Wait()
		racing.Go(func() { _, _ = rows(1, 1).Save(t.Context(), c, other) })
		time.Sleep(100 * time.Millisecond)
		time.AfterFunc(time.Second, func() { cluster.SaveFirst(2) })
		for _, s := range cluster.Servers {
			time.AfterFunc(2*time.Second, func() { s.SetFresh(false) })
		}
		_, err := rows(1, 300).Save(t.Context(), c, key)
		if err == nil || !strings.Contains(err.Error(), "refused") || !strings.Contains(err.Error(), "44 more may be") {
			t.Errorf("got %v", err)
		}
	})
}

func TestALongRemovalKeepsEachPairInOneWrite(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Certify(evidence.CurrentRules.Entry().Raw)
		key := cluster.Grant("shop")
		cluster.SaveWrites()
		c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
		defer c.Close()
		puts := rows(0, 299)
		puts[0].Put.Constraints, puts[299].Put.Constraints = &client.ServiceConstraints{DiverseFrom: "s299"}, &client.ServiceConstraints{DiverseFrom: "s0"}
		must.Get(puts.Save(t.Context(), c, key))
		var removals provision.Batch
		for _, item := range puts {
			removals = append(removals, provision.Item{Operation: &client.Operation{Remove: item.Put.Name}})
		}
		if tally, err := removals.Save(t.Context(), c, key); err != nil || tally.Items != len(puts) {
			t.Errorf("got %+v, %v", tally, err)
		}
	})
}

func TestPutsThatLackTheirHandOverAreNamed(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		key := cluster.Grant("shop")
		c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
		defer c.Close()
		const text = "name,prefix,from,from_port,to\nfiltered,10.1.0.0/16,w,,e\nunder,10.2.0.0/16,e,,far\nported,10.3.0.0/16,e,eth9,far\n"
		if names, err := must.Get(provision.Puts(strings.NewReader(text), "orders.csv")).WithoutHandOver(t.Context(), c, key.Public()); err != nil || fmt.Sprint(names) != "[under]" {
			t.Errorf("got %v, %v", names, err)
		}
	})
}

func TestAWaitNoticesAWriteThatCameBeforeItsLast(t *testing.T) {
	for _, rival := range []bool{false, true} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			key := cluster.Grant("shop")
			cluster.SetFlow("w", entries.Forwards())
			stop := cluster.SaveWrites()
			c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
			defer c.Close()
			const head = "name,prefix,from,to\n"
			must.Get(parse(head+"a,10.1.0.0/24,w,w\n").Save(t.Context(), c, key))
			file := parse(head + "a,10.1.0.0/24,w,w\nb,10.2.0.0/24,w,w\n")
			difference := must.Get(file.Prepare(t.Context(), c, key, false))
			if rival {
				must.Get(parse(head+"a,10.9.0.0/24,w,w\n").Save(t.Context(), c, key))
			}
			tally, err := difference.Save(t.Context())
			if rival != errors.Is(err, provision.ErrRival) || !rival && err != nil {
				t.Errorf("with a rival %t: got %v", rival, err)
			}
			stop()
			cluster.LayLocal("shop", "a", "b")
			if _, err := file.Wait(t.Context(), c, key, tally); rival != errors.Is(err, client.ErrReplaced) || !rival && err != nil {
				t.Errorf("with a rival %t: got %v", rival, err)
			}
		})
	}
}
