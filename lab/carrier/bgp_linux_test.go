package carrier

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// startExaBGP returns the file in which it writes what it hears.
func (s *site) startExaBGP(address, settings string) string {
	heard := s.write(address+".json", "")
	conf := s.write(address+".conf", `process sink { run %s; encoder json; }
		neighbor 127.0.0.1 {
			router-id 192.0.2.2; local-address %s; local-as 65000; %s; passive true;
			family { bgp-ls bgp-ls; }
			api { processes [ sink ]; neighbor-changes; receive { parsed; update; } }
		}`, s.write(address+".sh", "#!/bin/sh\ncat >>%s\nexit", heard), address, settings)
	s.start("env exabgp.daemon.user=root exabgp.api.cli=false exabgp.api.ack=false exabgp.tcp.bind=%s exabgp %s", address, conf)
	return heard
}

type exaNode struct {
	ID string `json:"router-id"`
}

type exaRoute struct {
	Node   exaNode `json:"node-descriptors"`
	Local  exaNode `json:"local-node-descriptors"`
	Remote exaNode `json:"remote-node-descriptors"`
}

// exaTopology replays what ExaBGP has heard, and returns a line for each node and each direction of a link.
func exaTopology(path string) ([]string, error) {
	routes := map[exaRoute]string{}
	for line := range strings.Lines(string(must.Get(os.ReadFile(path)))) {
		var event struct {
			Neighbor struct {
				State   string
				Message struct {
					Update struct {
						Announce  map[string]map[string][]exaRoute
						Withdraw  map[string][]exaRoute
						Attribute struct {
							State map[string]json.RawMessage `json:"bgp-ls"`
						}
					}
				}
			}
		}
		if err := json.Unmarshal([]byte(line), &event); err != nil {
			return nil, fmt.Errorf("%w: %s", err, line)
		}
		if event.Neighbor.State == "down" {
			clear(routes)
		}
		update := event.Neighbor.Message.Update
		for _, r := range update.Withdraw["bgp-ls bgp-ls"] {
			delete(routes, r)
		}
		for _, r := range update.Announce["bgp-ls bgp-ls"]["127.0.0.1"] {
			if state := update.Attribute.State; r.Node.ID != "" {
				routes[r] = fmt.Sprintf("%s is %s", r.Node.ID, state["node-name"])
			} else {
				routes[r] = fmt.Sprintf("%s to %s costs %s, %s %s", r.Local.ID, r.Remote.ID, state["igp-metric"], state["te-metric"], state["shared-risk-link-groups"])
			}
		}
	}
	return slices.Sorted(maps.Values(routes)), nil
}

// topology is what exaTopology should give while all links are up but those listed.
func topology(down ...int) (lines []string) {
	ids, risks := map[string]string{}, []string{fmt.Sprintf("[101, %d]", crc32.ChecksumIEEE([]byte("north"))), "[101]", "", ""}
	for i, sw := range network.Switches {
		ids[sw.Name] = fmt.Sprintf("0200%08x", i)
		lines = append(lines, fmt.Sprintf("%s is %q", ids[sw.Name], sw.Name))
	}
	for i, l := range network.Links {
		if state := fmt.Sprintf(" costs %d, %[1]d %s", l.Cost, risks[i]); !slices.Contains(down, i) {
			lines = append(lines, ids[l.A]+" to "+ids[l.B]+state, ids[l.B]+" to "+ids[l.A]+state)
		}
	}
	slices.Sort(lines)
	return lines
}

func TestExaBGPAndTsharkReadTheTopology(t *testing.T) {
	s := newSite(t)
	tshark := s.start("env TMPDIR=%s tshark -i lo -n -l -O bgp tcp port 179", s.dir)
	must.Await(t, "tshark captures", func() bool {
		_, err := net.Dial("tcp", "127.0.0.1:179")
		return err != nil && strings.Contains(tshark.log(), "Dst Port: 179")
	})
	peers := []string{s.startExaBGP("127.0.0.2", "peer-as 65000"), s.startExaBGP("127.0.0.3", "peer-as 4200000000; md5-password sesame")}
	await := func(want []string) {
		t.Helper()
		for _, heard := range peers {
			must.Eventually(t, func() error {
				got, err := exaTopology(heard)
				if err == nil && !slices.Equal(got, want) {
					err = fmt.Errorf("ExaBGP has\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
				}
				return err
			})
		}
	}
	s.startMirror()
	await(topology())
	s.switches["e"].ip("link set to-bridge down")
	await(topology(3))

	t.Log("the quorum is lost, and returns")
	for _, c := range s.controllers[:2] {
		must.Pass(t, c.Process.Signal(syscall.SIGSTOP))
	}
	await(nil)
	s.switches["e"].ip("link set to-bridge up")
	for _, c := range s.controllers[:2] {
		must.Pass(t, c.Process.Signal(syscall.SIGCONT))
	}
	await(topology())

	for _, text := range []string{"Link Name: to-bridge", fmt.Sprintf("Link Local Identifier: %#08x", crc32.ChecksumIEEE([]byte("to-fw"))), "the mirror's view is stale"} {
		tshark.awaitLog(t, text)
	}
	if strings.Contains(tshark.log(), "Expert Info") {
		t.Errorf("tshark finds fault:\n%s", tshark.log())
	}
}
