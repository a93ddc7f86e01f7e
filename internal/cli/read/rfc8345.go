package read

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/url"

	"github.com/cairn-sdn/cairn/client"
)

// These follow the modules ietf-network and ietf-network-topology of RFC 8345, as RFC 7951 encodes them.
// A network with policies or unvouched links also follows deploy/cairn-policy.yang.

type ietfNode struct {
	ID     string     `json:"node-id"`
	Ports  []ietfPort `json:"ietf-network-topology:termination-point,omitempty"`
	Region string     `json:"cairn-policy:region,omitempty"`
	Role   string     `json:"cairn-policy:role,omitempty"`
}

type ietfPolicy struct {
	From string `json:"from-region"`
	To   string `json:"to-region"`
	Via  string `json:"via-role"`
}

type ietfPort struct {
	ID string `json:"tp-id"`
}

type ietfLink struct {
	ID     string `json:"link-id"`
	Source struct {
		Node string `json:"source-node"`
		Port string `json:"source-tp"`
	} `json:"source"`
	Destination struct {
		Node string `json:"dest-node"`
		Port string `json:"dest-tp"`
	} `json:"destination"`
	Unvouched bool `json:"cairn-policy:unvouched,omitempty"`
}

// writeRFC8345 writes each usable link once in each direction. The model has no place for costs.
func writeRFC8345(to io.Writer, network client.Network, asOf client.AsOf) error {
	links := make([]ietfLink, 0, 2*len(network.Links))
	ports := map[string][]ietfPort{}
	add := func(from, fromPort, far, farPort string, unvouched bool) {
		// Identifiers are URIs, and a port's name is any text.
		fromPort, farPort = (&url.URL{Path: fromPort}).EscapedPath(), (&url.URL{Path: farPort}).EscapedPath()
		l := ietfLink{ID: from + "/" + fromPort, Unvouched: unvouched}
		l.Source.Node, l.Source.Port, l.Destination.Node, l.Destination.Port = from, fromPort, far, farPort
		links, ports[from] = append(links, l), append(ports[from], ietfPort{fromPort})
	}
	for _, l := range network.Links {
		if l.Usable {
			add(l.A, l.APort, l.B, l.BPort, l.Unvouched)
			add(l.B, l.BPort, l.A, l.APort, l.Unvouched)
		}
	}
	nodes := make([]ietfNode, len(network.Switches))
	for i, sw := range network.Switches {
		nodes[i] = ietfNode{ID: sw.Name, Ports: ports[sw.Name]}
		if len(network.Policies) > 0 {
			nodes[i].Region, nodes[i].Role = sw.Region, sw.Role
		}
	}
	var policies []ietfPolicy
	for _, p := range network.Policies {
		policies = append(policies, ietfPolicy{p.FromRegion, p.ToRegion, p.ViaRole})
	}
	w := bufio.NewWriterSize(to, 64<<10) // It keeps the first error for Flush.
	_, _ = fmt.Fprintf(w, `{"ietf-network:networks": {"network": [{"network-id": "cairn:version-%d"`, asOf.Version)
	writeList(w, "cairn-policy:policy", policies)
	writeList(w, "node", nodes)
	writeList(w, "ietf-network-topology:link", links)
	_, _ = w.WriteString("}]}}\n")
	return w.Flush()
}

// writeList adds a member to an object, unless it has no items, with one item on each line.
func writeList[T any](w *bufio.Writer, name string, items []T) {
	if len(items) == 0 {
		return
	}
	encoder, before := json.NewEncoder(w), fmt.Sprintf(",\n%q: [\n ", name)
	for i := range items {
		_, _ = w.WriteString(before)
		_, before = encoder.Encode(&items[i]), ","
	}
	_ = w.WriteByte(']')
}
