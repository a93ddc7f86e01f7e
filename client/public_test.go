package client_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestNoInternalTypeCanBeReachedFromAClient(t *testing.T) {
	seen := map[reflect.Type]bool{}
	var visit func(reflect.Type, string)
	visit = func(of reflect.Type, path string) {
		if strings.Contains(of.PkgPath(), "cairn/internal/") {
			t.Errorf("%s is the internal type %v", path, of)
			return
		}
		if seen[of] || of.PkgPath() != "" && !strings.Contains(of.PkgPath(), "cairn") {
			return
		}
		seen[of] = true
		for method := range of.Methods() {
			visit(method.Type, path+"."+method.Name)
		}
		switch of.Kind() {
		case reflect.Map:
			visit(of.Key(), path)
			visit(of.Elem(), path)
		case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Chan:
			visit(of.Elem(), path)
		case reflect.Struct:
			for _, field := range reflect.VisibleFields(of) {
				if field.IsExported() {
					visit(field.Type, path+"."+field.Name)
				}
			}
		case reflect.Func:
			for in := range of.Ins() {
				visit(in, path)
			}
			for out := range of.Outs() {
				visit(out, path)
			}
		}
	}
	visit(reflect.TypeOf(client.Open), "Open")
}

func TestTheNetworkAndThePlanGiveThePolicies(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		network, _, err := c.Network(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		p, _, err := c.Plan(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, got := range [][]*client.Policy{network.Policies, p.Policies()} {
			if len(got) != 1 || got[0].FromRegion != "west" || got[0].ToRegion != "east" || got[0].ViaRole != "firewall" {
				t.Errorf("the policies are %v", got)
			}
		}
	})
}
