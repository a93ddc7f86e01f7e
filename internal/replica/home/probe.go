package home

import "fmt"

// Probe describes the queues.
func (h *Home) Probe() string {
	return fmt.Sprintf("held=%d unverified=%d turns=%d", h.count, h.verifier.waiting.len(), h.turns.len())
}
