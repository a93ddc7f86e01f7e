package main

import (
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// A storm is made of rounds, each with a burst in its middle. Times are in ms.
const roundMS, burstMS = 10_000, 5000

// round returns the faults of the i-th round, which has ended them all by its own end.
type round func(i int) []string

func at(i, ms int, row string) string { return fmt.Sprint(i*roundMS+ms, ",", row) }

// aimed hits the leader and its successor 10 ms into the burst, for three seconds.
func aimed(action, undo string) round {
	return func(i int) []string {
		return []string{at(i, burstMS+10, action+",leader,"), at(i, burstMS+10, action+",next,"), at(i, burstMS+3010, undo+",all,")}
	}
}

// siteCrashes has the sites take turns to die 10 ms into the burst, for three seconds.
func siteCrashes(i int) []string {
	return []string{at(i, burstMS+10, "crash,"+wan.Sites[i%len(wan.Sites)]+","), at(i, burstMS+3010, "restart,all,")}
}

// restartInTurn has seven controllers take turns to crash 10 ms into the burst, for three seconds.
func restartInTurn(i int) []string {
	return []string{at(i, burstMS+10, fmt.Sprintf("crash,c%d,", 1+i%7)), at(i, burstMS+3010, "restart,all,")}
}

// told has the leader and its successor lie from before the burst until well after it, and gives the
// successor a stolen key.
func told(lies ...string) round {
	return func(i int) (rows []string) {
		for _, lie := range lies {
			rows = append(rows, at(i, 2000, "lie,leader,"+lie), at(i, 2000, "lie,next,"+lie))
		}
		return append(rows, at(i, 2000, "lie,next,jam"), at(i, 8000, "honest,all,"))
	}
}

// wiped empties a disk just before the burst, while another controller serves false pieces.
func wiped(i int) []string {
	return []string{at(i, 1000, "lie,c5,bad-snapshot"), at(i, 3500, "wipe,c3,"), at(i, 4000, "restart,c3,"), at(i, 8000, "honest,all,")}
}

// tour is a storm that is just long enough to play each round once.
func tour(rounds []round) drill {
	return drill{gen: fmt.Sprint("--seconds ", len(rounds)*roundMS/1000), tour: rounds}
}

// everyLie lists the lies as faults.csv spells them.
func everyLie() []string {
	lies := []string{"censor:one"}
	for _, kind := range slices.Concat(workload.LieKinds, workload.DeliveryLies) {
		if lies = append(lies, string(kind)); kind == workload.Slow {
			lies[len(lies)-1] += ":2000"
		}
	}
	return lies
}

func singleLies() (rounds []round) {
	for _, lie := range everyLie() {
		rounds = append(rounds, told(lie))
	}
	return rounds
}

// pairsOfLies begins with neighbours in the list, so that a short tour has every lie too.
func pairsOfLies() (rounds []round) {
	lies := everyLie()
	for apart := 1; apart < len(lies); apart++ {
		for i := range len(lies) - apart {
			rounds = append(rounds, told(lies[i], lies[i+apart]))
		}
	}
	return rounds
}

// everything has a pair of lies in every second round, and a fault in the others.
func everything() (rounds []round) {
	faults := []round{aimed("kill", "restart"), aimed("pause", "resume"), aimed("isolate", "heal"), wiped}
	for i, pair := range pairsOfLies() {
		rounds = append(rounds, pair, faults[i%len(faults)])
	}
	return rounds
}
