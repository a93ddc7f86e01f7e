package cli_test

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli"
)

func TestAFlagThatTakesOneValueRefusesASecond(t *testing.T) {
	t.Chdir(t.TempDir())
	for line, refused := range map[string]bool{
		"plan draft x --network a --network b":   true,
		"plan draft x --latency 1s --latency 2s": true,
		"init net t --threshold 2 --threshold 3": true,
		"drain w --for 1h --for 5m":              true,
		"init net t --latency 1s --latency 1.0s": false,
		"init net t --keys first --keys second":  false,
	} {
		var said strings.Builder
		status := cli.Run(t.Context(), strings.Fields(line), nil, &said, &said)
		if (status == cli.Misused) != refused || strings.Contains(said.String(), "keep one") != refused {
			t.Errorf("%s ended with %d: %s", line, status, &said)
		}
	}
}
