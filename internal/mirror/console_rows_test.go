package mirror_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/cairn-sdn/cairn/internal/signed/token"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// answering gives one answer to the requests whose paths end with a suffix.
func answering(suffix string, status int, body string) standin.Behaviour {
	return func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasSuffix(r.URL.Path, suffix) {
				honest.ServeHTTP(w, r)
				return
			}
			w.WriteHeader(status)
			_, _ = io.WriteString(w, body) // The page asks again.
		})
	}
}

// listingDown lists services, as OWNER/NAME, that are down at the switch far, and says that there is one more.
func listingDown(services ...string) standin.Behaviour {
	var rows []string
	for _, s := range services {
		owner, name, _ := strings.Cut(s, "/")
		rows = append(rows, `{"application":"`+owner+`","name":"`+name+`","state":"down","switch":"far"}`)
	}
	return answering("/Services", http.StatusOK, `{"asOf":{},"status":{"services":9,"down":3,"unlisted":1,"listed":[`+strings.Join(rows, ",")+`]}}`)
}

func consoleListing(t *testing.T, services ...string) (browser, *proxy) {
	p, b := newProxy(t, follow(t, sample(t), false)), newBrowser(t)
	p.behave(listingDown(services...))
	b.open(p.address, "")
	b.sees("services", "pay", "and 1 more")
	return b, p
}

func TestTheConsoleListsTwoOwnersServicesOfOneName(t *testing.T) {
	b, _ := consoleListing(t, "shop/pay", "bank/pay")
	b.sees("services-list", "shop/pay", "bank/pay")
}

func TestARepairedServiceIsStruckOutOfAListThatIsPointedAt(t *testing.T) {
	b, p := consoleListing(t, "shop/pay")
	b.slowClick("services-list", b.await("document.querySelector('#services-list button').innerText"), func() {
		p.behave(answering("/Services", http.StatusOK,
			`{"asOf":{},"status":{"services":9,"unprotected":2,"unlisted":1,"listed":[{"name":"mail","state":"unprotected","switch":"e"}]}}`))
		b.sees("services-list", "mail")
	})
	b.await("document.querySelector('#services-list .over')?.innerText", "shop/pay")
}

func TestAClickOnAServiceMovesTheMap(t *testing.T) {
	b, _ := consoleListing(t, "shop/pay")
	b.await(`location.hash = "switch=w"`) // The first card that is filled moves the map in any case.
	b.sees("switch", "2/2 links")
	b.await(`import(performance.getEntriesByType("resource").find(r => r.name.endsWith("/map.js")).name).then(m => {
		window.moves = 0;
		m.NetworkMap.prototype.fit = (ids) => { window.moves += ids ? 1 : 0; };
	})`)
	b.await("window.moves", "0")
	b.await("document.querySelector('#services-list button').click()")
	b.sees("service", "shop/pay", "down at far")
	b.await("window.moves", "1")
	b.await("history.back()")
	b.sees("switch", "2/2 links")
	b.await("window.moves", "2")
}

func TestTheConsoleNamesTheRoleThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	network := standin.Sample()
	network.Switches[4].Role, network.Policies[0].Via = "nat", netfile.Firewall+";nat"
	cluster, b := standin.New(t, network), newBrowser(t)
	cluster.PortDown("far", network.Links[4].BPort)
	b.open(follow(t, cluster, false).unlocked(), "#from=w&to=e")
	b.sees("route", "no route that the plan's policies allow", "a firewall, then a nat")
}

func TestBehindAProxyTheConsoleTakesAPasswordAndSaysWhenItRanOut(t *testing.T) {
	cluster, b := sample(t), newBrowser(t)
	m := follow(t, cluster, false)
	var expired atomic.Bool
	old := token.New(cluster.Reader, cluster.Plan.Cluster(), cluster.Reader.Public().Array(), time.Now().Add(-time.Minute))
	front := httptest.NewTLSServer(http.StripPrefix("/cairn", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: m.address})
		if r.SetXForwarded(); expired.Load() {
			r.Out.SetBasicAuth("", old)
		}
	}}))
	t.Cleanup(func() {
		front.CloseClientConnections()
		front.Close()
	})
	address := front.Listener.Addr().String()
	must.Pass(t, chromedp.Do(b.ctx, chromedp.Navigate("https://anyone:"+m.token+"@"+address+"/cairn/"), chromedp.Navigate("https://"+address+"/cairn/?")))
	b.sees("margin", "Can take")
	expired.Store(true)
	b.sees("banner", "the token ran out", "cairnctl token")
}

func TestTheStaleMarkIsInSightInANarrowWindow(t *testing.T) {
	p, b := newProxy(t, follow(t, sample(t), false)), newBrowser(t)
	p.behave(altering(func(state map[string]any) { state["version"] = 1.8e15 })) // As after a recovery.
	must.Pass(t, chromedp.Do(b.ctx, chromedp.EmulateViewport(1024, 768)))
	b.open(p.address, "")
	b.await("document.getElementById('freshness').getBoundingClientRect().right <= innerWidth", "true")
}

func TestADrainKeepsItsReasonWhileItsLinkIsDown(t *testing.T) {
	cluster, b := sample(t), newBrowser(t)
	cluster.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Port: "1"}, Until: cluster.Head.Header.Time + 1e9, Reason: "splicing"}}})
	b.open(follow(t, cluster, false).unlocked(), "#switch=w")
	b.sees("switch", "splicing")
	cluster.PortDown("w", "1")
	b.sees("switch", "reported it down")
	b.sees("switch", "splicing")
}
