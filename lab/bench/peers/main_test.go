package main

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// TestMain lets the test binary be the program's children.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == childWord {
		main()
		return
	}
	os.Exit(m.Run())
}

func execute(t *testing.T, args ...string) error {
	cmd := command()
	cmd.SetArgs(args)
	cmd.SetOut(t.Output())
	cmd.SetErr(io.Discard)
	return cmd.ExecuteContext(t.Context())
}

func TestEverySystemAnswersEveryReport(t *testing.T) {
	// Long delays stand out from all else, and show that each system's own messages meet them.
	const leastRoundTrip = 60
	for name := range systems {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out := filepath.Join(t.TempDir(), "out.json")
			err := execute(t, "--out", out, "--dir", t.TempDir(), "--systems", name, "--network", "small", "--cores", "0",
				"--rate", "90", "--seconds", "1", "--runs", "1", "--steps", "1", "--rtt", "60,60,60", "--timeout", "400")
			if err != nil {
				t.Fatal(err)
			}
			text, err := os.ReadFile(out)
			if err != nil {
				t.Fatal(err)
			}
			var results map[string]json.RawMessage
			var got summary
			if json.Unmarshal(text, &results) != nil || json.Unmarshal(results[name], &got) != nil || len(got.Runs) != 1 || len(got.Runs[0].Trials) != 3 {
				t.Fatalf("the results are %s", text)
			}
			for _, trial := range got.Runs[0].Trials[:2] {
				if trial.Answered != 90 || trial.P50 < leastRoundTrip {
					t.Errorf("want 90 answers, most slower than a round trip; got %+v", trial)
				}
			}
		})
	}
}

func TestSearchEndsWithinATenth(t *testing.T) {
	for _, capacity := range []int{900, 200_000, 19_999, 20_000, 47_000, 300_000} {
		s := search{next: 20_000, stride: 2, left: 20}
		for !s.over() {
			s.note(s.next <= capacity)
		}
		if s.held > capacity || 11*s.held < 10*capacity {
			t.Errorf("found %d of %d", s.held, capacity)
		}
	}
}

func TestBadFlagsAreNamed(t *testing.T) {
	for args, want := range map[string]string{
		"--systems paxos": "paxos", "--runs 0": "--runs", "--rtt 1,2": "three round trips", "--network none": "none",
	} {
		err := execute(t, append(strings.Fields(args), "--out", filepath.Join(t.TempDir(), "out.json"))...)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", args, err)
		}
	}
}
