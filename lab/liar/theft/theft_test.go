package theft

import (
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/internal/setup/config"
)

func (s *scene) until(what string, holds func() bool) {
	s.t.Helper()
	s.Until(func() error {
		if !holds() {
			return fmt.Errorf("it never happens that %s", what)
		}
		return nil
	})
}

// wantRoute asks the client and cairnctl for the route from w1 to e1, at the newest version.
func (s *scene) wantRoute(after, want string) {
	s.t.Helper()
	var route client.Route
	s.Until(func() (err error) {
		route, err = s.Client.Route(s.t.Context(), "w1", "e1")
		return err
	})
	var printed struct {
		Version uint64
		Path    []string
	}
	s.until("cairnctl reaches the client's version", func() bool {
		var out strings.Builder
		args := []string{"--config", filepath.Join(s.Dir, config.ClientFile), "route", "w1", "e1", "--json"}
		if cli.Run(s.t.Context(), args, nil, &out, io.Discard) == cli.OK {
			printed.Path = nil
			s.must(json.Unmarshal([]byte(out.String()), &printed))
		}
		if len(printed.Path) > 0 && !strings.Contains(out.String(), `"fw"`) {
			s.t.Fatalf("after %s, cairnctl goes round the firewall: %v", after, printed.Path)
		}
		return printed.Version >= route.Version
	})
	if got, shown := strings.Join(route.Path, " "), strings.Join(printed.Path, " "); got != want || shown != want {
		s.t.Fatalf("after %s, the client gives %q and cairnctl %q, not %q", after, got, shown, want)
	}
}

func TestFourStolenKeysGetNoFalseLinkOrRouteAccepted(t *testing.T) {
	const whole, back, none = "w1 w2 fw e1", "w1 w2 fw w2 w1 e1", ""
	s := newScene(t)
	// The thief holds the keys of w1 and w2. The firewall and e1 sign only what is true.
	w1, w2, fw, e1 := s.boot("w1"), s.boot("w2"), s.boot("fw"), s.boot("e1")
	w1.report(w2.countersign(w1.end("1", 1), w2.end("1", 1), 10))
	w2.report(fw.countersign(w2.end("2", 1), fw.end("1", 1), 10))
	trueReport := fw.report(e1.countersign(fw.end("2", 1), e1.end("1", 1), 10))
	trueUp := e1.countersign(w1.end("2", 1), e1.end("2", 1), 25)
	w1.report(trueUp)
	s.wantRoute("the start", whole)

	w1.report(w2.countersign(w1.end("9", 1), w2.end("9", 1), 1))
	if link, _, err := s.Client.Link(t.Context(), "w1", "9"); err != nil || !link.Quarantined || link.Usable {
		t.Fatalf("a link that two stolen keys made up is %v: %v", link, err)
	}
	w1.report(w2.countersign(w1.end("1", 2), w2.end("1", 2), 1))
	s.wantRoute("a cost below the floor", "w1 e1 fw e1")
	w1.report(w2.countersign(w1.end("1", 3), w2.end("1", 3), 10))
	s.wantRoute("a true cost", whole)

	e1.report(down("1", 2))
	s.wantRoute("the firewall's link is cut", back)
	e1.report(down("2", 2))
	w1.report(trueUp)
	s.wantRoute("an old up in a new report", none)

	newer := w2.countersign(w1.end("2", 5), e1.end("2", 5), 25)
	lifted := w2.countersign(w1.end("2", 5), e1.end("2", 5), 25)
	lifted.GetLinkUp().Countersignature = trueUp.GetLinkUp().Countersignature
	inFirewallsName := w1.next(fw, w2.countersign(fw.end("2", 5), e1.end("1", 5), 10))
	for name, entry := range map[string][]byte{
		"a countersignature by the wrong switch": w1.next(w1, newer),
		"a countersignature of another up":       w1.next(w1, lifted),
		"a link between two others":              w1.next(w1, e1.countersign(fw.end("2", 1), e1.end("1", 1), 10)),
		"a report in another's name":             inFirewallsName,
		"another's old report":                   trueReport,
	} {
		s.until(name+" is rejected", func() bool { return w1.send(entry) })
	}
	s.wantRoute("false reports", none)

	forge, replay := s.forward(1), s.forward(2)
	s.until("both controllers are convicted", func() bool {
		forge(inFirewallsName)
		replay(trueReport)
		accusations, _, _ := s.Client.Accusations(t.Context())
		for _, a := range accusations {
			if a.Controller != "c1" && a.Controller != "c2" {
				t.Fatalf("an honest controller is convicted: %v", a)
			}
		}
		return len(accusations) == 2
	})
	s.wantRoute("false batches", none)

	var p plot
	p.version.Store(1)
	s.impersonate(1, &p)
	s.impersonate(2, &p)
	for p.lies.Load() < 20 && t.Context().Err() == nil {
		s.wantRoute("false answers", none)
	}
	for _, ahead := range []uint64{0, 1000} {
		p.leads.Store(0)
		s.until("the impostors lead five reads", func() bool {
			s.askAfterPoll(&p, ahead)
			return p.leads.Load() >= 5
		})
	}
}

// askAfterPoll asks as a busy reader does, which lets its nearest controller choose the version. The
// reader is new, so it does not yet shun the impostors, who claim to be that many versions ahead.
func (s *scene) askAfterPoll(p *plot, ahead uint64) {
	c, err := client.Open(filepath.Join(s.Dir, config.ClientFile))
	s.must(err)
	defer c.Close()
	for range 2 {
		if now, err := c.Version(s.t.Context()); err == nil {
			p.version.Store(now.Version + ahead)
		}
	}
	if route, err := c.Route(s.t.Context(), "w1", "e1"); err == nil && route.Found {
		s.t.Fatalf("led by an impostor, a reader takes the route %v", route.Path)
	}
}
