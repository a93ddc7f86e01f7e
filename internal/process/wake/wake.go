// Package wake tells a goroutine that it has work.
package wake

// Signal never waits. On a channel with room for one, a signal that is already there stands for this one too.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
