package provision_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/provision"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// shop is an application whose writes are being saved.
type shop struct {
	*testing.T
	cluster *standin.Cluster
	reader  *client.Client
	key     keys.Private[keys.Application]
	stop    func()
}

func asShop(t *testing.T, test func(*shop)) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		s := &shop{T: t, cluster: cluster, key: cluster.Grant("shop")}
		s.reader, s.stop = s.open(), cluster.SaveWrites()
		defer s.reader.Close()
		test(s)
	})
}

func (s *shop) open() *client.Client {
	return must.Get(client.Open(s.cluster.Config, client.WithDial(s.cluster.Dial)))
}

func (s *shop) change(edit *pb.PlanEdit) {
	s.stop()
	s.cluster.Change(edit)
	s.stop = s.cluster.SaveWrites()
}

func (s *shop) limit(services int) {
	g := &plan.Grant{Name: "shop", Quota: plan.MaxQuota}
	g.Quota.Services = services
	s.change(&pb.PlanEdit{Grants: []*pb.PlanGrant{g.Wire()}})
}

func (s *shop) apply(ctx context.Context, file provision.Batch, prune bool) error {
	change, err := file.Prepare(ctx, s.reader, s.key, prune)
	if err == nil {
		_, err = change.Save(ctx)
	}
	return err
}

func (s *shop) mustMatch(file provision.Batch) {
	s.Helper()
	if d := must.Get(file.Compare(s.Context(), s.reader, s.key.Public(), true)); len(d.Unchanged) != len(file) || len(d.Removed) > 0 {
		s.Errorf("%d of the %d rows are as saved, and %d more services are", len(d.Unchanged), len(file), len(d.Removed))
	}
}

// customers gives each of so many a VLAN of its own.
func customers(name string, count int) provision.Batch {
	text := ends
	for i := 1; i <= count; i++ {
		text += fmt.Sprintf("%s%d,10.2.0.0/24,w,p,%d,e,r,%d\n", name, i, i, i)
	}
	return parse(text)
}

func TestADeadHoldersWriteDoesNotUndoAnApply(t *testing.T) {
	for _, added := range []int{0, 1} {
		asShop(t, func(s *shop) {
			must.Pass(s, s.apply(s.Context(), rows(1, 3), false))
			s.stop()
			dead := s.open()
			must.Get(dead.Application(s.key.Secret())).Begin(s.Context(), &client.Operation{Remove: "s2"})
			time.Sleep(100 * time.Millisecond)
			dead.Close()
			saving := make(chan func())
			time.AfterFunc(time.Second, func() { saving <- s.cluster.SaveWrites() })
			must.Pass(s, s.apply(s.Context(), rows(1, 3+added), false))
			<-saving
			time.Sleep(time.Second)
			s.mustMatch(rows(1, 3+added))
		})
	}
}

func TestAServiceWithTheNameOfTheFirstWriteStays(t *testing.T) {
	asShop(t, func(s *shop) {
		file := parse(ends + "nothing,10.2.0.0/24,w,,,e,,\n")
		must.Pass(s, s.apply(s.Context(), file, false))
		must.Pass(s, s.apply(s.Context(), nil, false))
		s.mustMatch(file)
	})
}

func TestARunThatCannotFinishChangesNothing(t *testing.T) {
	pairs := rows(0, 299)
	pairs[298].Put.Constraints, pairs[299].Put.Constraints = &client.ServiceConstraints{DiverseFrom: "s299"}, &client.ServiceConstraints{DiverseFrom: "s298"}
	for name, trial := range map[string]struct {
		saved provision.Batch
		run   func(*shop) error
	}{
		"a rename that would give a port and VLAN away": {customers("old", 200), func(s *shop) error {
			w, _ := s.cluster.Head.View.Plan().Named("w")
			e, _ := s.cluster.Head.View.Plan().Named("e")
			s.change(&pb.PlanEdit{Services: []*pb.PlanService{{
				Name: "own", Prefix: evidence.PrefixBytes(netip.MustParsePrefix("10.9.0.0/24")), From: uint32(w), FromPort: "q", To: uint32(e), ToPort: "r", ToVlan: 190,
			}}})
			return s.apply(s.Context(), customers("new", 200), true)
		}},
		"a rename under a lowered quota": {customers("old", 300), func(s *shop) error {
			s.limit(299)
			return s.apply(s.Context(), customers("new", 300), true)
		}},
		"a file that the kept services leave no room": {rows(1, 100), func(s *shop) error {
			s.limit(390)
			return s.apply(s.Context(), rows(101, 400), false)
		}},
		"a put that the saved services leave no room": {rows(1, 100), func(s *shop) error {
			s.limit(390)
			_, err := rows(101, 400).Save(s.Context(), s.reader, s.key)
			return err
		}},
		"a prune that would part a pair": {pairs, func(s *shop) error { return s.apply(s.Context(), pairs[299:], true) }},
		"a removal that would part a pair": {pairs, func(s *shop) error {
			var removals provision.Batch
			for _, item := range pairs[:299] {
				removals = append(removals, provision.Item{Operation: &client.Operation{Remove: item.Put.Name}})
			}
			_, err := removals.Save(s.Context(), s.reader, s.key)
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			asShop(t, func(s *shop) {
				must.Pass(s, s.apply(s.Context(), trial.saved, false))
				if err := trial.run(s); err == nil || !strings.Contains(err.Error(), "refused") {
					s.Errorf("got %v", err)
				}
				s.mustMatch(trial.saved)
			})
		})
	}
}

func TestARenameThatIsInterruptedLeavesNoCustomerWithoutAService(t *testing.T) {
	for life := 30 * time.Millisecond; life < 200*time.Millisecond; life += 40 * time.Millisecond {
		asShop(t, func(s *shop) {
			must.Pass(s, s.apply(s.Context(), customers("old", 600), false))
			change := must.Get(customers("new", 600).Prepare(s.Context(), s.reader, s.key, true))
			for _, server := range s.cluster.Servers {
				server.Behave(standin.Tamper(pbconnect.ViewServiceWriteProcedure, func(*pb.WriteResponse) { time.Sleep(standin.BlockEvery) }))
			}
			ctx, cancel := context.WithTimeout(s.Context(), life)
			defer cancel()
			_, err := change.Save(ctx)
			time.Sleep(time.Second)
			if left, _, _ := s.reader.ListServices(s.Context(), "shop"); len(left) != 600 {
				s.Errorf("after %v, and %v, there are %d services", life, err, len(left))
			}
		})
	}
}

func TestApplyRemovesFirstIfTheQuotaNeedsThat(t *testing.T) {
	for _, count := range []int{3, 300} {
		asShop(t, func(s *shop) {
			s.limit(count)
			for _, file := range []provision.Batch{rows(1, count), rows(count+1, 2*count)} {
				must.Pass(s, s.apply(s.Context(), file, true))
				s.mustMatch(file)
			}
		})
	}
}

// Each file gives the same prefixes to other names, and pairs them anew.
func TestApplyTakesAnySoundFileOfPairs(t *testing.T) {
	applying(t, func(t *testing.T, apply applier) {
		random := rand.New(rand.NewPCG(5, 6))
		for round := range 60 {
			count := 4
			if round%20 > 17 {
				count = 300
			}
			names := make([]int, 0, count)
			for block := 0; block < count; block += 4 {
				for _, i := range random.Perm(5)[:4] {
					names = append(names, block/4*5+i)
				}
			}
			lines := make([]string, count)
			for i := 0; i < count; i += 2 {
				paired := random.IntN(3) > 0
				for _, own := range []int{i, i + 1} {
					if lines[own] = fmt.Sprintf("s%d,10.%d.%d.0/24,w,e,", names[own], own/256, own%256); paired {
						lines[own] += fmt.Sprint("s", names[own^1])
					}
				}
			}
			random.Shuffle(count, func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
			text := "name,prefix,from,to,diverse_from\n" + strings.Join(lines, "\n")
			if _, err := apply(parse(text), true); err != nil {
				t.Fatalf("round %d: %v", round, err)
			}
			if d := must.Get(apply(parse(text), false)); len(d.Unchanged) != count || len(d.Kept) > 0 {
				t.Fatalf("round %d: %d of %d services match the file, and %d are left over", round, len(d.Unchanged), count, len(d.Kept))
			}
		}
	})
}

func TestADryRunKnowsThatAGuestMayNoLongerUseAPort(t *testing.T) {
	asShop(t, func(s *shop) {
		s.stop()
		host := s.cluster.Grant("host")
		guest := (&plan.Grant{Name: "shop", Quota: plan.MaxQuota}).Wire()
		guest.Sites = []*pb.PlanSite{{Switch: "w"}, {Switch: "e", Port: "gate"}}
		s.change(&pb.PlanEdit{Grants: []*pb.PlanGrant{guest}})
		must.Get(parse(ends+"one,10.1.0.0/24,w,p1,,e,gate,\n").Save(s.Context(), s.reader, host))
		must.Pass(s, s.apply(s.Context(), parse(ends+"one,10.2.0.0/24,w,p2,,e,gate,\n"), false))
		s.limit(10)
		d := must.Get(parse(ends+"two,10.3.0.0/24,w,p2,,e,gate,\n").Compare(s.Context(), s.reader, s.key.Public(), false))
		if err := d.Check(s.Context()); err == nil || !strings.HasSuffix(err.Error(), "e:gate") {
			s.Errorf("got %v", err)
		}
	})
}

// Each summary covers 150 of the application's own services, so the search for the other owner's is long.
func TestARunWaitsForTheRationOfSearches(t *testing.T) {
	asShop(t, func(s *shop) {
		file := func(firstVLAN int) provision.Batch {
			text := ends
			for i := range 150 {
				text += fmt.Sprintf("site%d,10.0.%d.0/24,w,,,e,,\n", i, i)
			}
			for i := firstVLAN; i < firstVLAN+600; i++ {
				text += fmt.Sprintf("vlan%d,10.0.0.0/8,w,p,%d,e,,\n", i, i)
			}
			return parse(text)
		}
		s.stop()
		other := s.cluster.Grant("other")
		ctx, cancel := context.WithCancel(s.Context())
		var ticking sync.WaitGroup
		defer ticking.Wait()
		defer cancel()
		ticking.Go(func() { // The stand-in's block time does not pass by itself.
			for ctx.Err() == nil {
				stop := s.cluster.SaveWrites()
				time.Sleep(time.Second)
				stop()
				s.cluster.Publish(s.cluster.Pause(time.Second))
			}
		})
		must.Pass(s, s.apply(s.Context(), file(1), true))
		must.Get(parse(ends+"backup,172.16.0.0/24,w,,,e,,\n").Save(s.Context(), s.reader, other))
		must.Pass(s, s.apply(s.Context(), file(1001), true))
		s.mustMatch(file(1001))
	})
}

func TestAnExchangeTooLongForOneWriteIsRefused(t *testing.T) {
	refusesALongExchange(t, "1M")
	refusesALongExchange(t, "")
}

func refusesALongExchange(t *testing.T, bandwidth string) {
	asShop(t, func(s *shop) {
		rotated := func(by int) provision.Batch {
			text := "name,prefix,from,to,bandwidth\n"
			for i := range 300 {
				text += fmt.Sprintf("s%d,10.%d.%d.0/24,w,e,%s\n", i, (i+by)%300/256, (i+by)%300%256, bandwidth)
			}
			return parse(text)
		}
		must.Pass(s, s.apply(s.Context(), rotated(0), false))
		if err := s.apply(s.Context(), rotated(1), false); err == nil || !strings.Contains(err.Error(), "Nothing was sent") {
			s.Errorf("got %v", err)
		}
		s.mustMatch(rotated(0))
		must.Pass(s, s.apply(s.Context(), rotated(150), false))
	})
}
