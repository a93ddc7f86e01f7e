package history

import (
	"math"
	"time"
)

// The classes of Usage.LagCounts. Each ends 19% after the one before.
const leastLag, classesPerDoubling = 100 * time.Microsecond, 4

// AddLag counts an event that was played late by that much.
func (u *Usage) AddLag(lag time.Duration) {
	u.LagMicros = max(u.LagMicros, lag.Microseconds())
	class := int(math.Ceil(classesPerDoubling * math.Log2(max(1, float64(lag)/float64(leastLag)))))
	for len(u.LagCounts) <= class {
		u.LagCounts = append(u.LagCounts, 0)
	}
	u.LagCounts[class]++
}

// LagLimit returns the longest lag of a class.
func LagLimit(class int) time.Duration {
	return time.Duration(float64(leastLag) * math.Exp2(float64(class)/classesPerDoubling))
}
