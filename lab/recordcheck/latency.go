package main

import (
	"fmt"
	"time"
)

// promised is the time within which 99% of updates commit.
const promised = 500 * time.Millisecond

// latency judges each episode of an even load that left five controllers alone, from the first fault until all have returned.
// A miss on saturated cores is an overload, and so is a storm that fell behind its rate.
func (v *verdict) latency() {
	if v.Rate == 0 {
		return
	}
	for _, e := range v.Episodes {
		if !e.Tolerated || e.Ended == never {
			continue
		}
		offered, late := 0, 0
		for _, u := range v.Updates {
			if u.Issued >= e.Began && u.Issued < e.Ended {
				if offered++; u.Certified-u.Issued > promised {
					late++
				}
			}
		}
		text := fmt.Sprintf("%d of %d updates are late in %.1f s of %s, on cores that were %.0f%% busy", late, offered, (e.Ended - e.Began).Seconds(), e.What, 100*e.Busy)
		kept := 100*late <= offered
		if float64(offered) < 0.98*float64(v.Rate)*(e.Ended-e.Began).Seconds() || !kept && e.Busy >= saturated {
			v.overloads = append(v.overloads, text)
		} else {
			v.expect("P4 99% of updates commit within 500 ms", kept, "%s", text)
		}
	}
}
