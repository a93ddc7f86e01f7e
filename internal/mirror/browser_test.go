package mirror_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// browser is a page in headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func newBrowser(t *testing.T) browser {
	path := ""
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if found, err := exec.LookPath(name); err == nil && path == "" {
			path = found
		}
	}
	if path == "" {
		t.Skip("the console is not tested, since no chromium or google-chrome is on the PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WindowSize(1300, 900),
		chromedp.WSURLReadTimeout(patience), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.IgnoreCertErrors)
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, stopAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopAllocator)
	ctx, stop := chromedp.NewContext(ctx)
	t.Cleanup(stop)
	return browser{t, ctx}
}

// await waits until an expression of JavaScript gives text with each of the parts in it.
func (b browser) await(expression string, parts ...string) (text string) {
	b.t.Helper()
	must.Eventually(b.t, func() (err error) {
		text, err = chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		for _, part := range parts {
			if err == nil && !strings.Contains(text, part) {
				err = fmt.Errorf("%s gives %q, want %q in it", expression, text, part)
			}
		}
		return err
	})
	return text
}

func (b browser) sees(id string, parts ...string) {
	b.t.Helper()
	b.await(fmt.Sprintf("(e => e.checkVisibility() ? `[${e.innerText}]` : 'hidden')(document.getElementById(%q))", id), parts...)
}

// pixels is an expression that counts the map's pixels whose r, g and b pass a test.
func pixels(test string) string {
	return `(c => c.getContext("2d").getImageData(0, 0, c.width, c.height).data)(document.getElementById("canvas"))
		.filter((_, i, d) => i % 4 == 0 && d[i+3] > 100 && ((r, g, b) => ` + test + `)(d[i], d[i+1], d[i+2])).length`
}

// awaitPixels waits until the map has over 100 such pixels.
func (b browser) awaitPixels(test string) {
	b.t.Helper()
	b.await(pixels(test)+" > 100", "true")
}

func TestConsoleInABrowser(t *testing.T) {
	const markup = `<img src=x onerror=alert(1)>`
	cluster, b := sample(t), newBrowser(t)
	m := follow(t, cluster, false)
	must.Pass(t, chromedp.Do(b.ctx, chromedp.Navigate("http://"+m.unlocked()+"/")))
	b.sees("margin", "Can take 2 more failures")
	b.sees("usable", "[5]")
	b.sees("banner", "hidden")
	b.sees("fatal", "dc1")
	b.sees("map-note", "no coordinates")
	b.awaitPixels("b > 180 && r < 150")

	must.Pass(t, chromedp.Do(b.ctx, chromedp.SendKeys("#src", "w"), chromedp.SendKeys("#dst", "e"), chromedp.Click("#route-form button")))
	b.sees("route", "Cost 8", "through firewall fw")
	b.awaitPixels("g > 200 && r < 100 && b < 180")

	cluster.PortDown("far", "=1+1")
	cluster.LinkUp("w", markup, "e", "9", 1)
	cluster.Convict(4)
	cluster.Servers[6].Stop()
	b.sees("cut", "[1]")
	b.sees("quarantine", "w:"+markup+" – e:9", "not in the planned wiring")
	b.sees("margin", "no more failures")
	b.sees("controllers", "convicted", "unreachable")
	b.sees("fatal", "dc1 or dc2 or dc3")
	b.sees("accusations", "c4 lied")
	must.Pass(t, chromedp.Do(b.ctx, chromedp.Click("#zoom-all")))
	b.awaitPixels("r > 170 && g < 115")
	b.awaitPixels("r > 240 && g > 160 && b < 90")

	_, proof := m.get(b.await(`document.querySelector("#accusations a").pathname`, "/console/evidence/"))
	file := filepath.Join(t.TempDir(), "proof.json")
	must.Pass(t, os.WriteFile(file, []byte(proof), 0o600))
	var out bytes.Buffer
	if cli.Run(t.Context(), []string{"verify", file, "--config", cluster.Config}, nil, &out, &out); !strings.Contains(out.String(), "valid proof that c4 lied") {
		t.Errorf("the downloaded proof: %s", &out)
	}

	cluster.Change(&pb.PlanEdit{
		Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: 2}, Until: cluster.Head.Header.Time + 1e9, Reason: markup}},
		Unwire: []*pb.PlanPort{{Switch: 3, Port: "xe-0/0/1 <a&b>"}},
	})
	b.sees("held", "[1]")
	b.sees("cut", "[0]")
	b.sees("route", "no route")
	b.await(`location.hash = "switch=fw"`)
	b.sees("switch", "firewall in west", markup)
	b.await(`"images: " + document.images.length + "."`, "images: 1.")

	for _, s := range cluster.Servers {
		s.SetFresh(false)
	}
	b.sees("banner", "Stale. This is version", "quorum")
	m.stop()
	b.sees("banner", "cannot reach its mirror")
}

func TestTheConsoleNamesWhyThereIsNoRoute(t *testing.T) {
	cluster, b := sample(t), newBrowser(t)
	m := follow(t, cluster, false)
	must.Pass(t, chromedp.Do(b.ctx, chromedp.Navigate("http://"+m.unlocked()+"/#from=w&to=e")))
	b.sees("route", "Cost 8")
	cluster.PortDown("fw", "1")
	b.sees("route", "no route that the plan's policies allow")
	cluster.PortDown("hub", "4")
	b.await(`location.hash = "from=w&to=far"`)
	b.sees("route", "no route: no path of usable links joins w and far")
	cluster.PortDown("w", "1")
	cluster.PortDown("w", "2")
	b.sees("route", "no route: w has no usable link")
	cluster.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: 0}, Until: cluster.Head.Header.Time + 1e9, Reason: "work"}}})
	b.sees("route", "no route: w is drained")
}
