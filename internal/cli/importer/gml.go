package importer

import (
	"errors"
	"fmt"
	"html"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// gmlParser reads GML's grammar: a list is pairs of a key and a value, and a
// value is a word, a "string" or a [list]. A # starts a comment.
type gmlParser struct {
	*graph
	rest        string
	line, depth int
	// skip reads past a list.
	skip func(key string) error
}

func readGML(g *graph, text []byte) error {
	p := &gmlParser{graph: g, rest: string(text), line: 1}
	p.skip = func(string) error { return p.list(nil, p.skip) }
	err := p.list(nil, func(key string) error {
		if key == "graph" {
			return p.wholeGraph()
		}
		return p.skip(key)
	})
	if _, located := errors.AsType[*netfile.Error](err); err != nil && !located {
		return g.errorf(p.line, "%w", err)
	}
	return err
}

func (p *gmlParser) wholeGraph() error {
	own, first := attributes{}, len(p.edges)
	err := p.list(own, func(key string) error {
		if key != "node" && key != "edge" {
			return p.listValue(own, key)
		}
		attrs, line := attributes{}, p.line
		if err := p.list(attrs, func(key string) error { return p.listValue(attrs, key) }); err != nil {
			return err
		}
		if key == "edge" {
			return p.addEdge(edge{ends: [2]netfile.Port{{Switch: attrs["source"]}, {Switch: attrs["target"]}}, line: line}, attrs)
		}
		n := node{id: attrs["id"], attrs: attrs, line: line}
		if attrs["isgroup"] == "1" { // as yEd writes it
			n.kind = groupNode
		}
		return p.addNode(n)
	})
	for i := first; i < len(p.edges); i++ {
		p.edges[i].oneWay = own["directed"] == "1"
	}
	p.policies += own["policies"]
	return err
}

// list reads items up to the closing bracket or, at the top, the end of the text. It puts plain values
// in attrs, unless that is nil, and calls inner to read each list.
func (p *gmlParser) list(attrs attributes, inner func(key string) error) error {
	if p.depth > maxDepth {
		return fmt.Errorf("lists are nested more than %d deep", maxDepth)
	}
	for opened := p.line; ; {
		p.skipBlanks()
		switch {
		case p.rest == "" && p.depth == 0, p.depth > 0 && p.accept("]"):
			p.depth--
			return nil
		case p.rest == "":
			return fmt.Errorf("the file ends inside the list opened on line %d", opened)
		}
		if err := p.item(attrs, inner); err != nil {
			return err
		}
	}
}

func (p *gmlParser) item(attrs attributes, inner func(key string) error) error {
	key := strings.ToLower(p.word())
	if key == "" {
		return fmt.Errorf("expected a key, found %.1q", p.rest)
	}
	if p.skipBlanks(); p.accept("[") {
		p.depth++
		return inner(key)
	}
	text, quoted, err := p.value(key)
	if err != nil || attrs == nil {
		return err
	}
	if !quoted && strings.EqualFold(text, "nan") && slices.Contains(ductKeys, key) {
		return nil // This number stands for an empty cell.
	}
	return attrs.set(key, text)
}

func (p *gmlParser) value(key string) (text string, quoted bool, err error) {
	if !p.accept(`"`) {
		if text = p.word(); text == "" {
			return "", false, fmt.Errorf("the key %.80q has no value", key)
		}
		return text, false, nil
	}
	if text = p.takeUntil(`"`); !p.accept(`"`) {
		return "", true, errors.New("a string has no closing quote")
	}
	return html.UnescapeString(text), true, nil
}

// listValue reads a list that stands for a key's value. It may pass over only one whose key means nothing to an import.
func (p *gmlParser) listValue(attrs attributes, key string) error {
	if !slices.Contains(usedKeys, key) {
		return p.skip(key)
	}
	if !slices.Contains(ductKeys, key) {
		return fmt.Errorf("the key %s has a list, and needs one value", key)
	}
	var names strings.Builder
	for p.skipBlanks(); !p.accept("]"); p.skipBlanks() {
		if p.accept(",") {
			continue
		}
		name, quoted, err := p.value(key)
		if err != nil || !quoted && !numbers.MatchString(name) {
			return fmt.Errorf("the list under %s may hold only whole numbers, and names in double quotes", key)
		}
		names.WriteString(ductList(name) + ";")
	}
	p.depth--
	return attrs.set(key, names.String())
}

func (p *gmlParser) skipBlanks() {
	for {
		p.take(len(p.rest) - len(strings.TrimLeft(p.rest, " \t\r\n")))
		if !p.accept("#") {
			return
		}
		p.takeUntil("\r\n")
	}
}

func (p *gmlParser) word() string { return p.takeUntil(" \t\r\n[]\"") }

func (p *gmlParser) accept(token string) (found bool) {
	p.rest, found = strings.CutPrefix(p.rest, token)
	return found
}

func (p *gmlParser) takeUntil(stops string) string {
	if length := strings.IndexAny(p.rest, stops); length >= 0 {
		return p.take(length)
	}
	return p.take(len(p.rest))
}

func (p *gmlParser) take(length int) (taken string) {
	taken, p.rest = p.rest[:length], p.rest[length:]
	p.line += strings.Count(taken, "\n")
	return taken
}
