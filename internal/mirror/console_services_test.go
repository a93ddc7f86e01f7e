package mirror_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestTheConsoleShowsServicesAndUnsteadyLinks(t *testing.T) {
	cluster := standin.New(t, standin.SampleWithServices())
	p, b := newProxy(t, follow(t, cluster, false)), newBrowser(t)
	b.open(p.address, "")
	b.sees("services-counts", "Not known until the upgrade is finalized")
	cluster.LayServices()
	b.sees("services-counts", "1 in breach of the plan", "1 protected, 1 on spurs, 0 unprotected, 2 down")
	b.sees("services-list", "leak", "dark", "tail")
	for range 2 {
		cluster.PortDown("w", "1")
		cluster.LinkUp("w", "1", "hub", "1", 1)
	}
	b.await(`document.querySelector("#services-list button").click()`)
	b.sees("service", "leak", "breach at hub")
	b.await(`document.querySelector("#service-facts button").click()`)
	b.sees("switch-links", "unsteady, cost 1")
	p.behave(failing(pbconnect.ViewServiceServicesProcedure))
	b.sees("services-counts", "[Not known]")
}

func TestBehindAProxyTheConsoleFindsAServiceAndShowsItsPathAndHistory(t *testing.T) {
	cluster, m := withPay(t)
	cluster.Publish(cluster.Pause(time.Since(now(cluster)) - 10*time.Second))
	cluster.LayServices()
	cluster.Lay("pay", "1")
	front := httptest.NewUnstartedServer(http.StripPrefix("/cairn", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: m.address})
	}}))
	front.EnableHTTP2 = true
	front.StartTLS()
	t.Cleanup(func() {
		front.CloseClientConnections()
		front.Close()
	})
	b, address := newBrowser(t), front.Listener.Addr().String()
	must.Pass(t, chromedp.Do(b.ctx, chromedp.Navigate("https://anyone:"+m.token+"@"+address+"/cairn/"), chromedp.Navigate("https://"+address+"/cairn/?")))
	b.sees("margin", "Can take")
	search := b.search
	for _, text := range []string{"PA", "10.0.0.0/16", "10.0.3.4"} {
		search("nothing")
		b.sees("found", "No switch or service matches")
		search(text)
		b.sees("found", "[pay\n10.0.0.0/16 spur]")
	}
	search("pay\r")
	b.sees("service", "10.0.0.0/16 · owned by the operators", "From w to hub", "spur at w:1: a link can have no backup")
	b.await(`[...document.querySelectorAll("#service .path button")].map(e => e.innerText) + "."`, "w,hub.")
	const green = "g > 200 && r < 100 && b < 180"
	b.awaitPixels(green)

	cluster.PortDown("hub", "1") // A route goes on by the other link.
	b.sees("service", "down at w:1: a link is down", "No path is known")
	b.await(pixels(green)+" < 100", "true")
	cluster.Publish(cluster.Pause(7*time.Second - 4*time.Millisecond))
	cluster.LinkUp("w", "1", "hub", "1", 1)
	cluster.Change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: "pay"}}})
	b.sees("service", "No service has this name now")
	must.Pass(t, chromedp.Do(b.ctx, chromedp.Click("#history-minutes")))
	b.sees("history", "it was removed", "down for 7.000 s", "link w:1 to hub:1 is now down", "w › hub")
	b.await(`location.hash = "service=shop/nosuch"`)
	b.sees("service-name", "shop/nosuch")
	b.sees("history", "[]")
	must.Pass(t, chromedp.Do(b.ctx, chromedp.Click("#history-hour")))
	b.sees("history", `No history: the archive shows no service named "shop/nosuch"`)
}

func TestAServicesCardSaysWhatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	cluster := standin.New(t, standin.SampleWithServices())
	cluster.LayServices()
	p, b := newProxy(t, follow(t, cluster, false)), newBrowser(t)
	b.open(p.address, "#service=local")
	b.sees("service-facts", "protected")
	must.Pass(t, chromedp.Do(b.ctx, chromedp.Click("#history-hour")))
	b.sees("history", "keeps no archive")
	p.behave(failing(pbconnect.ViewServiceServicesProcedure))
	b.sees("service-old", "Out of date")
	must.Pass(t, chromedp.Do(b.ctx, chromedp.SendKeys("#search", "local")))
	b.sees("found", "could not be searched")
}

func TestAServicesCardGivesItsBandwidth(t *testing.T) {
	t.Parallel()
	n := standin.SampleWithServices()
	n.Services[0].Bandwidth = 2_488_320_000
	b := newBrowser(t)
	b.open(follow(t, standin.New(t, n), false).unlocked(), "#service="+n.Services[0].Name)
	b.sees("service-facts", " · 2488.32 Mbit/s · owned by")
}

func TestTheConsoleListsDrainsUntilTheyEnd(t *testing.T) {
	cluster, b := sample(t), newBrowser(t)
	cluster.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Port: "1"}, Until: cluster.Head.Header.Time + 60e6, Reason: "splicing"}}})
	b.open(follow(t, cluster, false).unlocked(), "")
	b.sees("drains", "w:1", "until 2020-01-01 00:01:00 UTC", "splicing")
	cluster.Publish(cluster.Pause(time.Minute))
	b.sees("drains", "hidden")
}

func TestRepairedLinksGiveUpTheirPlacesBesideThePointer(t *testing.T) {
	p, b := newProxy(t, follow(t, sample(t), false)), newBrowser(t)
	b.open(p.address, "")
	var first atomic.Int64
	p.behave(altering(func(state map[string]any) {
		var down []any
		for id, end := first.Load(), first.Load()+3; id < end; id++ {
			down = append(down, map[string]any{"id": id, "a": 0, "b": 1, "aPort": fmt.Sprint("p", id), "bPort": "1", "since": 0})
		}
		links := state["links"].(map[string]any)
		links["down"], links["numCut"] = down, len(down)
	}))
	b.sees("down", "w:p2 ")
	x, y := b.middleOf(`document.getElementById("down").children[1]`)
	must.Pass(t, chromedp.Do(b.ctx, chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, x, y)))
	b.await(`document.getElementById("down").children[1].matches(":hover")`, "true")
	first.Store(10)
	b.await(`"[" + [...document.getElementById("down").children].map(e => e.className && e.dataset.key) + "]"`, "[,1,,]")
}

func TestNoCardHidesWhatWasAskedForInASmallWindow(t *testing.T) {
	cluster, m := withPay(t)
	cluster.LayServices()
	cluster.Lay("pay", "1")
	address := m.unlocked()
	for _, size := range [][2]int64{{390, 700}, {800, 600}, {1024, 500}} {
		b := newBrowser(t)
		must.Pass(t, chromedp.Do(b.ctx, chromedp.EmulateViewport(size[0], size[1])))
		for fragment, shown := range map[string]string{"?a#service=pay": "service-facts", "?b#from=w&to=e&switch=hub": "switch-links"} {
			b.open(address, fragment)
			b.sees(shown, "w")
			b.awaitPixels("g > 200 && r < 100 && b < 180")
			b.await(`(c => c.getContext("2d").getImageData(0, 0, c.width, c.height).data.some((r, i, d) => {
				if (i % 4 || d[i+3] < 100 || r > 100 || d[i+1] < 200 || d[i+2] > 180) return false;
				const map = c.getBoundingClientRect(), x = map.x + i / 4 % c.width, y = map.y + i / 4 / c.width, cards = document.getElementById("cards").getBoundingClientRect();
				return x > cards.left && x < cards.right && y > cards.top && y < cards.bottom;
			}))(document.getElementById("canvas"))`, "false")
			b.await(fmt.Sprintf(`(e => e.getBoundingClientRect().top + 24 < e.closest(".card").getBoundingClientRect().bottom)(document.getElementById(%q))`, shown), "true")
		}
	}
}
