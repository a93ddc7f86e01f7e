package ovs_test

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestABridgeThatCarriesServicesHoldsNoFragmentsBack(t *testing.T) {
	b, _ := carrying(t)
	status := must.Get(b.Ask(t.Context(), "dpctl/ipf-get-status"))
	if !strings.Contains(status, "v4 enabled: 0") || !strings.Contains(status, "v6 enabled: 0") {
		t.Error(status)
	}
}
