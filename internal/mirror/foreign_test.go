package mirror_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

// twin returns a mirror of another cluster, whose switches have the sample's names.
func twin(t *testing.T) *running {
	network := standin.Sample()
	network.Links[0].Cost = 7
	return follow(t, standin.New(t, network), false)
}

// stopping ends a command at its first output.
type stopping struct {
	bytes.Buffer
	stop func()
}

func (s *stopping) Write(p []byte) (int, error) {
	s.stop()
	return s.Buffer.Write(p)
}

func TestTheMirrorOfAnotherClusterGivesNoAnswer(t *testing.T) {
	ours, theirs := sample(t), twin(t)
	for _, command := range []string{"route w e", "next-hop w e", "diff 1", "watch", "link w 1"} {
		ctx, cancel := context.WithCancel(t.Context())
		out := &stopping{stop: cancel}
		args := append(strings.Fields(command), "--config", ours.Config, "--mirror", theirs.address)
		if status := cli.Run(ctx, args, nil, out, out); status == 0 || !strings.Contains(out.String(), "follows another cluster") {
			t.Errorf("%s exits with %d:\n%s", command, status, out)
		}
		cancel()
	}
}

func TestAWatchEndsWhenAnotherClustersMirrorTakesTheAddress(t *testing.T) {
	ours := sample(t)
	first := follow(t, ours, false)
	p, theirs := newProxy(t, first), twin(t)
	c := must.Get(client.Open(ours.Config, client.WithMirror("http://"+p.address)))
	defer c.Close()
	for _, err := range c.Watch(t.Context(), client.AsOf{}, false) {
		if err != nil && (!errors.Is(err, client.ErrStartAgain) || !strings.Contains(err.Error(), "follows another cluster")) {
			t.Errorf("it ends with %v", err)
		}
		p.mirror.Store(theirs)
		first.stop()
	}
}
