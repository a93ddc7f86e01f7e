package main

import "testing"

// The robbed switch must mend its record once the thieves stop, so none of its updates may be lost.
func TestDrillWithAStolenSwitchKey(t *testing.T) {
	b := newBench(t, 3, "0,lie,c5,jam", "0,lie,c6,jam")
	b.judge("drill", "net", "--out", "out", "--rtt", "10,20,25")
	if r := b.passed("c1", "c2", "c3", "c4", "c7"); r.Checked["reports signed with a stolen key"] == 0 || r.Checked["contested keys"] != 1 || r.Promise.Robbed == nil {
		t.Errorf("the key was never used or contested, or its switch's updates were not timed: %v, %+v", r.Checked, r.Updates)
	}
}
