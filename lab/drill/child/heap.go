package child

import "runtime/debug"

// Hurry suits this process to a large job that someone waits for, such as an export or a check. It
// collects garbage seldom, until it has two thirds of the machine's memory.
func Hurry() {
	const percent, usualHeap = 200, 3 << 30
	debug.SetGCPercent(percent)
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), Memory()/3*2))
	ExpectHeap(int(min(usualHeap, Memory()/8)))
}
