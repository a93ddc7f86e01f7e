package main

import (
	"bytes"
	"context"
	"encoding/json"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/rig"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func run(ctx context.Context, out *bytes.Buffer, args ...string) error {
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(out)
	root.SetErr(out)
	return root.ExecuteContext(ctx)
}

func TestAControllerRunsUntilItIsInterrupted(t *testing.T) {
	r := rig.New(t, 4)
	var log bytes.Buffer
	stop := r.Go(func(ctx context.Context) error {
		return run(ctx, &log, "controller", "--config", r.Config("c3"), "--log-json")
	})
	r.AwaitStatus("c3", func(s *pb.ServerStatus) bool { return s.Phase == "probing" })
	if err := stop(); err != nil {
		t.Fatal(err)
	}
	var first struct{ Msg, Controller string }
	if err := json.NewDecoder(&log).Decode(&first); err != nil || first.Msg != "started" || first.Controller != "c3" {
		t.Errorf("the log starts with %+v: %v", first, err)
	}
}

func TestAMissingConfigurationIsNamed(t *testing.T) {
	if err := run(t.Context(), new(bytes.Buffer), "controller", "--config", "absent.toml"); err == nil || !strings.Contains(err.Error(), "absent.toml") {
		t.Errorf("got %v", err)
	}
}

func TestVersion(t *testing.T) {
	var out bytes.Buffer
	if err := run(t.Context(), &out, "version"); err != nil || !strings.HasPrefix(out.String(), "cairn ") {
		t.Errorf("got %q, %v", out.String(), err)
	}
}
