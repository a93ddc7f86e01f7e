package provision_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/provision"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type applier func(file provision.Batch, prune bool) (*provision.Difference, error)

func applying(t *testing.T, test func(*testing.T, applier)) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Certify(evidence.CurrentRules.Entry().Raw)
		key := cluster.Grant("shop")
		cluster.SaveWrites()
		c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
		defer c.Close()
		test(t, func(file provision.Batch, prune bool) (*provision.Difference, error) {
			foreseen := must.Get(file.Compare(t.Context(), c, key.Public(), prune)).Check(t.Context())
			change := must.Get(file.Prepare(t.Context(), c, key, prune))
			_, err := change.Save(t.Context())
			if fmt.Sprint(foreseen) != fmt.Sprint(err) {
				t.Errorf("the dry run says %v, and the run %v", foreseen, err)
			}
			return change.Difference, err
		})
	})
}

func parse(text string) provision.Batch {
	return must.Get(provision.Puts(strings.NewReader(text), "orders.csv"))
}

func TestApplyTellsWhatItChanged(t *testing.T) {
	applying(t, func(t *testing.T, apply applier) {
		changed := rows(2, 4)
		changed[1].Put.To.Switch = "far"
		for i, step := range []struct {
			file  provision.Batch
			prune bool
			want  string
		}{
			{rows(1, 3), false, "[s1 s2 s3] [] [] [] []"},
			{changed, false, "[s4] [s3] [] [s2] [s1]"},
			{changed, true, "[] [] [s1] [s2 s3 s4] []"},
			{rows(1, 0), true, "[] [] [s2 s3 s4] [] []"},
			{rows(1, 0), true, "[] [] [] [] []"},
		} {
			d := must.Get(apply(step.file, step.prune))
			if got := fmt.Sprint(d.Created, d.Changed, d.Removed, d.Unchanged, d.Kept); got != step.want {
				t.Errorf("step %d: got %s, want %s", i+1, got, step.want)
			}
		}
	})
}

// A column that the comparison overlooked would make a service that has lost it pass for unchanged.
func TestApplyComparesEveryColumn(t *testing.T) {
	file := parse("name,prefix,from,from_port,from_vlan,to,to_port,to_vlan,to_mac,avoid_switches,avoid_links,avoid_ducts,max_cost,diverse_from,bandwidth\nc,e-line,w,line,,e,line,5,,,,,,,2.5G\n" +
		"a,10.1.0.0/16,w,in,7,e,out,8,02:00:00:00:00:0A,far,w:2,north,900,b\nb,10.2.0.0/16,w,,,e,,,,,,,,a\n")
	for _, field := range reflect.VisibleFields(reflect.TypeFor[netfile.Service]()) {
		filled := false
		for _, item := range file {
			filled = filled || !reflect.ValueOf(plan.SpecRow(item.Put)).FieldByIndex(field.Index).IsZero()
		}
		if !filled {
			t.Errorf("no row of this test has a %s", field.Name)
		}
	}
	file[1].Put.Constraints.AvoidDucts = nil // The sample network has none.
	applying(t, func(t *testing.T, apply applier) {
		must.Get(apply(file, true))
		if d := must.Get(apply(file, true)); len(d.Unchanged) != len(file) {
			t.Errorf("%v differ from themselves", d.Changed)
		}
		file[0].Put.Prefix = client.WithBandwidth(client.EthernetLine, 3e9)
		if d := must.Get(apply(file, true)); fmt.Sprint(d.Changed) != "[c]" {
			t.Errorf("a new bandwidth changes %v", d.Changed)
		}
	})
}

func TestApplyLetsServicesExchangeTheirTraffic(t *testing.T) {
	applying(t, func(t *testing.T, apply applier) {
		random := rand.New(rand.NewPCG(1, 2))
		for _, count := range []int{2, 2, 2, 5, 5, 600, 600, 590, 3} {
			text, names := "name,prefix,from,to\n", random.Perm(count+count/10)
			for i := range count {
				text += fmt.Sprintf("s%d,10.%d.%d.0/24,w,e\n", names[i], i/256, i%256)
			}
			must.Get(apply(parse(text), true))
			if d := must.Get(apply(parse(text), false)); len(d.Unchanged) != count || len(d.Kept) > 0 {
				t.Fatalf("%d of %d services match the file, and %d are left over", len(d.Unchanged), count, len(d.Kept))
			}
		}
	})
}

func TestApplyRemovesNothingIfARowIsBad(t *testing.T) {
	applying(t, func(t *testing.T, apply applier) {
		must.Get(apply(rows(1, 300), true))
		for _, file := range []provision.Batch{rows(290, 301), rows(300, 900)} {
			file[len(file)-1].Put.To.Switch = "nowhere"
			if _, err := apply(file, true); err == nil || !strings.Contains(err.Error(), "orders.csv") {
				t.Errorf("got %v", err)
			}
			if d := must.Get(apply(rows(1, 300), false)); len(d.Unchanged) != 300 || len(d.Kept) > 0 {
				t.Errorf("%d services are as they were, and %d are new", len(d.Unchanged), len(d.Kept))
			}
		}
	})
}

const ends = "name,prefix,from,from_port,from_vlan,to,to_port,to_vlan\n"

func TestApplyMovesAServiceOffAPortBeforeALineTakesIt(t *testing.T) {
	applying(t, func(t *testing.T, apply applier) {
		random := rand.New(rand.NewPCG(3, 4))
		for range 60 {
			text, from, to := ends, random.Perm(5), random.Perm(5)
			for i := range 4 {
				vlan := func() int { return random.IntN(2) * 7 }
				text += fmt.Sprintf("s%d,%s,w,p%d,%d,e,p%d,%d\n", i, [...]string{"e-line", "e-line", "10.0.0.0/8"}[random.IntN(3)], from[i], vlan(), to[i], vlan())
			}
			if _, err := apply(parse(text), false); err != nil {
				t.Fatalf("%s%v", text, err)
			}
		}
	})
}

func TestApplySavesNothingOfALongFileWhoseLastRowMeetsAKeptService(t *testing.T) {
	applying(t, func(t *testing.T, apply applier) {
		kept := parse(ends + "line,e-line,w,p,,e,p,\nip,10.200.0.0/16,w,q,,e,q,\n")
		must.Get(apply(kept, false))
		for row, rival := range map[string]string{"e-line,w,p,7,e,r,": "w:p", "e-line,w,r,,e,q,": "e:q", "10.200.0.0/16,w,q,,e,r,": "shop/ip"} {
			if _, err := apply(append(rows(1, 300), parse(ends+"last,"+row)...), false); err == nil || !strings.HasSuffix(err.Error(), ": "+rival) {
				t.Errorf("%s: got %v", row, err)
			}
			if d := must.Get(apply(kept, true)); len(d.Removed) > 0 {
				t.Errorf("%s: %d services were saved", row, len(d.Removed))
			}
		}
	})
}

func TestACheckRefusesJustWhatAnotherApplicationsServicesWould(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Certify(evidence.CurrentRules.Entry().Raw)
		shop, bank := cluster.Grant("shop"), cluster.Grant("bank")
		cluster.SaveWrites()
		c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
		defer c.Close()
		must.Get(parse(ends+"line,e-line,w,p,,e,p,\nip,10.200.0.0/16,w,q,7,e,q,7\nopen,10.201.0.0/16,w,,,e,,\n").Save(t.Context(), c, bank))
		for row, refused := range map[string]bool{
			"e-line,w,p,7,e,r,": true, "e-line,w,r,,e,q,": true, "10.0.0.0/8,w,,,e,,": true, "10.201.1.0/24,w,r,,e,r,": true, "11.0.0.0/8,w,r,,e,q,7": true,
			"e-line,w,q,8,e,q,8": false, "10.200.0.0/16,w,q,8,e,r,": false, "10.201.0.0/16,e,,,w,,": false,
		} {
			d := must.Get(parse(ends+"new,"+row).Prepare(t.Context(), c, shop, true))
			foreseen := d.Check(t.Context())
			if _, err := d.Save(t.Context()); (foreseen != nil) != refused || (err != nil) != refused {
				t.Errorf("%s: the check says %v, and the controllers %v", row, foreseen, err)
			}
		}
	})
}

// The operators take a part of the bank's prefix. Its service then holds no prefix, and still has both its ports.
func TestACheckKnowsThatADisplacedServiceKeepsItsPorts(t *testing.T) {
	for _, c := range []struct {
		application, row string
		refused          bool
	}{
		{"shop", "new,11.0.0.0/8,w,r,,e,q,7", true},
		{"shop", "new,e-line,w,r,,e,q,", true},
		{"shop", "new,10.201.0.0/16,w,,,e,,", false},
		{"bank", "ip,10.201.0.0/16,w,q,7,e,q,7", false},
	} {
		t.Run(c.row, func(t *testing.T) {
			standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
				cluster.Certify(evidence.CurrentRules.Entry().Raw)
				bank := cluster.Grant("bank")
				key := bank
				if c.application != "bank" {
					key = cluster.Grant(c.application)
				}
				stop := cluster.SaveWrites()
				reader := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
				defer reader.Close()
				must.Get(parse(ends+"ip,10.0.0.0/8,w,q,7,e,q,7").Save(t.Context(), reader, bank))
				stop()
				w, _ := cluster.Head.View.Plan().Named("w")
				cluster.Change(&pb.PlanEdit{Services: []*pb.PlanService{{
					Name: "own", Prefix: evidence.PrefixBytes(netip.MustParsePrefix("10.1.0.0/16")), From: uint32(w), FromPort: "q", FromVlan: 7, To: uint32(w), ToPort: "s",
				}}})
				cluster.SaveWrites()
				d := must.Get(parse(ends+c.row).Compare(t.Context(), reader, key.Public(), false))
				foreseen := d.Check(t.Context())
				if _, err := parse(ends+c.row).Save(t.Context(), reader, key); (foreseen != nil) != c.refused || (err != nil) != c.refused {
					t.Errorf("%s: the check says %v, and the controllers %v", c.row, foreseen, err)
				}
			})
		})
	}
}
