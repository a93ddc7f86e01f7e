package mirror_test

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/known"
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
	b.sees("services-list", "pay", "and 1 more")
	return b, p
}

func (b browser) count(selector string) int {
	return must.Get(strconv.Atoi(b.await("document.querySelectorAll('" + selector + "').length")))
}

func (b browser) shows(words string) bool {
	return strings.Contains(b.await("document.body.innerText"), words)
}

func TestTheConsoleListsTwoOwnersServicesOfOneName(t *testing.T) {
	b, _ := consoleListing(t, "shop/pay", "bank/pay")
	known.Wrong(t, "console-hides-owners", b.count("#services-list button"), 2, 1)
}

func TestARepairedServiceIsStruckOutOfAListThatIsPointedAt(t *testing.T) {
	b, p := consoleListing(t, "shop/pay")
	b.slowClick("services-list", b.await("document.querySelector('#services-list button').innerText"), func() {
		p.behave(answering("/Services", http.StatusOK,
			`{"asOf":{},"status":{"services":9,"unprotected":2,"unlisted":1,"listed":[{"name":"mail","state":"unprotected","switch":"e"}]}}`))
		b.sees("services-list", "mail")
	})
	known.Wrong(t, "console-freezes-repaired-rows", b.count("#services-list .over"), 1, 0)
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
	b.sees("switch", "1/1 link")
	known.Wrong(t, "console-service-leaves-map", b.await("window.moves"), "1", "0")
}

func TestTheConsoleNamesTheRoleThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	network := standin.Sample()
	network.Switches[4].Role, network.Policies[0].Via = "nat", netfile.Firewall+";nat"
	cluster, b := standin.New(t, network), newBrowser(t)
	cluster.PortDown("far", network.Links[4].BPort)
	b.open(follow(t, cluster, false).address, "#from=w&to=e")
	b.sees("route", "no route that the plan's policies allow")
	known.Wrong(t, "console-knows-one-waypoint", strings.Contains(b.await("document.getElementById('route').innerText"), "nat"), true, false)
}

func TestTheConsoleSaysThatItsTokenRanOut(t *testing.T) {
	b, p := consoleListing(t, "shop/pay")
	p.behave(answering("", http.StatusUnauthorized, "by the mirror's clock the token ran out at 2027-01-01T00:00:00Z"))
	must.Await(t, "the page gives a cause", func() bool { return b.shows("ran out") || b.shows("cannot reach its mirror") })
	known.Wrong(t, "console-hides-expired-token", b.shows("ran out"), true, false)
}

func TestADrainKeepsItsReasonWhileItsLinkIsDown(t *testing.T) {
	cluster, b := sample(t), newBrowser(t)
	cluster.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Port: "1"}, Until: cluster.Head.Header.Time + 1e9, Reason: "splicing"}}})
	b.open(follow(t, cluster, false).address, "#switch=w")
	b.sees("switch", "splicing")
	cluster.PortDown("w", "1")
	b.sees("switch", "reported it down")
	known.Wrong(t, "down-link-hides-drain-reason", b.shows("splicing"), true, false)
}

func TestTheStaleMarkIsInSightInANarrowWindow(t *testing.T) {
	p, b := newProxy(t, follow(t, sample(t), false)), newBrowser(t)
	p.behave(altering(func(state map[string]any) { state["version"] = 1.8e15 })) // As after a recovery.
	must.Pass(t, chromedp.Do(b.ctx, chromedp.EmulateViewport(1024, 768)))
	b.open(p.address, "")
	known.Wrong(t, "console-stale-mark-off-screen", b.await("document.getElementById('freshness').getBoundingClientRect().right <= innerWidth"), "true", "false")
}
