package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// replayEvery is how often a campaign plays a seed twice, to show that it replays exactly.
const replayEvery = 53

// Tally counts what schedules reached.
type Tally struct {
	Schedules int `json:"schedules"`
	// Sizes counts the schedules by the number of founding controllers.
	Sizes map[int]int `json:"sizes"`
	// Blocks and Reports count what was committed, and LeaderChanges the later terms that committed.
	Blocks        int `json:"commits"`
	Reports       int `json:"reports"`
	LeaderChanges int `json:"leader_changes"`
	// Epochs counts the changes of membership and the recoveries that took effect.
	Epochs          int `json:"epoch_changes"`
	Convictions     int `json:"convictions"`
	Rejoins         int `json:"rejoins"`
	UnseenRollbacks int `json:"unseen_rollbacks"`
	// Longest is the longest wait of a report that a search for delays found.
	Longest time.Duration `json:"longest_wait_ns,omitempty"`
	// Resumed counts the schedules by the time in which the healed quorum saved everything.
	Resumed map[int]int `json:"resumed_within_ms"`
	// Faults counts each kind of fault that was played, and Lies how often each lie really took effect.
	Faults map[string]int `json:"faults"`
	Lies   map[string]int `json:"lies"`
}

func newTally() Tally {
	return Tally{Sizes: map[int]int{}, Resumed: map[int]int{}, Faults: map[string]int{}, Lies: map[string]int{}}
}

func (t *Tally) add(o Tally) {
	t.Schedules += o.Schedules
	t.Longest = max(t.Longest, o.Longest)
	t.Blocks += o.Blocks
	t.Reports += o.Reports
	t.LeaderChanges += o.LeaderChanges
	t.Epochs += o.Epochs
	t.Convictions += o.Convictions
	t.Rejoins += o.Rejoins
	t.UnseenRollbacks += o.UnseenRollbacks
	addCounts(t.Sizes, o.Sizes)
	addCounts(t.Resumed, o.Resumed)
	addCounts(t.Faults, o.Faults)
	addCounts(t.Lies, o.Lies)
}

func addCounts[K comparable](sum, more map[K]int) {
	for k, count := range more {
		sum[k] += count
	}
}

// Failure is a seed that broke a promise.
type Failure struct {
	Seed  uint64 `json:"seed"`
	Error string `json:"error"`
}

// Result is what a campaign found.
type Result struct {
	Tally
	Failures []Failure `json:"failures"`
}

// Campaign is a run of seeds.
type Campaign struct {
	First, Seeds uint64
	Workers      int
	// Delays has each seed search for long delays, in place of playing a schedule of faults.
	Delays bool
	// MaxFailures, unless 0, ends the campaign early.
	MaxFailures int
	// Transcript, if set, gets the schedules' transcripts. Use it with one worker.
	Transcript io.Writer
	// Progress, if set, is called after each schedule, by one goroutine at a time.
	Progress func(*Result)
}

// Run plays the seeds, or those that it gets to before ctx ends.
func (c Campaign) Run(ctx context.Context) Result {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var (
		result = Result{Tally: newTally(), Failures: []Failure{}}
		mu     sync.Mutex
		taken  atomic.Uint64
		wg     sync.WaitGroup
	)
	for range max(c.Workers, 1) {
		wg.Go(func() {
			for i := taken.Add(1) - 1; i < c.Seeds && ctx.Err() == nil; i = taken.Add(1) - 1 {
				tally, err := c.play(c.First + i)
				mu.Lock()
				result.add(tally)
				if err != nil {
					if result.Failures = append(result.Failures, Failure{c.First + i, err.Error()}); len(result.Failures) == c.MaxFailures {
						stop()
					}
				}
				if c.Progress != nil {
					c.Progress(&result)
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	slices.SortFunc(result.Failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return result
}

func (c Campaign) play(seed uint64) (Tally, error) {
	play := Chaos
	if c.Delays {
		play = Delays
	}
	tally, digest, err := play(seed, c.Transcript)
	if err == nil && seed%replayEvery == 0 {
		if _, again, _ := play(seed, nil); again != digest {
			err = fmt.Errorf("seed %d does not replay: one run hashes to %.12s, and the next to %.12s", seed, digest, again)
		}
	}
	return tally, err
}
