package main

import (
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

// drill is a named measurement: the arguments of gen and of drill, and the rows of faults.csv.
type drill struct {
	gen, flags string
	// alone holds more flags, for a drill on one machine.
	alone string
	// controllers is 0 for the usual number, and load 0 for the usual time to certify the network.
	controllers int
	// rtt is empty for the reference round trips.
	rtt    string
	load   time.Duration
	faults []string
	rounds []round
	// tour holds rounds that are played in turn, and then again. It begins after skipping so many.
	tour []round
	skip int
}

const storm = "meridian --seconds 20"

func faulty(faults ...string) drill { return drill{gen: storm, faults: faults} }

// both has the leader and its successor suffer one fault, which ends after ten seconds.
func both(action, undo string) drill {
	return faulty("8000,"+action+",leader,", "8000,"+action+",next,", "18000,"+undo+",all,")
}

// lying has the leader and its successor tell these lies from that time on.
func lying(at int, lies ...string) drill {
	d := faulty()
	for _, lie := range lies {
		d.faults = append(d.faults, fmt.Sprintf("%d,lie,leader,%s", at, lie), fmt.Sprintf("%d,lie,next,%s", at, lie))
	}
	return d
}

// atBursts is the storm at its full length, with these faults at each burst.
func atBursts(r round) drill { return drill{gen: "--seconds 120", rounds: []round{r}} }

// large is a storm on a preset with more switches than a process may have sockets.
func large(preset string, seconds int) drill {
	return drill{
		gen: fmt.Sprint(preset, " --seconds ", seconds), load: 150 * time.Second,
		alone: "--patience 5m",
	}
}

// national is a storm of that preset, across the national round trips.
func national(preset string, seconds int, faults ...string) drill {
	d := large(preset, seconds)
	d.rtt, d.faults = "25,45,60", faults
	return d
}

// everyBurst has these faults at each burst of whichever storm it is joined to.
func everyBurst(r round) drill { return drill{rounds: []round{r}} }

// everySite has all controllers suffer one fault, and restarts them.
func everySite(action string, at, restartAt int) drill {
	d := faulty()
	for _, site := range wan.Sites {
		d.faults = append(d.faults, fmt.Sprintf("%d,%s,%s,", at, action, site))
	}
	d.faults = append(d.faults, fmt.Sprintf("%d,restart,all,", restartAt))
	return d
}

func drills() map[string]drill {
	all := map[string]drill{
		"storm":         {gen: storm},
		"long":          {gen: "--seconds 120"},
		"pinned":        {gen: storm, flags: "--cores 3"},
		"copies":        {flags: "--copies"},
		"normal":        {gen: "normal --seconds 20"},
		"no-bursts":     {gen: "--bursts=false"},
		"services":      {gen: "--services 10000"},
		"many-services": {gen: "--services 100000", alone: "--patience 5m"},
		"tenfold-50k":   large("tenfold-peak", 20),
		"tenth":         {gen: "tenth --seconds 20"},
		"tenfold-boot":  large("tenfold", 5),
		"tenfold":       large("tenfold", 20),
		"waves":         {flags: "--switches-per-process 5000 --stagger 7s", load: 300 * time.Second},

		"national":      national("national", 80),
		"hurricane":     national("national", 30),
		"grid-failure":  national("national-grid", 40),
		"grid-with-dc3": national("national-grid", 40, "5000,crash,dc3,", "32000,restart,all,"),
		"no-services":   {gen: "--services 0"},

		"lossy":           {flags: "--loss 1"},
		"false-datagrams": {flags: "--false-datagrams 200000"},

		"crashes":      everyBurst(aimed("crash", "restart")),
		"pauses":       everyBurst(aimed("pause", "resume")),
		"cuts":         everyBurst(aimed("isolate", "heal")),
		"lies":         {tour: singleLies()},
		"site-crashes": everyBurst(siteCrashes),
		"rolling":      {faults: []string{"1000,lie,c4,forge", "1000,lie,c4,mute"}, rounds: []round{restartInTurn}},
		"all-crash":    everySite("crash", 8000, 11_000),

		"crash-bursts":   atBursts(aimed("crash", "restart")),
		"kill-bursts":    atBursts(aimed("kill", "restart")),
		"pause-bursts":   atBursts(aimed("pause", "resume")),
		"isolate-bursts": atBursts(aimed("isolate", "heal")),
		"replan":         faulty("5010,wire,c1,25000", "12000,wire,c1,25000"),
		"stolen":         faulty("3000,lie,next,jam"),
		"all-lies":       tour(singleLies()),
		"all-pairs":      tour(pairsOfLies()),
		"marathon":       {gen: "--seconds 1800", tour: everything()},

		"kill":            both("kill", "restart"),
		"pause":           both("pause", "resume"),
		"isolate":         both("isolate", "heal"),
		"wipe":            faulty("1000,lie,c5,bad-snapshot", "8000,wipe,c3,", "12000,restart,c3,"),
		"outage":          faulty("8000,isolate,dc1,", "12000,heal,all,"),
		"long-outage":     faulty("3000,isolate,dc1,", "13000,heal,all,"),
		"long-blackout":   everySite("kill", 3000, 13_000),
		"blackout":        everySite("kill", 8000, 8300),
		"slow-one":        faulty("8000,lie,leader,slow:2000"),
		"homes":           faulty("3000,lie,c1,censor", "3000,lie,c4,censor", "3000,lie,c1,mute", "3000,lie,c4,mute"),
		"slow":            lying(8000, "slow:2000"),
		"creep":           lying(3000, "creep"),
		"censor":          lying(3000, "censor"),
		"equivocate":      lying(3000, "equivocate"),
		"forge":           lying(3000, "forge"),
		"replay":          lying(3000, "replay"),
		"flood":           lying(3000, "flood"),
		"hoard":           lying(3000, "hoard", "echo"),
		"tease":           lying(3000, "tease", "echo"),
		"outrun":          lying(3000, "outrun"),
		"postdate":        lying(3000, "postdate"),
		"postdate-stolen": faulty("3000,lie,leader,postdate", "3000,lie,next,postdate", "3000,lie,next,jam"),
		"jam":             faulty("3000,lie,c6,jam", "3000,lie,c7,jam"),
		"pad":             faulty("3000,kill,c4,", "3200,lie,leader,pad", "6000,restart,c4,"),
		"quiet-lies":      lying(3000, "dark", "accuse", "bad-route", "stale-read"),
	}
	for _, shape := range gen.Shapes {
		all[shape.Name] = drill{gen: shape.Name + " --seconds 20"}
	}
	for _, lie := range everyLie() {
		if _, named := all[lie]; !named && lie != "slow:2000" {
			all[lie] = lying(3000, lie)
		}
	}
	return all
}
