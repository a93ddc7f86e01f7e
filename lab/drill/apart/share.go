package apart

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// later has a part read time 0 from its standard input.
const later = "-"

// takePart fetches the run folder, plays this machine's parts until the judge has exported, and shelves the records.
func (r *run) takePart(ctx context.Context) error {
	if !r.marked(ready) {
		if err := r.awaitFolder(ctx, r.judge(), founded, r.folder()); err != nil {
			return err
		}
		syscall.Sync() // or a power cut would take the keys
		if err := r.mark(ready, ""); err != nil {
			return err
		}
	}
	start, err := r.startIfKnown(ctx)
	if err != nil {
		return err
	}
	serving, stop := context.WithCancel(ctx)
	offering, stopOffering := context.WithCancel(serving)
	var parts sync.WaitGroup
	for kind, names := range r.parts() {
		playing := offering
		if kind == "controller" {
			playing = serving
		}
		parts.Go(func() {
			err := r.runPart(playing, kind, names, start)
			if kind == "switches" && !r.marked(settled) {
				err = errors.Join(err, r.mark(loaded, ""), r.mark(settled, fmt.Sprint("the switches stopped before they settled: ", err)))
			}
			if err != nil && playing.Err() == nil {
				fmt.Fprintf(os.Stderr, "run %s: %s: %v\n", r.name, kind, err)
			}
		})
	}
	_, _ = r.awaitText(ctx, r.judge(), over) // If it fails, so does the next.
	stopOffering()
	_, err = r.awaitText(ctx, r.judge(), exported)
	stop()
	parts.Wait()
	if err := cmp.Or(err, r.markWithFolder(ctx, recorded, r.path("out"))); err != nil {
		return err
	}
	// The judge's disk has to hold everyone's records, and half an hour of its own are gigabytes.
	if err := os.RemoveAll(r.path("out")); err != nil {
		return err
	}
	if _, err := r.awaitText(ctx, r.judge(), gathered); err != nil {
		return err
	}
	return errors.Join(r.mark(finished, ""), os.Remove(r.path(string(recorded))))
}

// startIfKnown returns time 0, or later if that depends on a load which has not ended.
func (r *run) startIfKnown(ctx context.Context) (string, error) {
	if r.Load == 0 && r.get(ctx, r.judge(), "/"+r.name+"/"+string(started), func(io.Reader) error { return nil }) != nil {
		// The parts start together, as they do when they are told of time 0.
		for _, host := range r.hosts() {
			if _, err := r.awaitText(ctx, host, ready); err != nil {
				return "", err
			}
		}
		return later, nil
	}
	return r.awaitText(ctx, r.judge(), started)
}

// parts returns the arguments of each kind of cairn-lab part that runs here.
func (r *run) parts() map[string][]string {
	parts := map[string][]string{}
	for i, host := range r.placed() {
		if host == r.Self {
			parts["controller"] = append(parts["controller"], "c"+strconv.Itoa(i+1))
		}
	}
	seen := map[string]bool{}
	for _, h := range r.Switches {
		if h.Name == r.Self {
			parts["switches"] = []string{r.Self}
			if !seen[h.Site] {
				parts["readers"] = append(parts["readers"], h.Site)
			}
		}
		seen[h.Site] = true
	}
	return parts
}

func (r *run) runPart(ctx context.Context, kind string, names []string, start string) error {
	cmd := exec.CommandContext(ctx, r.Lab, slices.Concat([]string{"part", kind, r.folder()}, names,
		[]string{"--out", r.path("out"), "--start", start, "--profile=" + strconv.FormatBool(r.Profile)})...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.Stderr = os.Stderr
	told, inErr := cmd.StdinPipe()
	said, outErr := cmd.StdoutPipe()
	if err := cmp.Or(inErr, outErr, cmd.Start()); err != nil {
		return err
	}
	go func() {
		if zero, err := r.awaitText(ctx, r.judge(), started); err == nil {
			_, _ = fmt.Fprintln(told, zero) // A part that was given the time does not read it.
		}
	}()
	err := follow(said, r.mark)
	return errors.Join(err, cmd.Wait())
}

// follow reads what a part says to its end, and marks how far its switches have come.
func follow(said io.Reader, note func(mark, string) error) (err error) {
	var trouble string
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if late, is := strings.CutPrefix(lines.Text(), "loaded at +"); is {
			trouble = "the load ended " + late + " after the schedule began; allow it more time"
		}
		for _, m := range []mark{loaded, settled} {
			if strings.HasPrefix(lines.Text(), string(m)) {
				err = errors.Join(err, note(m, trouble))
			}
		}
	}
	return err
}
