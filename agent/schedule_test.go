package agent_test

import "testing"

func TestAgentsCanTakeAllTheirTurnsOnOneGoroutine(t *testing.T) {
	r := newRing(t, 12, 3, 50)
	// There is room for one turn each, so an agent that asked for two could block.
	turns := make(chan func(), len(r.boxes))
	r.schedule = func(turn func()) {
		select {
		case turns <- turn:
		default:
			t.Error("an agent asked for a second turn before it had the first")
		}
	}
	go func() {
		for {
			select {
			case turn := <-turns:
				turn()
			case <-t.Context().Done():
				return
			}
		}
	}()
	r.start()
	for _, b := range r.boxes {
		for range 20 {
			b.change()
		}
	}
	for _, b := range r.boxes {
		for range 20 {
			b.awaitSaved()
		}
	}
}
