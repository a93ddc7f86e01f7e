package mirror_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/lab/kit/starved"
)

// open shows a page of the console, and waits for its first state.
func (b browser) open(address, fragment string) {
	b.t.Helper()
	must.Pass(b.t, chromedp.Do(b.ctx, chromedp.Navigate("http://"+address+"/"+fragment)))
	b.sees("margin", "Can take")
}

// middleOf returns where the element that an expression gives is on the screen.
func (b browser) middleOf(element string) (x, y float64) {
	b.t.Helper()
	_, err := fmt.Sscan(b.await("(r => `${r.x + r.width/2} ${r.y + r.height/2}`)("+element+".getBoundingClientRect())"), &x, &y)
	must.Pass(b.t, err)
	return x, y
}

// slowClick presses the mouse on the first button in a list that has this text, and releases it after meanwhile.
func (b browser) slowClick(list, text string, meanwhile func()) {
	b.t.Helper()
	button := fmt.Sprintf("[...document.querySelectorAll('#%s button')].find(e => e.innerText == %q)", list, text)
	var x, y float64
	mouse := func(event input.DispatchMouseEventType, options ...chromedp.MouseOption) {
		must.Pass(b.t, chromedp.Do(b.ctx, chromedp.MouseEvent(event, x, y, options...)))
	}
	// On a busy machine the page may not take input yet, or may still be settling.
	must.Await(b.t, "the pointer is on "+text, func() bool {
		x, y = b.middleOf(button)
		mouse(input.DispatchMouseEventTypeMouseMoved)
		return b.await(button+".matches(':hover')") == "true"
	})
	mouse(input.DispatchMouseEventTypeMousePressed, chromedp.ButtonLeft, chromedp.ClickCount(1))
	meanwhile()
	mouse(input.DispatchMouseEventTypeMouseReleased, chromedp.ButtonLeft, chromedp.ClickCount(1))
}

// proxy stands between the page and a mirror.
type proxy struct {
	address string
	mirror  atomic.Pointer[running]
	current atomic.Pointer[standin.Behaviour]
}

func newProxy(t testing.TB, m *running) *proxy {
	p := new(proxy)
	p.mirror.Store(m)
	p.behave(nil)
	honest := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			m := p.mirror.Load()
			r.SetURL(&url.URL{Scheme: "http", Host: m.address})
			r.Out.SetBasicAuth("", m.token)
		},
		ErrorLog: log.New(io.Discard, "", 0),
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The first bytes of an answer close the request's own body. A proxy that still reads that drops the rest of the answer.
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return // The caller has gone.
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		if b := *p.current.Load(); b != nil {
			b(honest).ServeHTTP(w, r)
		} else {
			honest.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	p.address = server.Listener.Addr().String()
	return p
}

// behave replaces what the proxy does. With nil it passes all on.
func (p *proxy) behave(b standin.Behaviour) { p.current.Store(&b) }

// failing fails the requests whose paths start with a prefix.
func failing(prefix string) standin.Behaviour {
	return func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, prefix) {
				http.Error(w, "<h1>502 Bad Gateway</h1>", http.StatusBadGateway)
				return
			}
			honest.ServeHTTP(w, r)
		})
	}
}

func TestTheConsoleListsDownLinksAndDeadAndSilentSwitches(t *testing.T) {
	cluster, b := sample(t), newBrowser(t)
	b.open(follow(t, cluster, false).unlocked(), "")
	b.sees("down", "No link is down")
	b.sees("ailing", "No switch is dead or silent")
	cluster.PortDown("w", "1")
	cluster.PortDown("hub", "3")
	b.await(`[...document.querySelectorAll("#down button")].map(e => e.innerText)`, "hub:3 – fw:1,w:1 – hub:1")
	b.sees("ailing", "[fw\ndead]")

	cluster.Publish(cluster.Pause(time.Hour))
	for _, name := range []string{"w", "hub", "e"} {
		cluster.Heartbeat(name)
	}
	b.sees("ailing", "[fw\ndead, silent\nfar\nsilent]")
	b.awaitPixels("r > 200 && g > 140 && b < 90")
	b.slowClick("ailing", "fw", func() {})
	b.sees("switch", "dead, silent", "hub reported it down")
}

func TestALinkThatIsDownIsDrawnClearOfTheSwitchBetweenItsEnds(t *testing.T) {
	t.Parallel()
	network := &netfile.Network{Links: []netfile.Link{
		{A: "w", APort: "1", B: "e", BPort: "1", Cost: 1},
		{A: "w", APort: "2", B: "fw", BPort: "1", Cost: 1},
		{A: "e", APort: "2", B: "fw", BPort: "2", Cost: 1},
	}}
	for i, name := range []string{"w", "fw", "e"} {
		role := []netfile.Role{netfile.Edge, netfile.Firewall}[i%2]
		network.Switches = append(network.Switches, netfile.Switch{Name: name, Region: "r", Role: role, Position: &netfile.Position{Lon: float64(i)}})
	}
	cluster, b := standin.New(t, network), newBrowser(t)
	b.open(follow(t, cluster, false).unlocked(), "")
	cluster.PortDown("w", "1")
	b.awaitPixels("r > 240 && g < 100")

	var gap, span float64
	_, err := fmt.Sscan(b.await(`(c => {
		const { data } = c.getContext("2d").getImageData(0, 0, c.width, c.height), red = [], green = [];
		for (let i = 0; i < data.length; i += 4) {
			const [r, g, b, alpha] = data.subarray(i, i + 4), at = [i / 4 % c.width, Math.floor(i / 4 / c.width)];
			if (alpha > 100 && r > 170 && g < 115) red.push(at);
			if (alpha > 100 && g > 200 && r < 100 && b < 180) green.push(at);
		}
		const [x, y] = green[green.length >> 1], xs = red.map(at => at[0]);
		return Math.min(...red.map(at => Math.hypot(at[0] - x, at[1] - y))) + " " + (Math.max(...xs) - Math.min(...xs)) / c.width;
	})(document.getElementById("canvas"))`), &gap, &span)
	must.Pass(t, err)
	if gap < 12 || span < 0.5 {
		t.Errorf("the link passes %v pixels from the firewall, and spans %v%% of the map", math.Round(gap), math.Round(100*span))
	}
}

func TestSearchingTheConsoleOpensASwitch(t *testing.T) {
	cluster, b := sample(t), newBrowser(t)
	b.open(follow(t, cluster, false).unlocked(), "")
	search := func(keys string) {
		b.await(`dispatchEvent(new KeyboardEvent("keydown", {key: "/"}))`)
		must.Pass(t, chromedp.Do(b.ctx, chromedp.KeyEvent(keys)))
	}
	search("EAST edge")
	b.sees("found", "[e\nedge in east\nfar\nedge in east]")
	b.slowClick("found", "far", func() {})
	b.sees("switch-name", "[far]")
	b.sees("found", "hidden")
	search("e\r") // Every switch has an e in its region, and one is named so.
	b.sees("switch-name", "[e]")
	search("(.*")
	b.sees("found", "No switch or service matches")
}

func TestAClickInTheConsoleLandsThoughLinksChangeUnderIt(t *testing.T) {
	cluster, b := sample(t), newBrowser(t)
	b.open(follow(t, cluster, false).unlocked(), "")
	b.await(`location.hash = "from=w&to=far&switch=hub"`) // A card that is filled before the first state is made anew after it.
	b.sees("route", "Cost 9")
	b.sees("switch", "4/4 links")
	b.slowClick("switch-links", "fw", func() {
		cluster.PortDown("hub", "4")
		cluster.PortDown("hub", "3")
		b.sees("route", "no route")
		b.sees("switch", "2/4 links")
	})
	b.sees("switch-name", "[fw]")

	b.slowClick("down", "hub:4 – e:1", func() {
		cluster.LinkUp("hub", "3", "fw", "1", 3)
		cluster.PortDown("w", "1")
		cluster.PortDown("w", "2")
		b.sees("down", "w:1", "w:2")
		b.await(`document.querySelector("#down .over").innerText`, "hub:3")
	})
	b.sees("switch-name", "[hub]")
	must.Pass(t, chromedp.Do(b.ctx, chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, 0, 0)))
	b.await(`"[" + [...document.querySelectorAll("#down button")].map(e => e.innerText)`, "[w:2 – hub:2,w:1 – hub:1,hub:4")
}

func TestALinkThatIsOnlyCrowdedOutOfTheListIsNotStruckOut(t *testing.T) {
	t.Parallel()
	network := standin.Sample()
	for port := 100; port < 200; port++ {
		network.Links = append(network.Links, netfile.Link{A: "e", APort: fmt.Sprint(port), B: "far", BPort: fmt.Sprint(port), Cost: 1})
	}
	cluster, b := standin.New(t, network), newBrowser(t)
	b.open(follow(t, cluster, false).unlocked(), "")
	cluster.PortDown("w", "1")
	b.sees("down", "w:1")
	b.slowClick("down", "w:1 – hub:1", func() {
		for port := 100; port < 200; port++ {
			cluster.PortDown("e", fmt.Sprint(port))
		}
		b.sees("down", "[w:1", "e:199", "and 1 more")
		b.await(`document.querySelector("#down .over")`, "null")
	})
}

// state returns the mirror's first state for the page that is stale or not.
func (m *running) state(stale bool) (state map[string]any) {
	must.Await(m.t, "the mirror's freshness changes", func() bool {
		_, body := m.get("/console/state")
		state = nil
		must.Pass(m.t, json.Unmarshal([]byte(body), &state))
		// The page may be given this state for good, so it must not be one in which a stall hides some controllers.
		return state["stale"] == stale && (stale || state["well"] == 7.0)
	})
	return state
}

// The page gets the mirror's real states, but one at a time and on a clock that stands still. So no stall can add a reason.
func TestTheConsolesBannerNeitherFlickersNorMovesThePage(t *testing.T) {
	const why = "too few controllers are in touch with a quorum"
	cluster, b, machine := sample(t), newBrowser(t), starved.Watch(t)
	m := follow(t, cluster, false)
	p, polls := newProxy(t, m), new(atomic.Int64)
	give := func(state map[string]any) {
		p.behave(altering(func(given map[string]any) {
			maps.Copy(given, state)
			polls.Add(1)
		}))
	}
	setFresh := func(fresh bool) map[string]any {
		for _, s := range cluster.Servers {
			s.SetFresh(fresh)
		}
		return m.state(!fresh)
	}
	// after moves the page's clock, and returns the banner once the page has shown a state at the new time.
	after := func(ms int) string {
		b.await(fmt.Sprint("window.now += ", ms))
		asked := polls.Load()
		// One poll may be under way, and the page has shown the next once it makes a third.
		must.Await(t, "the page polls", func() bool { return polls.Load() >= asked+3 })
		return b.await(`(e => e.hidden ? "" : e.innerText)(document.getElementById("banner"))`)
	}
	give(m.state(false))
	b.open(p.address, "")
	b.await(`(AbortSignal.timeout = () => undefined, window.now = 1e9)`)
	after(0) // No poll that can time out is left.
	b.await(`performance.now = () => window.now`)
	b.sees("banner", "hidden")
	const boxes = `JSON.stringify(["canvas", "cards", "troubles", "margin", "search"].map(id => document.getElementById(id).getBoundingClientRect()).map(r => [r.x, r.y]))`
	before := b.await(boxes)
	for range 2 {
		stale := setFresh(false)
		if stale["why"] != why {
			machine.Errorf("the mirror's reason is %q", stale["why"])
			return
		}
		give(stale)
		if text := after(0); !strings.HasPrefix(text, "Stale. This is version") || !strings.HasSuffix(text, ": "+why+".") || b.await(boxes) != before {
			t.Fatalf("the banner says %q, or has moved the page from %s to %s", text, before, b.await(boxes))
		}
		give(setFresh(true))
		for _, ms := range []int{0, 4999} {
			if text := after(ms); text != "Unsteady. The view is fresh now, but was stale a moment ago: "+why+"." {
				t.Fatalf("after %d ms the banner says %q", ms, text)
			}
		}
	}
	if text := after(1); text != "" {
		t.Errorf("after 5 s the banner says %q", text)
	}

	p.behave(nil)
	for _, s := range cluster.Servers {
		s.Stop()
	}
	b.sees("banner", "may have changed: 7 of 7 controllers do not answer this mirror.]")
}

func TestTheConsoleShowsNoRawErrorAndNothingGreenWithoutItsMirror(t *testing.T) {
	cluster := sample(t)
	p := newProxy(t, follow(t, cluster, false))
	b := newBrowser(t)
	b.open(p.address, "#from=w&to=nowhere&switch=nobody")
	b.sees("route", "[No switch is named nowhere.]")
	b.sees("switch-facts", "[No switch is named nobody.]")

	p.behave(failing("/cairn.v1."))
	b.await(`location.hash = "from=w&to=e&switch=hub"`)
	b.sees("route", "[Waiting for the mirror.]")
	b.sees("switch-facts", "[Waiting for the mirror.]")
	p.behave(nil)
	b.sees("route", "Cost 8")
	const anyGreen = `[...document.querySelectorAll("body *")].some(e => getComputedStyle(e).color == "rgb(69, 224, 160)")`
	b.await(anyGreen, "true")

	p.behave(failing("/"))
	b.sees("banner", "[Stale. This page cannot reach its mirror, so all that it shows may be out of date. It keeps trying.]")
	b.sees("margin", "Margin not known")
	b.await(anyGreen, "false")
	b.await(`/\b502\b|JSON|token|fetch|error/i.test(document.body.innerText)`, "false")
	p.behave(nil)
	b.sees("margin", "Can take 2 more failures")
}
