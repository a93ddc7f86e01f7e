// Stages reads a drill's history, and says where the reports' time went between signing and receipt.
package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"text/tabwriter"
)

const (
	// A burst begins where burstReports are signed within burstSpan, and its reports are those signed within burstLength.
	burstReports, burstSpan, burstLength = 500, 10_000, 40_000
	// aftermath is how long after that the reports are not counted as calm. All times are in microseconds.
	aftermath = 300_000
)

// shares are the percentages at which a phase is timed. From the second to the third is its long tail.
var shares = []int{50, 90, 100}

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: stages OUT/history")
		os.Exit(2)
	}
	r, err := read(os.Args[1])
	if err != nil {
		fmt.Fprintln(os.Stderr, "stages:", err)
		os.Exit(1)
	}
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer w.Flush()
	all := r.whole()
	calm, bursts := split(all)
	printLoad(w, r)
	printSeconds(w, r, all)
	printStages(w, r, "ms until, all", all)
	printStages(w, r, "ms until, calm", calm)
	printBlocks(w, r)
	printBursts(w, r, bursts)
}

// split parts journeys, which are in the order of their signing, into the calm ones and the bursts.
func split(all []*journey) (calm []*journey, bursts [][]*journey) {
	for len(all) > 0 {
		if len(all) <= burstReports || all[burstReports].at[signed]-all[0].at[signed] > burstSpan {
			calm, all = append(calm, all[0]), all[1:]
			continue
		}
		within := func(span int64) int {
			i, _ := slices.BinarySearchFunc(all, all[0].at[signed]+span, func(j *journey, t int64) int { return cmp.Compare(j.at[signed], t) })
			return i
		}
		bursts, all = append(bursts, all[:within(burstLength)]), all[within(burstLength+aftermath):]
	}
	return calm, bursts
}

func ms[T int64 | float64](micros T) string { return fmt.Sprintf("%.1f\t", float64(micros)/1000) }

func printHead(w io.Writer, title string, names []string) {
	fmt.Fprintf(w, "\n%s\t", title)
	for _, name := range names {
		fmt.Fprintf(w, "%s\t", name)
	}
	fmt.Fprintln(w)
}

// printLoad says when half, nine tenths and all of the switches had their last receipt of the load.
func printLoad(w io.Writer, r *record) {
	printHead(w, "s into load", []string{"50%", "90%", "last"})
	times := slices.Sorted(maps.Values(r.loaded))
	fmt.Fprintf(w, "%d switches\t", len(times))
	for _, p := range shares {
		fmt.Fprint(w, ms(float64(percentile(times, p)-r.started)/1000))
	}
	fmt.Fprintln(w)
}

// printSeconds gives the wait of the reports that were signed in each second.
func printSeconds(w io.Writer, r *record, all []*journey) {
	printHead(w, "ms by second", []string{"p50", "p90", "p99", "last", "reports"})
	seconds := map[int64][]int64{}
	for _, j := range all {
		s := (j.at[signed] - r.zero) / 1e6
		seconds[s] = append(seconds[s], j.took())
	}
	for _, s := range slices.Sorted(maps.Keys(seconds)) {
		times := slices.Sorted(slices.Values(seconds[s]))
		fmt.Fprint(w, s, "\t", ms(percentile(times, 50)), ms(percentile(times, 90)), ms(percentile(times, 99)), ms(percentile(times, 100)), len(times), "\t\n")
	}
}

// printStages gives the mean wait for each moment, of the typical reports, of the slowest, and of each home's.
func printStages(w io.Writer, r *record, title string, list []*journey) {
	printHead(w, title, append(momentNames[batched:], "all", "reports"))
	row := func(name string, list []*journey) {
		fmt.Fprintf(w, "%s\t", name)
		var all float64
		for m := batched; m < moments; m++ {
			var mean float64
			for _, j := range list {
				mean += float64(j.at[m]-j.at[m-1]) / float64(len(list))
			}
			all += mean
			fmt.Fprint(w, ms(mean))
		}
		fmt.Fprintf(w, "%s%d\t\n", ms(all), len(list))
	}
	list = slices.SortedFunc(slices.Values(list), func(a, b *journey) int { return cmp.Compare(a.took(), b.took()) })
	n := len(list)
	row("p45-55", list[n*45/100:n*55/100])
	row("p98.5-99.5", list[n*985/1000:n*995/1000])
	for _, name := range r.controllers {
		row("home "+name, slices.DeleteFunc(slices.Clone(list), func(j *journey) bool { return j.home != name }))
	}
}

// printBlocks gives the median and the 99th percentile of the time from a cut until each controller reached each moment.
func printBlocks(w io.Writer, r *record) {
	printHead(w, "ms from cut", []string{"prepared", "p99", "locked", "p99", "final", "p99", "blocks"})
	for _, name := range r.controllers {
		fmt.Fprintf(w, "%s\t", name)
		var times []int64
		for m := prepared; m <= final; m++ {
			times = nil
			for _, b := range r.blocks {
				if at := b.at[m][name]; at != 0 && b.cut >= r.zero {
					times = append(times, at-b.cut)
				}
			}
			slices.Sort(times)
			fmt.Fprint(w, ms(percentile(times, 50)), ms(percentile(times, 99)))
		}
		fmt.Fprintf(w, "%d\t\n", len(times))
	}
}

func percentile(sorted []int64, p int) int64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[min(len(sorted)*p/100, len(sorted)-1)]
}

// printBursts says when half, nine tenths and all of each burst's reports had reached each moment.
func printBursts(w io.Writer, r *record, bursts [][]*journey) {
	printHead(w, "ms into burst", momentNames[:])
	for _, burst := range bursts {
		began := burst[0].at[signed]
		for _, p := range shares {
			fmt.Fprintf(w, "%d at %.1f s: %d%%\t", len(burst), float64(began-r.zero)/1e6, p)
			for m := range moments {
				times := make([]int64, len(burst))
				for i, j := range burst {
					times[i] = j.at[m] - began
				}
				slices.Sort(times)
				fmt.Fprint(w, ms(percentile(times, p)))
			}
			fmt.Fprintln(w)
		}
	}
}
