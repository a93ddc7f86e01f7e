package mirror_test

import (
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// withRecentPay is withPay, laid some minutes ago.
func withRecentPay(t *testing.T) (*standin.Cluster, *running) {
	cluster, m := withPay(t)
	cluster.Publish(cluster.Pause(time.Since(now(cluster)) - 3*time.Minute))
	cluster.LayServices()
	cluster.Lay("pay", "1")
	return cluster, m
}

// search types into the box, in place of its text.
func (b browser) search(keys string) {
	b.t.Helper()
	b.await(`dispatchEvent(new KeyboardEvent("keydown", {key: "/"}))`)
	must.Pass(b.t, chromedp.Do(b.ctx, chromedp.KeyEvent(keys)))
}

func TestALongHistoryHidesNoOutageAndNoOtherCard(t *testing.T) {
	cluster, m := withRecentPay(t)
	cluster.PortDown("hub", "1")
	for range 7 {
		cluster.Publish(cluster.Pause(10 * time.Second))
		cluster.Heartbeat("w")
		cluster.Heartbeat("hub")
	}
	cluster.LinkUp("w", "1", "hub", "1", 1)
	for range 110 {
		cluster.Lay("pay", "1", "1", "1")
		cluster.Lay("pay", "1")
	}
	m.await(cluster.Head.Header.Version(), false)
	b := newBrowser(t)
	b.open(m.unlocked(), "#service=pay")
	must.Pass(t, chromedp.Do(b.ctx, chromedp.Click("#history-minutes")))
	b.sees("history", "In all: down for 1 min 10 s", "Outages", "link w:1 to hub:1 is now down", "cleared at w:1: a link is down")
	b.await(`document.getElementById("history").children.length > 220`, "true")
	b.await(`document.querySelector("#service-facts button").click()`)
	b.sees("switch-links", "port 2 to")
	b.await(`(e => e.getBoundingClientRect().bottom <= e.closest(".card").getBoundingClientRect().bottom)(document.getElementById("switch-links"))`, "true")
}

func TestAHistoryAndASearchDoNotFreezeInSilence(t *testing.T) {
	cluster, m := withRecentPay(t)
	m.await(cluster.Head.Header.Version(), false)
	p, b, release := newProxy(t, m), newBrowser(t), make(chan struct{})
	p.behave(func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, pbconnect.MirrorServiceServiceHistoryProcedure) {
				select {
				case <-release:
				case <-t.Context().Done():
				}
			}
			honest.ServeHTTP(w, r)
		})
	})
	b.open(p.address, "#service=pay")
	must.Pass(t, chromedp.Do(b.ctx, chromedp.Click("#history-minutes")))
	b.await(`/Searching the archive, for [1-9]\d* s so far/.test(document.getElementById("history").innerText)`, "true")
	close(release)
	b.sees("history", "Taken at", "spur for")
	b.search("pa")
	b.sees("found", "spur")
	b.sees("history-old", "hidden")
	cluster.PortDown("hub", "1")
	b.sees("found", "down")
	b.sees("history-old", "has changed since")
}

func TestTheConsoleFindsARemovedServiceAndTheDrainThatStoppedIt(t *testing.T) {
	cluster, m := withRecentPay(t)
	drainHubUnder(cluster)
	cluster.Change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: "pay"}}})
	m.await(cluster.Head.Header.Version(), false)
	b := newBrowser(t)
	b.open(m.unlocked(), "")
	b.search("pay\r")
	b.sees("service", "No service has this name now")
	b.sees("history", "it was removed", "hub: the drain of hub until", "new line cards")
}

func TestASearchPutsTheServiceThatIsMeantFirst(t *testing.T) {
	t.Parallel()
	n := standin.Sample()
	add := func(name, prefix string) {
		n.Services = append(n.Services, netfile.Service{Name: name, From: "w", To: "hub", Prefix: netip.MustParsePrefix(prefix)})
	}
	add("a", "100.64.0.208/28")
	add("b", "100.64.0.0/16")
	add("c", "100.64.0.16/28")
	add("svc7", "10.0.0.0/24")
	for i := range 250 {
		add(fmt.Sprint("old-svc7-", i), fmt.Sprintf("10.1.%d.0/24", i))
	}
	b := newBrowser(t)
	b.open(follow(t, standin.New(t, n), false).unlocked(), "")
	const names = `"[" + [...document.querySelectorAll("#found button")].map(e => e.innerText) + "]"`
	b.search("svc7")
	b.await(names, "[svc7,old-svc7-0,")
	b.search("100.64.0.20")
	b.await(names, "[c,b]")
	must.Pass(t, chromedp.Do(b.ctx, chromedp.KeyEvent("\r")))
	b.sees("service-name", "[c]")
}
