package mirror_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func sample(t *testing.T) *standin.Cluster {
	t.Parallel()
	return standin.New(t, standin.Sample())
}

// holdCatchup answers no request for blocks or a snapshot until release is closed.
func holdCatchup(release <-chan struct{}) standin.Behaviour {
	return func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == pbconnect.ViewServiceCatchupProcedure {
				select {
				case <-release:
				case <-r.Context().Done():
				}
			}
			honest.ServeHTTP(w, r)
		})
	}
}

func TestTwoLiarsNeitherStallNorMislead(t *testing.T) {
	flip := func(b []byte) { b[len(b)/2] ^= 1 }
	for name, c := range map[string]struct {
		lie    standin.Behaviour
		proven bool
	}{
		"silent":          {standin.Hang(""), false},
		"sends no blocks": {standin.Hang(pbconnect.ViewServiceCatchupProcedure, pbconnect.ViewServiceFollowProcedure), false},
		"claims a height": {standin.Tamper(pbconnect.ViewServiceHeadProcedure, func(h *pb.HeadResponse) { h.Certificate.Header[16]++ }), true},
		"invents a roster": {standin.Tamper(pbconnect.ViewServiceHeadProcedure, func(h *pb.HeadResponse) {
			h.Changes = []*pb.EpochChange{{Roster: []byte("mine")}}
		}), true},
		"alters blocks": {standin.Tamper(pbconnect.ViewServiceCatchupProcedure, func(r *pb.CatchupReply) {
			for _, b := range r.GetRun().GetBlocks() {
				flip(b.Entries[0])
			}
		}), true},
		"says all is gone": {standin.Tamper(pbconnect.ViewServiceCatchupProcedure, func(r *pb.CatchupReply) {
			r.Kind = &pb.CatchupReply_Lack{Lack: pb.CatchupLack_CATCHUP_LACK_GONE}
		}), false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := sample(t)
			cluster.Servers[0].Behave(c.lie) // A mirror asks this one first.
			cluster.Servers[1].Behave(c.lie)
			// A liar that is slow on a busy machine would be passed over unheard. So the honest wait until it is caught.
			caught := make(chan struct{})
			for _, s := range cluster.Servers[2:] {
				s.Behave(holdCatchup(caught))
			}
			m := start(t, filepath.Dir(cluster.Config), false)
			if c.proven {
				m.awaitMetric(`cairn_mirror_offences_total{from="c1"}`)
			}
			close(caught)
			m.await(cluster.Head.Header.Version(), false)
			for range 3 {
				cluster.PortDown("hub", "1")
				if asOf := m.await(cluster.Head.Header.Version(), false); asOf.Root != cluster.Head.Header.Root {
					t.Fatalf("the mirror is at %+v", asOf)
				}
			}
			if _, metrics := m.get("/metrics"); strings.Count(metrics, "offences_total{") != strings.Count(metrics, `from="c1"`)+strings.Count(metrics, `from="c2"`) {
				t.Errorf("an honest controller was blamed:\n%s", metrics)
			}
		})
	}
}

func TestFreshnessNeedsAnHonestWordForAVersionThatIsHeld(t *testing.T) {
	cluster := sample(t)
	for _, s := range cluster.Servers {
		s.Behave(standin.Hang(pbconnect.ViewServiceFollowProcedure)) // A stream that is open could not be held up later.
	}
	m := follow(t, cluster, false)
	// A mirror that is kept from running for half a second is rightly stale for a moment.
	must.Eventually(t, func() error {
		if status, body := m.get("/readyz"); status != http.StatusOK {
			return fmt.Errorf("readyz of a fresh mirror: %d %s", status, body)
		}
		return nil
	})
	for _, s := range cluster.Servers[:2] {
		s.Frozen = true
		s.Behave(standin.Tamper(pbconnect.ViewServiceHeadProcedure, func(h *pb.HeadResponse) { h.FreshFor = durationpb.New(time.Hour) }))
	}
	held := cluster.Head.Header.Version()

	// The honest controllers move on, and the mirror cannot get their block.
	for _, s := range cluster.Servers[2:] {
		s.Behave(standin.Hang(pbconnect.ViewServiceCatchupProcedure, pbconnect.ViewServiceFollowProcedure))
	}
	cluster.PortDown("hub", "1")
	if asOf := m.await(held, true); asOf.Version != held {
		t.Fatalf("the mirror is at %+v", asOf)
	}
	for _, s := range cluster.Servers[2:] {
		s.Behave(nil)
	}
	m.await(held+1, false)

	for _, s := range cluster.Servers[2:] {
		s.SetFresh(false)
	}
	m.await(held+1, true)
	if status, body := m.get("/readyz"); status != http.StatusServiceUnavailable || !strings.Contains(body, "stale") {
		t.Errorf("readyz of a stale mirror: %d %s", status, body)
	}
	if status, _ := m.get("/healthz"); status != http.StatusOK {
		t.Errorf("healthz of a stale mirror: %d", status)
	}
	_, body := m.get(pbconnect.ViewServiceRouteProcedure + "?connect=v1&encoding=json&message=" + url.QueryEscape(`{"src":"w","dst":"e"}`))
	if body = strings.ReplaceAll(body, " ", ""); !strings.Contains(body, `"stale":true`) || !strings.Contains(body, `["w","hub","fw","hub","e"]`) {
		t.Errorf("a plain route from a stale mirror: %s", body)
	}
}

// stir certifies a random change of any kind.
func stir(cluster *standin.Cluster, rng *rand.Rand) {
	p, now := cluster.Head.View.Plan(), cluster.Head.Header.Time
	port := func() string { return string(rune('1' + rng.IntN(3))) }
	switch rng.IntN(8) {
	case 0:
		cluster.PortDown([]string{"w", "hub"}[rng.IntN(2)], port())
	case 1, 2:
		same := port()
		cluster.LinkUp("w", same, "hub", same, 1+rng.Uint32N(3))
	case 3:
		cluster.LinkUp("w", port(), []string{"hub", "fw", "e"}[rng.IntN(3)], port(), 2)
	case 4:
		cluster.AddFlows("hub", 1+rng.IntN(20))
	case 5: // It runs out a few blocks later.
		cluster.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: rng.Uint32N(4)}, Until: now + 3000 + rng.Int64N(9000)}}})
	case 6:
		edit := &pb.PlanEdit{Wire: []*pb.PlanLink{{A: 0, APort: "2", B: 1, BPort: "2", Floor: 1 + rng.Uint32N(3)}}}
		if _, wired := p.LinkAt(0, "2"); wired {
			edit = &pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 0, Port: "2"}}}
		}
		cluster.Change(edit)
	default:
		cluster.Certify()
	}
}

func TestWatchesAndDiffsAgreeWithProvedReads(t *testing.T) {
	cluster, rng := sample(t), rand.New(rand.NewPCG(9, 9))
	m := follow(t, cluster, true)
	for i := range 150 {
		if stir(cluster, rng); i == 70 {
			cluster.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "far", Region: "east", Role: "edge", Revoke: true}}})
		} else if i == 90 {
			cluster.Change(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "east", ToRegion: "west", ViaRole: "firewall"}, {FromRegion: "west", ToRegion: "east", ViaRole: "core"}}})
		} else if i == 110 {
			cluster.Change(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "west", ToRegion: "east"}}, Switches: []*pb.PlanSwitchEdit{{Name: "hub", Region: "east", Role: "firewall"}}})
		}
	}
	cluster.Convict(4)
	last := m.await(cluster.Head.Header.Version(), false).Version

	seen, pictures := read(t, m.Client, 1), map[uint64]picture{}
	for u, err := range m.Watch(t.Context(), client.AsOf{Version: 1}, true) {
		must.Pass(t, err)
		seen.apply(t, u.Differences)
		pictures[u.Version] = read(t, m.Client, u.Version)
		if seen.mustEqual(t, pictures[u.Version]); u.Version == last {
			if len(u.Differences) == 0 || u.Differences[0].GetConviction().GetController() != "c4" {
				t.Errorf("the conviction came as %v", u.Differences)
			}
			break
		}
	}
	if len(pictures) < 80 {
		t.Fatalf("only %d versions changed anything", len(pictures))
	}
	m.stop()
	m.start()
	m.await(last, false)
	// After the restart only the archive holds the past, and a watch has nothing to resume from.
	for range 20 {
		from, to := 1+rng.Uint64N(last), 1+rng.Uint64N(last)
		if pictures[from] == nil || pictures[to] == nil {
			continue
		}
		diff, err := m.Diff(t.Context(), from, to, true)
		must.Pass(t, err)
		seen = read(t, m.Client, from)
		seen.mustEqual(t, pictures[from])
		seen.apply(t, diff.Differences)
		seen.mustEqual(t, pictures[to])
	}
	for _, after := range []client.AsOf{{Version: 1}, {Version: last, Root: [32]byte{1}}} {
		for u, err := range m.Watch(t.Context(), after, false) {
			if !errors.Is(err, client.ErrStartAgain) {
				t.Fatalf("a watch after %+v gave %+v, %v", after, u, err)
			}
		}
	}
}

func TestCommands(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	cluster.PortDown("hub", "1")
	cluster.LinkUp("w", "1", "hub", "1", 7)
	cluster.AddFlows("hub", 1)
	m.await(4, false)
	m.stop()
	m.start()
	plain := follow(t, cluster, false)
	for _, c := range []struct {
		at      *running
		command string
		status  int
		want    string
	}{
		{m, "history hub 1", cli.OK, "3 w port 1 to hub port 1: usable at cost 7\n    w signed, in boot 1, report 2: port 1 is up to hub port 1 at cost 7, countersigned\n"},
		{m, "history w 1 --before 3 --limit 1", cli.OK, "hub signed, in boot 1, report 2: port 1 is down\nfor older changes, add --before 2\n"},
		{m, "history w 1 --json", cli.OK, `"entry_ids"`},
		{m, "history nobody 1", cli.Failed, `no switch named "nobody"`},
		{m, "link w 1 --version 2", cli.OK, "not in use: down"},
		{m, "route w e --version 2", cli.OK, "version 2, STALE"},
		{m, "diff 1 3", cli.OK, "differences: 1\nlink w port 1 to hub port 1: was usable at cost 1, now usable at cost 7\n"},
		{m, "diff 3 --flows", cli.OK, "prefix 10.0.0.0/32 in port - label - other -: was absent, now output:1"},
		{m, "diff yesterday", cli.Misused, "is not a version"},
		{m, "watch --after 1", cli.Failed, "start again"},
		{plain, "history w 1", cli.Failed, "set archive = true"},
	} {
		var out bytes.Buffer
		args := append(strings.Fields(c.command), "--config", cluster.Config, "--mirror", c.at.address)
		if status := cli.Run(t.Context(), args, nil, &out, &out); status != c.status || !strings.Contains(out.String(), c.want) {
			t.Errorf("%s exited %d, want %d and %q in:\n%s", c.command, status, c.status, c.want, &out)
		}
	}
}

func TestWatchCommandResumesAndTellsOfStaleness(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	ctx, interrupt := context.WithTimeout(t.Context(), patience)
	defer interrupt()
	output, input := io.Pipe()
	status := make(chan int, 1)
	go func() {
		defer input.Close()
		status <- cli.Run(ctx, []string{"watch", "--config", cluster.Config, "--mirror", m.address}, nil, input, input)
	}()
	lines := bufio.NewScanner(output)
	stale := false
	expect := func(text string) {
		t.Helper()
		for lines.Scan() {
			if strings.HasPrefix(lines.Text(), "version ") {
				stale = strings.Contains(lines.Text(), "STALE")
			}
			if strings.Contains(lines.Text(), text) {
				return
			}
		}
		t.Fatalf("the watch ended before %q", text)
	}
	expect("version 1, ")
	cluster.PortDown("hub", "1")
	expect(" 2 link w port 1 to hub port 1: was usable at cost 1, now down")
	// Only a turn is told, and on a busy machine the mirror may be stale for a moment already.
	for stale {
		expect("version 2, ")
	}
	m.stop()
	expect("version 2, STALE")
	cluster.LinkUp("w", "1", "hub", "1", 4)
	m.start()
	expect(" 3 link w port 1 to hub port 1: was down, now usable at cost 4")
	interrupt()
	if _, err := io.Copy(io.Discard, output); err != nil || <-status != cli.OK {
		t.Error("an interrupted watch did not end cleanly", err)
	}
}

func TestAHistoryWithFalseEvidenceIsRefused(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	for name, alter := range map[string]func(*pb.LinkEvent){
		"another report":  func(e *pb.LinkEvent) { e.Evidence[0].Entry[9]++ },
		"another block":   func(e *pb.LinkEvent) { e.EntryIds = e.EntryIds[1:] },
		"another version": func(e *pb.LinkEvent) { e.Version++ },
		"another time":    func(e *pb.LinkEvent) { e.Time.Seconds++ },
		"no certificate":  func(e *pb.LinkEvent) { e.Proof = nil },
	} {
		lie := standin.Tamper(pbconnect.MirrorServiceHistoryProcedure, func(r *pb.HistoryResponse) { alter(r.Events[0]) })
		proxy := httptest.NewServer(lie(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: m.address})))
		t.Cleanup(proxy.Close)
		c, err := client.Open(cluster.Config, client.WithMirror(proxy.URL))
		must.Pass(t, err)
		t.Cleanup(c.Close)
		h, err := c.History(t.Context(), "w", "1", 0, 1)
		if _, caught := errors.AsType[*client.LieError](err); !caught {
			t.Errorf("with %s, got %v, %v", name, h, err)
		}
	}
}

func TestOtherSitesAreRefused(t *testing.T) {
	m := follow(t, sample(t), false)
	const state = "/console/state"
	for _, c := range []struct {
		path    string
		headers []string
		want    int
	}{
		{state, nil, http.StatusOK},
		{state, []string{"Host", "localhost:1"}, http.StatusOK},
		{state, []string{"Host", "[::1]:1"}, http.StatusOK},
		{state, []string{"Host", "cairn.example"}, http.StatusOK},
		{state, []string{"Origin", "http://" + m.address}, http.StatusOK},
		{"/", []string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document"}, http.StatusOK},
		{state, []string{"Host", "rebound.example", "Sec-Fetch-Site", "same-origin"}, http.StatusMisdirectedRequest},
		{"/metrics", []string{"Host", "localhost.rebound.example"}, http.StatusMisdirectedRequest},
		{state, []string{"Origin", "http://other.example"}, http.StatusForbidden},
		{state, []string{"Origin", "null"}, http.StatusForbidden},
		{pbconnect.ViewServiceStatusProcedure, []string{"Sec-Fetch-Site", "same-site"}, http.StatusForbidden},
		{"/", []string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "iframe"}, http.StatusForbidden},
	} {
		if status, body := m.get(c.path, c.headers...); status != c.want {
			t.Errorf("%s with %v: %d %.80s, want %d", c.path, c.headers, status, body, c.want)
		}
	}
}
