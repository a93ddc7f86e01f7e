package mirror_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// These tests are of a page that must not claim more than it knows.

// altering changes each state on its way to the page.
func altering(alter func(state map[string]any)) standin.Behaviour {
	return func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/console/state" {
				honest.ServeHTTP(w, r)
				return
			}
			recorded, state := httptest.NewRecorder(), map[string]any{}
			if honest.ServeHTTP(recorded, r); json.Unmarshal(recorded.Body.Bytes(), &state) == nil {
				alter(state)
				_ = json.NewEncoder(w).Encode(state)
			}
		})
	}
}

// holdingChart holds up each request for the chart until release is closed.
func holdingChart(t *testing.T, release <-chan struct{}) standin.Behaviour {
	return func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/console/chart" {
				select {
				case <-release:
				case <-t.Context().Done():
				}
			}
			honest.ServeHTTP(w, r)
		})
	}
}

func drain(cluster *standin.Cluster, target *pb.PlanPort) {
	cluster.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: target, Until: cluster.Head.Header.Time + 1e9, Reason: "work"}}})
}

func TestTheConsoleIsNotFreshWhileItWaitsForAChart(t *testing.T) {
	cluster := sample(t)
	p, b := newProxy(t, follow(t, cluster, false)), newBrowser(t)
	b.open(p.address, "")
	b.sees("freshness", "[fresh]")
	// The request for the chart never times out, so the page cannot pass by waiting for that.
	b.await(`(timeout => AbortSignal.timeout = ms => ms > 10000 ? undefined : timeout(ms))(AbortSignal.timeout.bind(AbortSignal))`)
	release := make(chan struct{})
	p.behave(holdingChart(t, release))
	cluster.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 0, Port: "2"}}})
	b.sees("banner", "Stale", "current wiring")
	b.sees("margin", "Margin not known")
	p.behave(standin.Hang(""))
	b.sees("banner", "cannot reach its mirror")
	p.behave(nil)
	close(release)
	b.sees("usable", "[4]")
	b.sees("freshness", "[fresh]")
}

// An answer that came before the cluster's name would be dropped as another cluster's.
func TestTheCardsAskNothingBeforeTheFirstState(t *testing.T) {
	p, b := newProxy(t, follow(t, sample(t), false)), newBrowser(t)
	release := make(chan struct{})
	var polls atomic.Int64
	p.behave(func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			behaviour := holdingChart(t, release)
			if r.URL.Path == "/console/state" {
				n := polls.Add(1)
				if n == 2 {
					close(release)
				}
				if n > 1 {
					behaviour = standin.Hang("")
				}
			}
			behaviour(honest).ServeHTTP(w, r)
		})
	})
	must.Pass(t, chromedp.Do(b.ctx, chromedp.Navigate("http://"+p.address+"/#from=w&to=e")))
	b.await(`document.getElementById("map-note").textContent`, "Placed by")
	if card := b.await(`(document.getElementById("dst").dispatchEvent(new Event("input")), document.getElementById("route").textContent)`); card != "" {
		t.Errorf("with a chart and no state, the card says %q", card)
	}
}

func TestACardThatCannotBeRenewedSaysSo(t *testing.T) {
	cluster := sample(t)
	p, b := newProxy(t, follow(t, cluster, false)), newBrowser(t)
	b.open(p.address, "#from=w&to=e&switch=hub")
	for _, fault := range []standin.Behaviour{failing("/cairn.v1."), standin.Hang(pbconnect.ViewServiceRouteProcedure, pbconnect.ViewServiceSwitchProcedure)} {
		p.behave(nil)
		b.sees("route", "Cost 8")
		b.sees("switch", "4/4 links")
		b.sees("route-old", "hidden")
		b.sees("switch-old", "hidden")
		p.behave(fault)
		b.sees("route-old", "Out of date")
		b.sees("switch-old", "Out of date")
	}
}

func TestNoCallThatHangsKeepsAnOldRouteOnItsCard(t *testing.T) {
	cluster := sample(t)
	p, b := newProxy(t, follow(t, cluster, false)), newBrowser(t)
	ask := func(fault standin.Behaviour) {
		p.behave(nil)
		must.Pass(t, chromedp.Do(b.ctx, chromedp.Navigate("about:blank")))
		b.open(p.address, "#from=w&to=e")
		b.sees("route", "Cost 8")
		b.await(`AbortSignal.timeout = () => undefined`) // So the page cannot pass by waiting for a call to fail.
		p.behave(fault)
	}
	ask(standin.Hang(pbconnect.ViewServiceRouteProcedure))
	b.sees("route-old", "Out of date")
	ask(standin.Hang(pbconnect.ViewServiceNextHopProcedure))
	cluster.PortDown("fw", "1")
	b.sees("route", "[There is no route.]")
}

func TestTheCardsDropTheAnswersOfAnotherCluster(t *testing.T) {
	cluster := sample(t)
	p, b := newProxy(t, follow(t, cluster, false)), newBrowser(t)
	b.open(p.address, "#from=w&to=e&switch=hub")
	b.sees("route", "Cost 8")
	b.sees("switch", "4/4 links")
	p.mirror.Store(follow(t, standin.New(t, pair()), false))
	b.sees("route", "[No switch is named w.]")
	b.sees("switch-facts", "[No switch is named hub.]")
}

func TestTheConsoleSaysWhenAScriptHasNotLoaded(t *testing.T) {
	cluster := sample(t)
	p, b := newProxy(t, follow(t, cluster, false)), newBrowser(t)
	for _, c := range [][2]string{{"/painter.js", "cannot be drawn"}, {"/marks.js", "cannot be drawn"}, {"/panels.js", "failed to load"}} {
		p.behave(failing(c[0]))
		must.Pass(t, chromedp.Do(b.ctx, chromedp.Navigate("http://"+p.address+"/")))
		b.sees("no-map", c[1])
	}
	p.behave(nil)
	b.open(p.address, "")
	b.sees("no-map", "hidden")
}

// pair is two switches that one link joins, and three more apart from them.
func pair() *netfile.Network {
	network := &netfile.Network{Links: []netfile.Link{{A: "a", APort: "1", B: "b", BPort: "1", Cost: 5}}}
	for i, name := range []string{"a", "b", "c", "d", "f"} {
		network.Switches = append(network.Switches, netfile.Switch{Name: name, Region: "r", Role: netfile.Edge, Position: &netfile.Position{Lon: float64(i)}})
	}
	return network
}

func TestTheConsoleDrawsNoDoubtfulLinkAsAPlainOne(t *testing.T) {
	t.Parallel()
	const blue = "b > 180 && r < 130 && g < 200"
	cluster, b := standin.New(t, pair()), newBrowser(t)
	b.open(follow(t, cluster, false).unlocked(), "")
	b.awaitPixels(blue)
	cluster.LinkUp("a", "1", "b", "1", 4)
	b.awaitPixels("r > 240 && g > 160 && b < 90")
	b.await(pixels(blue)+" == 0", "true")
	cluster.LinkUp("a", "1", "b", "1", 5)
	b.awaitPixels(blue)

	for range 6 {
		cluster.Publish(cluster.Pause(50 * time.Second))
		cluster.Heartbeat("c")
	}
	b.sees("unvouched", "[1]")
	b.awaitPixels("r > 240 && g < 160 && b > 200")
	b.await(pixels(blue)+" == 0", "true")
	b.await(`location.hash = "from=a&to=b&switch=a"`)
	b.sees("route", "Unvouched: a to b.")
	b.sees("switch-links", "unvouched, cost 5")
}

func TestTheConsoleShowsNoZeroForWhatItDoesNotKnow(t *testing.T) {
	cluster, b := sample(t), newBrowser(t)
	b.open(follow(t, cluster, false).unlocked(), "")
	b.sees("latency", "No report has committed in the last")
	for _, s := range cluster.Servers[4:] {
		s.Behave(standin.Hang(pbconnect.ViewServiceStatusProcedure))
	}
	b.await(`["freshness", "margin"].map(id => document.getElementById(id).innerText)`, "fresh,Margin not known", "3 of 7 do not answer")
	for _, s := range cluster.Servers {
		s.Stop()
	}
	b.sees("margin", "Margin not known", "7 of 7 do not answer")
	b.sees("term", "leader not known")
	b.sees("latency", "[Not known.]")
}

func TestTheConsoleOfAMirrorWithNoVersion(t *testing.T) {
	cluster, b := sample(t), newBrowser(t)
	p := newProxy(t, follow(t, cluster, false))
	b.open(p.address, "#from=w&to=e&switch=hub")
	b.sees("route", "Cost 8")
	for _, s := range cluster.Servers {
		s.Stop()
	}
	p.mirror.Store(start(t, filepath.Dir(cluster.Config), false))
	b.sees("banner", "Stale.", "no version of the view yet", "It keeps trying.")
	b.sees("margin", "Margin not known")
	must.Pass(t, chromedp.Do(b.ctx, chromedp.Reload()))
	b.await(`document.body.innerText`, "no version of the view yet")
}

func TestTheRouteCardAnswersOnlyThePairInItsBoxes(t *testing.T) {
	cluster, b := sample(t), newBrowser(t)
	b.open(follow(t, cluster, false).unlocked(), "#from=w&to=e&switch=hub")
	b.sees("route", "Cost 8")
	b.await(`(box => { box.value = "far"; box.dispatchEvent(new Event("input")) })(document.getElementById("dst"))`)
	b.await(`"[" + document.getElementById("route").innerText + "]"`, "[]")
	b.await(`document.getElementById("route-from").click()`)
	b.sees("route", "Cost 8", "hub", "far")
	b.await(`location.hash`, "from=hub&to=far")
}

func TestTheConsolesWordsForOddCases(t *testing.T) {
	cluster, b := sample(t), newBrowser(t)
	b.open(follow(t, cluster, false).unlocked(), "#from=w&to=w&switch=far")
	b.sees("route", "[w is both ends, so no link is crossed.]")

	// An unplanned link does not make it any less dead.
	cluster.PortDown("far", "=1+1")
	cluster.LinkUp("far", "7", "e", "7", 1)
	b.await(`location.hash = "from=e&to=far&switch=far"`)
	b.sees("switch-links", "quarantined")
	b.sees("switch-troubles", "[dead]")
	b.sees("route", "far has no usable link, as it is dead.")

	drain(cluster, &pb.PlanPort{Switch: 4})
	b.sees("route", "far is drained and dead.")
	b.sees("down", "drained, ")
	b.sees("switch-links", "drained, down")
}

func TestTheLatencyPanelShowsOnlyItsPresentWindow(t *testing.T) {
	cluster := sample(t)
	p, b := newProxy(t, follow(t, cluster, false)), newBrowser(t)
	b.open(p.address, "")
	for _, c := range []struct {
		ago, window, p99 float64
		want             string
	}{{0, 5000, 80, "80 ms p99"}, {500, 5000, 80, "No report has committed in the last 5.0 s."}, {0, 5000, 10_000, "over 10000 ms p99"}, {500, 0, 80, "Not known."}} {
		p.behave(altering(func(state map[string]any) {
			point := map[string]float64{"at": state["now"].(float64) - c.ago, "p50": 20, "p99": c.p99, "top": 10_000}
			state["latency"] = map[string]any{"points": []any{point}, "window": c.window}
		}))
		b.sees("latency", c.want)
	}
}

func TestAListThatIsPointedAtGoesOnShowingNewRows(t *testing.T) {
	cluster := sample(t)
	p, b := newProxy(t, follow(t, cluster, false)), newBrowser(t)
	b.open(p.address, "")
	var first atomic.Int64
	p.behave(altering(func(state map[string]any) {
		var down []any
		for id, end := first.Load(), first.Load()+600; id < end; id++ {
			down = append(down, map[string]any{"id": id, "a": 0, "b": 1, "aPort": fmt.Sprint("p", id), "bPort": "1", "since": 0})
		}
		links := state["links"].(map[string]any)
		links["down"], links["numCut"] = down, len(down)
	}))
	b.sees("down", "w:p599 ")
	x, y := b.middleOf(`document.getElementById("down")`)
	must.Pass(t, chromedp.Do(b.ctx, chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, x, y)))
	b.await(`document.getElementById("down").matches(":hover")`, "true")
	first.Store(600)
	b.sees("down", "[w:p0 ", "w:p1199 ")
}
