package controller

// Chore returns what ends a run for a step of a recovery.
func Chore(work func() error) error { return chore{what: "do a test's chore", work: work} }
