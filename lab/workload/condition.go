package workload

// Condition is the faults that a controller is under. The zero Condition is a sound controller.
type Condition struct{ Down, Paused, Isolated, Lying, Evicted bool }

// Apply plays an action on the controller, and reports whether it has any effect.
func (c *Condition) Apply(a Action) bool {
	if c.Evicted {
		return false
	}
	before := *c
	switch a {
	case Kill, Crash, Wipe, Rollback:
		c.Down, c.Paused = true, false
	case Restart:
		c.Down = false
	case Pause, Resume:
		c.Paused = a == Pause && !c.Down
	case Isolate, Heal:
		c.Isolated = a == Isolate
	case StartLie, Honest:
		c.Lying = a == StartLie
	case Evict:
		c.Evicted = true
	}
	return *c != before || a == Crash || a == Wipe || a == Rollback || a == StartLie || a == Isolate
}
