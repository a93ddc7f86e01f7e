package mirror_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// withPay returns a cluster with the service pay, from w to hub, and a mirror of it that has an archive.
func withPay(t *testing.T) (*standin.Cluster, *running) {
	t.Parallel()
	n := standin.SampleWithServices()
	n.Services = append(n.Services[:0], netfile.Service{Name: "pay", From: "w", To: "hub", Prefix: n.Services[0].Prefix})
	cluster := standin.New(t, n)
	return cluster, follow(t, cluster, true)
}

func now(cluster *standin.Cluster) time.Time { return time.UnixMicro(cluster.Head.Header.Time) }

func stamp(at time.Time) string { return at.UTC().Format(time.RFC3339Nano) }

// says fails the test unless a command prints some texts, in that order.
func (m *running) says(cluster *standin.Cluster, command string, texts ...string) {
	m.t.Helper()
	m.await(cluster.Head.Header.Version(), false)
	var out bytes.Buffer
	cli.Run(m.t.Context(), append(strings.Fields(command), "--config", cluster.Config, "--mirror", m.address), nil, &out, &out)
	rest := out.String()
	for _, text := range texts {
		var found bool
		if _, rest, found = strings.Cut(rest, text); !found {
			m.t.Errorf("%s: no %q in its place in:\n%s", command, text, &out)
			return
		}
	}
}

func TestAServicesHistoryIsItsStatusAtEveryVersion(t *testing.T) {
	cluster, m := withPay(t)
	since, rng := now(cluster), rand.New(rand.NewPCG(5, 5))
	cluster.LayServices()
	for i := range 200 {
		if stir(cluster, rng); i%4 == 0 {
			cluster.LinkUp("w", "1", "hub", "1", 1)
		}
		if _, wired := cluster.Head.View.Plan().LinkAt(0, "2"); i%5 == 0 && wired {
			cluster.Lay("pay", fmt.Sprint(1+rng.IntN(2)))
		}
	}
	m.await(cluster.Head.Header.Version(), false)
	var changes []*client.ServiceChange
	end := since
	for c, err := range m.ServiceHistory(t.Context(), "pay", since, now(cluster).Add(time.Microsecond)) {
		if must.Pass(t, err); !c.Time.AsTime().Equal(end) || c.Cause == "" {
			t.Errorf("the change before ended at %v, and the next is %v", end, c)
		}
		changes, end = append(changes, c), end.Add(c.Length.AsDuration())
	}
	if len(changes) < 20 {
		t.Fatalf("there were only %d changes", len(changes))
	}
	for version := uint64(1); version <= cluster.Head.Header.Version(); version++ {
		if len(changes) > 1 && changes[1].Version == version {
			changes = changes[1:]
		}
		status, asOf, err := m.ServiceStatus(t.Context(), "pay", client.At(version))
		if must.Pass(t, err); status.State != changes[0].State || !slices.Equal(status.Path, changes[0].Path) {
			t.Fatalf("version %d has %v, and the history %v", version, status, changes[0])
		}
		if found := must.Get(m.VersionAt(t.Context(), asOf.Time.Add(time.Duration(version%2)*time.Millisecond))); found != version {
			t.Fatalf("the time of version %d gives %d", version, found)
		}
	}
}

func TestAServicesHistoryGivesLengthsAndCauses(t *testing.T) {
	cluster, m := withPay(t)
	wait := func(d time.Duration) { cluster.Publish(cluster.Pause(d - 4*time.Millisecond)) }
	cluster.LayServices()
	cluster.Lay("pay", "1")
	cluster.PortDown("hub", "1")
	cut := now(cluster)
	wait(7*time.Second - 2*time.Millisecond)
	cluster.Heartbeat("w")
	cluster.LinkUp("w", "1", "hub", "1", 1)
	cluster.SetFlow("hub", segment.Condition{Kind: segment.PortDark}.Entry().Flow())
	wait(3 * time.Second)
	pay, _ := cluster.Head.View.Plan().Service("pay")
	cluster.Change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: pay.Name, Line: true, From: 0, To: 1, FromPort: "eth9", ToPort: "eth9"}}})
	cluster.Change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: pay.Name}}})
	wait(time.Minute)
	cluster.Certify()
	at := " --at " + stamp(cut.Add(time.Second))
	m.says(cluster, "service history pay"+at,
		"unknown for 2ms\n    as found; w: the upgrade is not finalized",
		"ms by w hub\n    hub installed a new rule for it; cleared at hub: a switch lacks its rule",
		"down for 7s\n    link w:1 to hub:1 is now down; w:1: a link is down\n    hub signed, in boot 1",
		"by w hub\n    link w:1 to hub:1 is now usable; cleared at w:1: a link is down",
		"down for 3s by w hub\n    hub: its customer's port is dark",
		"it was redefined, as e-line", "of the plan", "absent for 0s\n    it was removed",
		"unknown for 59.998s\n    nothing was certified", "absent for 2ms\n    as found", "in all: down for 10.0")
	span := " --since " + stamp(cut.Add(time.Second)) + " --until " + stamp(cut.Add(2*time.Second))
	m.says(cluster, "service history pay --json"+span, `"changes": [`, `"length_ms": 1000`, `"state": "down"`, `"path": []`, `"cause": "as found; w:1: a link is down"`, "}\n  ],", `"down_ms": 1000`)
	version := must.Get(m.VersionAt(t.Context(), cut))
	for command, text := range map[string]string{
		"service status pay" + at:                        "a link is down",
		"link w 1" + at:                                  fmt.Sprintf("version %d, STALE", version),
		"next-hop w hub --at w --at-time " + stamp(cut):  fmt.Sprintf("version %d, STALE", version),
		"history w 1 --limit 1" + at:                     "port 1 is down",
		"diff " + stamp(cut.Add(-time.Millisecond)) + at: fmt.Sprintf("from version %d to %d", version-1, version),
		"why w hub --at " + stamp(cut):                   "changes: 1",
		"why w hub 03:12" + at:                           "give one TIME",
		"diff 1 2" + at:                                  "not both",
		"diff 0":                                         "not a version",
		"links --version 2" + at:                         "none of the others can be",
		"status" + at:                                    "unknown flag: --at",
		"service history pay --until 2001-01-01T00:00Z --since 1:00": "is not before 2001-01-01T00:00:00Z",
		"links --at 3pm":                                           "is not a time such as",
		"links --at 2001-01-01T00:00Z":                             "does not hold the version of 2001-01-01T00:00:00Z",
		"links --at 2201-01-01T00:00Z":                             "a time that has come",
		"service history pay --at 2201-01-01T00:00Z":               "that has begun",
		"service history pay --at 2001-01-01T00:00Z":               "does not hold the version",
		"service history pay --since 2001-01-01T00:00Z":            "at most 24h",
		"service history py" + at:                                  `no service named "py"`,
		"service history shop/pay" + at:                            `no service named "shop/pay"`,
		"service history pay --since " + stamp(cut) + " --at 1:00": "none of the others can be",
	} {
		m.says(cluster, command, text)
	}
}

func TestAServicesHistorySaysWhatARecoveryLost(t *testing.T) {
	cluster, m := withPay(t)
	cluster.LayServices()
	cluster.Lay("pay", "1")
	kept := cluster.Head
	cluster.PortDown("hub", "1")
	m.await(cluster.Head.Header.Version(), false)
	cluster.RecoverFrom(kept)
	lost := now(cluster).Add(time.Second)
	cluster.Publish(cluster.Pause(5 * time.Second))
	for _, sw := range standin.Sample().Switches {
		cluster.Reboot(sw.Name)
	}
	m.restartAt(cluster.Head.Header.Version())
	m.says(cluster, "service history pay --at "+stamp(lost), "by w hub", "the cluster was recovered", "unknown for 5.002s\n    the archive lacks this time, or a recovery gave it up",
		"as found; w: the switch has not reported its rules since a recovery", "by w hub")
	m.says(cluster, "service status pay --at "+stamp(lost), "does not hold the version")
}

func TestAServicesHistorySaysWhatTheArchiveLacks(t *testing.T) {
	cluster, m := withPay(t)
	since := now(cluster)
	cluster.LayServices()
	key, rows := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "services.csv")
	must.Pass(t, os.WriteFile(key, []byte(cluster.Grant("shop").Secret()), 0o600))
	must.Pass(t, os.WriteFile(rows, []byte("name,prefix,from,to\npay,10.9.0.0/16,e,e\n"), 0o600))
	stop := cluster.SaveWrites()
	if cli.Run(t.Context(), []string{"service", "put", rows, "--key", key, "--config", cluster.Config}, nil, t.Output(), t.Output()) != 0 {
		t.Fatal("the service is not saved")
	}
	stop()
	cluster.LayLocal("shop", "pay")
	m.await(cluster.Head.Header.Version(), false)
	m.stop()
	cluster.Pause(3 * time.Second) // No server has this block.
	cluster.Certify()
	m.start()
	command := "service history shop/pay --at " + stamp(since)
	m.says(cluster, command, "absent", "it was created, as 10.9.0.0/16", "for 0s by e", "unknown for 3.004s\n    the archive lacks", "for 0s by e\n    as found")

	m.stop()
	for _, old := range must.Get(filepath.Glob(filepath.Join(m.dir, "archive", "0000000[12]-*"))) {
		must.Pass(t, os.Remove(old))
	}
	m.start()
	m.says(cluster, command, "unknown for 5m3.", "\n    the archive lacks", "for 0s by e\n    as found")
}

func TestAShortSpanInALongLullIsUnknown(t *testing.T) {
	cluster, m := withPay(t)
	cluster.LayServices()
	cluster.Lay("pay", "1")
	began := now(cluster)
	cluster.Publish(cluster.Pause(time.Minute))
	cluster.Certify()
	for _, from := range []time.Duration{time.Second, 30 * time.Second, 57 * time.Second} {
		m.says(cluster, "service history pay --since "+stamp(began.Add(from))+" --until "+stamp(began.Add(from+time.Second)), "nothing was certified", "unknown for 1s")
	}
}

func TestARecoveryIsNotDatedBackToTheStartOfTheOutage(t *testing.T) {
	for _, outage := range []time.Duration{5 * time.Second, time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			cluster, m := withPay(t)
			cluster.LayServices()
			cluster.Lay("pay", "1")
			kept, during := cluster.Head, now(cluster).Add(time.Second)
			m.await(kept.Header.Version(), false)
			next := kept.View.Plan().NextRoster()
			next.RecoveredFrom, next.Terms = kept.Header.Bytes(), new(pb.RecoveryTerms)
			order, _ := cluster.Order(kept.View, next)
			cluster.Lineage = must.Get(cluster.Lineage.Follow(order))
			cluster.Head = kept.Enter(cluster.Lineage)
			cluster.Publish(cluster.Pause(outage))
			cluster.Certify()
			m.restartAt(cluster.Head.Header.Version())
			if found := must.Get(m.VersionAt(t.Context(), during)); found != kept.Header.Version() {
				t.Errorf("a time in the outage has version %d, and the last before it was %d", found, kept.Header.Version())
			}
			m.says(cluster, "service history pay --since "+stamp(during)+" --until "+stamp(during.Add(time.Second)), "in all: down for 0s")
			m.says(cluster, "service history pay --at "+stamp(during), "by w hub", "the cluster was recovered")
		})
	}
}
